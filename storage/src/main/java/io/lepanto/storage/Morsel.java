package io.lepanto.storage;

/** A unit of scan work: rows of one slice, valid while their {@link ReadView} is open. */
public interface Morsel {
  int getSlice();

  /** Returns an upper bound on the rows that a cursor yields, which is at most 16,384. */
  int getRowCount();
}

package io.lepanto.transaction;

/** How a transaction locks a key or a key range. */
public enum LockMode {
  SHARED,
  /** For rows that the transaction expects to write, which saves a later upgrade. */
  EXCLUSIVE
}

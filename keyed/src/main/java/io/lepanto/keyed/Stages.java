package io.lepanto.keyed;

import java.util.List;

/**
 * The programs that follow a statement's first one, because an index is not co-located with its
 * table.
 *
 * @param successors each runs on the rows that the previous program has returned to the gateway
 * @param indexWrites these run together, and in this order on each fragment
 * @param writesIndexesAtOnce whether the index writes need only the gateway's own rows, and so
 *     travel with the first program. Otherwise they follow the last one, and take its rows.
 * @param resultColumnCount the leading outputs of the last program that the client receives
 * @param isUniqueLookup whether the first program only reads one entry of a unique index, and the
 *     second and last one verifies that entry. The two then need no common snapshot.
 */
record Stages(
    List<KeyedStatement> successors,
    List<IndexWrite> indexWrites,
    boolean writesIndexesAtOnce,
    int resultColumnCount,
    boolean isUniqueLookup) {
  static final Stages NONE = new Stages(List.of(), List.of(), true, 0, false);

  /**
   * A program that only deletes or only inserts entries.
   *
   * @param sourceIndexes where the rows that it takes have its columns
   * @param keyLength the leading columns that form the key of an entry
   */
  record IndexWrite(KeyedStatement statement, int[] sourceIndexes, int keyLength) {}

  /** Returns whether the statement takes several rounds of calls. */
  boolean isSequential() {
    return !successors.isEmpty() || !writesIndexesAtOnce;
  }
}

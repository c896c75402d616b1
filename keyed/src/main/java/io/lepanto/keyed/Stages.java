package io.lepanto.keyed;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The programs of a statement besides its first one, because its rows lie on several fragments.
 *
 * @param subqueries these run first, and each adds its result to the parameters
 * @param successors each runs on the rows that the previous program has returned to the gateway
 * @param indexWrites these run together, and in this order on each fragment
 * @param writesIndexesAtOnce whether the index writes need only the gateway's own rows, and so
 *     travel with the first program. Otherwise they follow the last one, and take its rows.
 * @param resultColumnCount the leading outputs of the last program that the client receives
 * @param isUniqueLookup whether the first program only reads one entry of a unique index, and the
 *     second and last one verifies that entry. The two then need no common snapshot.
 * @param fallback runs instead of the statement if the first program cannot be routed
 */
record Stages(
    List<KeyedStatement> subqueries,
    List<KeyedStatement> successors,
    List<IndexWrite> indexWrites,
    boolean writesIndexesAtOnce,
    int resultColumnCount,
    boolean isUniqueLookup,
    @Nullable KeyedStatement fallback) {
  static final Stages NONE = new Stages(List.of(), List.of(), List.of(), true, 0, false, null);

  /**
   * A program that only deletes entries, only inserts them, or checks a foreign key.
   *
   * @param sourceIndexes where the rows that it takes have its columns
   * @param keyLength the leading columns that form the key of an entry
   */
  record IndexWrite(KeyedStatement statement, int[] sourceIndexes, int keyLength) {}

  /** Returns whether the statement takes several rounds of calls. */
  boolean isSequential() {
    return !subqueries.isEmpty() || !successors.isEmpty() || !writesIndexesAtOnce;
  }
}

package io.lepanto.workload.promise;

import java.util.List;

/**
 * One transaction's use of one key. An even key names a list, which is one row that grows. An odd
 * key names a set, which has a row for each element, so that reading it is a predicate read.
 */
sealed interface Access {
  long key();

  static boolean isListKey(long key) {
    return key % 2 == 0;
  }

  /**
   * Adds an element that no other access adds to this key.
   *
   * @param isConditional whether it has no effect on a list that does not exist
   */
  record Append(long key, int element, boolean isConditional) implements Access {}

  /** Observes all elements of a key. */
  record Read(long key, List<Integer> elements) implements Access {}
}

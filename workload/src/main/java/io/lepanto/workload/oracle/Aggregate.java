package io.lepanto.workload.oracle;

import java.io.IOException;

/** State that can be computed for parts of the history and then merged, in any order. */
interface Aggregate {
  /** Must not run while values are added. */
  void writeState(VarintWriter output) throws IOException;

  /** Adds a state that an aggregate of the same size wrote. Thread-safe. */
  void mergeState(VarintReader input) throws IOException;
}

package io.lepanto.operator.aggregate;

import io.lepanto.common.vector.RowBatch;

/** Receives the rows that one driver's {@link PartialAggregator} could not reduce further. */
interface RowSink {
  /** The layout of a batch. */
  enum Kind {
    /** The input of the aggregation. */
    RAW,
    /** The group columns, and then the intermediate states of the calls. */
    STATE
  }

  /** Consumes a batch, which stays the caller's property. */
  void accept(RowBatch batch, Kind kind);

  /** Returns whether rows now leave this node, where a hot key would overload its receiver. */
  boolean isStreaming();

  void finish();
}

package io.lepanto.operator;

import io.lepanto.common.vector.RowBatch;

/** Receives the rows of one driver. It needs no thread safety, and any method may block. */
public interface BatchConsumer {
  /** Consumes a batch, which may be empty and stays the caller's property. */
  void accept(RowBatch batch);

  /** Marks the end of this driver's rows. It is not called after a failure. */
  void finish();

  /**
   * Returns whether further rows would be discarded. A source should then stop and call {@link
   * #finish}, but may ignore this.
   */
  default boolean isSatisfied() {
    return false;
  }
}

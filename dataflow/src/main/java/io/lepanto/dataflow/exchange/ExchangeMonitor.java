package io.lepanto.dataflow.exchange;

import io.lepanto.common.io.Activity;
import io.lepanto.common.io.StatementThreads;

/** Learns what exchanges cost. Each method is called by the driver that incurs the cost. */
public interface ExchangeMonitor {
  /** Records what one exchange sent to other nodes. */
  void addSentData(long rowCount, long byteCount);

  void addReceivedRows(long rowCount);

  /** Records the most bytes that one exchange had granted or queued for receiving. */
  void recordReceiveBuffer(long peakBytes);

  /** Records the most bytes that one exchange had encoded and not yet sent. */
  void recordSendBuffer(long peakBytes);

  /** Runs {@code wait}, which blocks until another driver or node has made progress. */
  void runWait(Runnable wait);

  /** Like the other overload, and counts the time for {@code activity}. */
  default void runWait(Activity activity, Runnable wait) {
    runWait(() -> StatementThreads.runWait(activity, wait));
  }
}

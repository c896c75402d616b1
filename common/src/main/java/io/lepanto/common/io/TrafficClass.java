package io.lepanto.common.io;

/** The classes of traffic between nodes. Each has its own connection and its own message order. */
public enum TrafficClass {
  /** Heartbeats and configuration changes. Delivered on the node's event loop. */
  CONTROL,
  /** Transactions and log shipping. Delivered on the node's event loop. */
  COMMIT,
  /** Plans and exchange data. Delivered on a transport thread. */
  QUERY,
  /** Bulk loads and rebuilds. Delivered on a transport thread. */
  BULK;

  /** Returns whether this class uses the node's event loop and bypasses throttled traffic. */
  public boolean isUrgent() {
    return this == CONTROL || this == COMMIT;
  }
}

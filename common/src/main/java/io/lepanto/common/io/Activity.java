package io.lepanto.common.io;

/** What a thread of a statement spends its time on. */
public enum Activity {
  RUNNING,
  /** It is runnable, but other threads or the host have the processor. */
  WAITING_FOR_CPU,
  /** The {@link AdmissionController} has paused it. */
  THROTTLED,
  WAITING_FOR_DISK,
  /** It has rows to send, and no room for more until some have left. */
  WAITING_FOR_NETWORK,
  /** It needs rows or values that other nodes have not sent yet. */
  WAITING_FOR_PEERS
}

package io.lepanto.execution.session;

/** Identifies a session in a cancel request. The process id encodes the session's node. */
public record CancelKey(int processId, int secret) {
  static final int SESSION_INDEX_BITS = 20;

  int getNodeId() {
    return processId >>> SESSION_INDEX_BITS;
  }
}

package io.lepanto.session.response;

import io.lepanto.catalog.monitor.SessionStatus;

/** Identifies a session in a cancel request. The process id encodes the session's node. */
public record CancelKey(int processId, int secret) {

  public int getNodeId() {
    return SessionStatus.getNodeId(processId);
  }
}

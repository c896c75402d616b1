package io.lepanto.replication.membership;

import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.MessageType;

/**
 * A sign of life, with the state of its sender.
 *
 * @param sequence orders the heartbeats of one sender, which travel on two connections
 * @param intervalNanos the time after which the next one is late
 * @param timeoutNanos how late the sender lets the receiver's heartbeats be
 * @param usualStallNanos the sender's report for the {@link SuspicionTimeout}
 * @param utilization the sender's report for the {@link RelativeLoad}, with {@code
 *     recentStallNanos}
 * @param isReceiverHealthy whether the receiver's own heartbeats arrive in time
 * @param requestsReply asks for a heartbeat at once, because the receiver is reported silent
 * @param requestsPromptHeartbeats asks the receiver for the short interval and the control class
 * @param isAlert whether the sender is about to stop, or has just seen a partner fail or stall
 * @param departureNanos how long ago the sender decided to stop, or {@link #NO_DEPARTURE}
 */
record Heartbeat(
    NodeIdentity sender,
    long sequence,
    long intervalNanos,
    long timeoutNanos,
    long diskStallNanos,
    long usualStallNanos,
    double utilization,
    double recentStallNanos,
    boolean isReceiverHealthy,
    boolean requestsReply,
    boolean needsLongTimeout,
    boolean isIdle,
    boolean requestsPromptHeartbeats,
    boolean isAlert,
    long departureNanos) {
  static final long NO_DEPARTURE = -1;

  static final MessageType<Heartbeat> ON_CONTROL_CONNECTION =
      new MessageType<>("membership.heartbeat", Heartbeat.class, TrafficClass.CONTROL);
  static final MessageType<Heartbeat> ON_COMMIT_CONNECTION =
      new MessageType<>("membership.commitHeartbeat", Heartbeat.class, TrafficClass.COMMIT);
}

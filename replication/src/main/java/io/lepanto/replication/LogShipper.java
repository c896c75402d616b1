package io.lepanto.replication;

import io.lepanto.common.io.RateLimiter;
import io.lepanto.replication.ReplicaProtocol.Acknowledgement;
import io.lepanto.replication.ReplicaProtocol.Append;
import io.lepanto.replication.ReplicaProtocol.AttachOutcome;
import io.lepanto.replication.ReplicaProtocol.AttachRequest;
import io.lepanto.replication.ReplicaProtocol.AttachResponse;
import io.lepanto.replication.ReplicaProtocol.ShippingSession;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.FragmentConfiguration;
import io.lepanto.storage.wal.LogEntry;
import io.lepanto.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams the primary's log to one follower during one epoch, without waiting for the primary's own
 * sync. Any loss or doubt ends the session, and a new one resumes where the two logs agree. A
 * learner's stream is bulk traffic, limited to the rebuild rate plus the rate of new entries.
 */
final class LogShipper {
  private static final long BACKUP_WINDOW_BYTES = 8 << 20;
  private static final long LEARNER_WINDOW_BYTES = 1 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 32;
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofMillis(200);
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);

  private enum State {
    DETACHED,
    ATTACHING,
    STREAMING,
    FENCED,
    CLOSED
  }

  private record Batch(long lastIndex, long byteCount) {}

  private final ReplicaContext context;
  private final WriteAheadLog log;
  private final FragmentConfiguration configuration;
  private final NodeIdentity follower;
  private final boolean isBackup;
  private final LongSupplier sessionNumbers;
  private final RateLimiter rateLimiter;
  private final Queue<Batch> unacknowledgedBatches = new ArrayDeque<>();
  private State state = State.DETACHED;
  private ShippingSession session;
  private Acknowledgement progress;
  private long nextIndex;
  private long unacknowledgedBytes;
  private long sentCommitIndex;
  private long confirmationRound;
  private boolean needsImmediateReply;
  private boolean isReading;
  private boolean isStateTooOld;
  private long lastReplyNanos;
  private long resumeNanos;
  private long unthrottledBytes;

  LogShipper(
      ReplicaContext context,
      FragmentConfiguration configuration,
      NodeIdentity follower,
      LongSupplier sessionNumbers) {
    this.context = context;
    this.configuration = configuration;
    this.follower = follower;
    this.sessionNumbers = sessionNumbers;
    log = context.store().getLog();
    isBackup = follower.equals(configuration.backup());
    rateLimiter =
        new RateLimiter(
            context.environment().clock(),
            isBackup ? RateLimiter.UNLIMITED : context.options().rebuildBytesPerSecond());
    session = new ShippingSession(context.getFragmentId(), configuration.epoch(), 0);
    progress = new Acknowledgement(session, 0, 0, 0, false);
    resumeNanos = context.getNanos();
  }

  NodeIdentity getFollower() {
    return follower;
  }

  /** Returns the follower's last acknowledgement, or zeros before the first. */
  Acknowledgement getProgress() {
    return progress;
  }

  boolean isStreaming() {
    return state == State.STREAMING;
  }

  boolean isStateTooOld() {
    return isStateTooOld;
  }

  boolean isFenced() {
    return state == State.FENCED;
  }

  /** Returns the index up to which this shipper has no more use for entries. */
  long getShippedIndex() {
    return nextIndex > log.getBaseIndex() ? nextIndex - 1 : Long.MAX_VALUE;
  }

  /** Attaches if necessary, and detects a stream that has stopped. */
  void onTick() {
    if (isStreaming() && context.hasElapsed(lastReplyNanos, REPLY_TIMEOUT)) {
      state = State.DETACHED;
    }
    if (state == State.DETACHED) {
      attachFollower();
    }
    needsImmediateReply |= context.hasElapsed(lastReplyNanos, KEEPALIVE_INTERVAL);
    sendEntries();
  }

  /** Makes the next {@link #sendEntries} ask for an acknowledgement that confirms {@code round}. */
  void requestReply(long round) {
    confirmationRound = round;
    needsImmediateReply = true;
  }

  void recordAppendedBytes(int byteCount) {
    unthrottledBytes = Math.min(BACKUP_WINDOW_BYTES, unthrottledBytes + byteCount);
  }

  /** Sends the entries whose local write has started, so that both logs sync the same groups. */
  void sendEntries() {
    sendEntriesThrough(log.getWrittenIndex());
  }

  /** Sends as many entries as the window allows, and any requested reply. */
  void sendEntriesThrough(long lastIndex) {
    long windowBytes = isBackup ? BACKUP_WINDOW_BYTES : LEARNER_WINDOW_BYTES;
    while (isStreaming()
        && !isReading
        && nextIndex <= lastIndex
        && unacknowledgedBytes < windowBytes
        && context.getNanos() - resumeNanos >= 0) {
      List<LogEntry> entries =
          log.getCachedEntries(nextIndex, lastIndex, ReplicaProtocol.BATCH_BYTES);
      if (entries.isEmpty()) {
        readEntries();
      } else {
        sendAppend(entries);
      }
    }
    if (isStreaming() && needsImmediateReply) {
      sendAppend(List.of());
    }
  }

  /** Tells the follower the commit index, unless it has been sent {@code minimumIndex}. */
  void sendCommitIndex(long minimumIndex) {
    if (isStreaming() && sentCommitIndex < minimumIndex) {
      sendAppend(List.of());
    }
  }

  void handleAcknowledgement(Acknowledgement acknowledgement) {
    if (!isStreaming() || !acknowledgement.session().equals(session)) {
      return;
    }
    if (acknowledgement.durableIndex() >= nextIndex
        || acknowledgement.confirmationRound() > confirmationRound) {
      throw context.reportViolation(
          "acknowledgement of what was not sent: acknowledgement=%s, nextIndex=%d"
              .formatted(acknowledgement, nextIndex));
    }
    progress = acknowledgement;
    lastReplyNanos = context.getNanos();
    while (!unacknowledgedBatches.isEmpty()
        && unacknowledgedBatches.element().lastIndex() <= acknowledgement.durableIndex()) {
      unacknowledgedBytes -= unacknowledgedBatches.remove().byteCount();
    }
    sendEntries();
  }

  void handleDetachment(ShippingSession endedSession) {
    if (isStreaming() && endedSession.equals(session)) {
      attachFollower();
    }
  }

  void handleConnectionLoss(int peerNodeId) {
    if (isStreaming() && peerNodeId == follower.nodeId()) {
      state = State.DETACHED;
    }
  }

  void close() {
    state = State.CLOSED;
  }

  private void attachFollower() {
    state = State.ATTACHING;
    session =
        new ShippingSession(session.fragmentId(), session.epoch(), sessionNumbers.getAsLong());
    AttachRequest request =
        new AttachRequest(
            session,
            configuration,
            isBackup,
            log.getOutline(),
            context.store().getCommittedPosition());
    context.sendRequest(
        follower.nodeId(), ReplicaProtocol.ATTACH, request, REPLY_TIMEOUT, this::finishAttaching);
  }

  private void finishAttaching(@Nullable AttachResponse response) {
    if (state != State.ATTACHING) {
      return;
    }
    AttachOutcome outcome = response == null ? AttachOutcome.DEFERRED : response.outcome();
    isStateTooOld = outcome == AttachOutcome.STATE_TOO_OLD;
    if (response == null || outcome != AttachOutcome.ATTACHED) {
      state = outcome == AttachOutcome.FENCED ? State.FENCED : State.DETACHED;
      return;
    }
    state = State.STREAMING;
    nextIndex = response.lastIndex() + 1;
    unacknowledgedBatches.clear();
    unacknowledgedBytes = 0;
    lastReplyNanos = context.getNanos();
    needsImmediateReply = true;
    sendEntries();
  }

  private void readEntries() {
    if (nextIndex <= log.getBaseIndex()) {
      state = State.DETACHED;
      return;
    }
    isReading = true;
    long firstIndex = nextIndex;
    log.readEntries(
        firstIndex,
        ReplicaProtocol.BATCH_BYTES,
        entries -> {
          isReading = false;
          if (isStreaming() && nextIndex == firstIndex) {
            sendAppend(entries);
          }
          sendEntries();
        });
  }

  private void sendAppend(List<LogEntry> entries) {
    sentCommitIndex = context.store().getCommitIndex();
    context
        .rpc()
        .sendMessage(
            follower.nodeId(),
            isBackup ? ReplicaProtocol.APPEND_TO_BACKUP : ReplicaProtocol.APPEND_TO_LEARNER,
            new Append(session, entries, sentCommitIndex, confirmationRound, needsImmediateReply));
    needsImmediateReply = false;
    if (entries.isEmpty()) {
      return;
    }
    long byteCount = 0;
    for (LogEntry entry : entries) {
      byteCount += ENTRY_OVERHEAD_BYTES + entry.payload().length;
    }
    nextIndex += entries.size();
    unacknowledgedBatches.add(new Batch(nextIndex - 1, byteCount));
    unacknowledgedBytes += byteCount;
    long throttledBytes = Math.max(0, byteCount - unthrottledBytes);
    unthrottledBytes -= byteCount - throttledBytes;
    resumeNanos = context.getNanos() + rateLimiter.reserveBytes(throttledBytes, false);
  }
}

package io.lepanto.replication;

import io.lepanto.common.io.TrafficClass;
import io.lepanto.replication.register.FragmentConfiguration;
import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.RequestType;
import io.lepanto.storage.wal.LogEntry;
import io.lepanto.storage.wal.LogOutline;
import io.lepanto.storage.wal.LogPosition;
import java.util.List;
import java.util.Map;

/** The messages between the replicas of a fragment. A follower is a backup or a learner. */
final class ReplicaProtocol {
  static final RequestType<AttachRequest, AttachResponse> ATTACH =
      new RequestType<>(
          "replica.attach", AttachRequest.class, AttachResponse.class, TrafficClass.COMMIT);
  static final MessageType<Append> APPEND_TO_BACKUP =
      new MessageType<>("replica.append", Append.class, TrafficClass.COMMIT);
  static final MessageType<Append> APPEND_TO_LEARNER =
      new MessageType<>("replica.catchUp", Append.class, TrafficClass.BULK);
  static final MessageType<Acknowledgement> ACKNOWLEDGE =
      new MessageType<>("replica.acknowledge", Acknowledgement.class, TrafficClass.COMMIT);
  static final MessageType<Detachment> DETACH =
      new MessageType<>("replica.detach", Detachment.class, TrafficClass.COMMIT);
  static final MessageType<Resignation> RESIGN =
      new MessageType<>("replica.resign", Resignation.class, TrafficClass.COMMIT);
  static final RequestType<FragmentConfiguration, ReplicaReport> PROBE =
      new RequestType<>(
          "replica.probe", FragmentConfiguration.class, ReplicaReport.class, TrafficClass.CONTROL);
  static final RequestType<FetchRequest, FetchResponse> FETCH_ENTRIES =
      new RequestType<>(
          "replica.fetch", FetchRequest.class, FetchResponse.class, TrafficClass.BULK);
  static final RequestType<ListingRequest, CheckpointListing> LIST_CHECKPOINT =
      new RequestType<>(
          "replica.listCheckpoint",
          ListingRequest.class,
          CheckpointListing.class,
          TrafficClass.BULK);
  static final RequestType<ChunkRequest, Chunk> READ_CHUNK =
      new RequestType<>("replica.readChunk", ChunkRequest.class, Chunk.class, TrafficClass.BULK);

  static final MessageType<Retention> RETAIN_CHECKPOINT =
      new MessageType<>("replica.retainCheckpoint", Retention.class, TrafficClass.CONTROL);

  static final MessageType<DamageReport> REPORT_DAMAGE =
      new MessageType<>("replica.reportDamage", DamageReport.class, TrafficClass.CONTROL);

  /** The size at which a message of entries or file content ends. */
  static final int BATCH_BYTES = 256 << 10;

  /** One stream of entries from a primary to a follower. A later one replaces an earlier one. */
  record ShippingSession(int fragmentId, long epoch, long number) {
    boolean isBefore(ShippingSession other) {
      return epoch != other.epoch ? epoch < other.epoch : number < other.number;
    }
  }

  /** Starts a session: the follower drops what the primary's log does not contain. */
  record AttachRequest(
      ShippingSession session,
      FragmentConfiguration configuration,
      boolean isBackup,
      LogOutline primaryLog,
      LogPosition committedPosition) {}

  enum AttachOutcome {
    ATTACHED,
    /** The follower is not ready, for example because it is empty and needs a checkpoint first. */
    DEFERRED,
    /** The follower has a state, but the primary's log no longer continues it. */
    STATE_TOO_OLD,
    /** The follower will never take part in this epoch. */
    FENCED
  }

  /** The answer to an attach. {@code lastIndex} is where an attached follower's log now ends. */
  record AttachResponse(AttachOutcome outcome, long lastIndex) {}

  /**
   * Entries, possibly none, that continue the follower's log.
   *
   * @param confirmationRound the primary's latest round, which the next acknowledgement confirms
   * @param needsImmediateReply asks for an acknowledgement that does not wait for a sync
   */
  record Append(
      ShippingSession session,
      List<LogEntry> entries,
      long commitIndex,
      long confirmationRound,
      boolean needsImmediateReply) {}

  record Acknowledgement(
      ShippingSession session,
      long durableIndex,
      long appliedIndex,
      long confirmationRound,
      boolean hasState) {}

  /** Says that the follower is not in {@code session}, so the primary must attach again. */
  record Detachment(ShippingSession session) {}

  /** Says that the primary of {@code epoch} has stopped, and asks another copy to take over. */
  record Resignation(int fragmentId, long epoch) {}

  record FetchRequest(int fragmentId, LogPosition previous, LogPosition last) {}

  record FetchResponse(List<LogEntry> entries) {}

  /** Asks for a checkpoint at or after {@code minimumIndex}, and keeps its files for a while. */
  record ListingRequest(int fragmentId, long minimumIndex) {}

  record FileInfo(String name, long size) {}

  /**
   * The content of a checkpoint.
   *
   * @param sourceId two listings with the same id give equal names to equal files
   */
  record CheckpointListing(
      long sourceId, LogPosition position, List<FileInfo> files, Map<String, byte[]> inlineFiles) {}

  record ChunkRequest(int fragmentId, long sourceId, String fileName, long offset, int length) {}

  record Chunk(byte[] bytes) {}

  /** Says that a rebuild is still running, and will need the log after its checkpoint. */
  record Retention(int fragmentId) {}

  /** Says that a copy of the receiver's checkpoint was damaged, so the original may be too. */
  record DamageReport(int fragmentId) {}

  private ReplicaProtocol() {}
}

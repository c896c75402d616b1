package io.lepanto.replication;

/**
 * The state of one local replica, for operators.
 *
 * @param isInSync whether this is a home copy that is complete and current in its home role, with
 *     the other home copy as its partner
 * @param copiedBytes the progress of a rebuild, out of {@code totalBytes}; both are otherwise 0
 * @param logBytes the size of the log's finished files
 * @param refusalReason why the fragment cannot be recovered, or empty
 */
public record ReplicaStatus(
    int fragmentId,
    Role role,
    long epoch,
    boolean isInSync,
    long lastIndex,
    long appliedIndex,
    long copiedBytes,
    long totalBytes,
    long logBytes,
    String refusalReason) {

  /** What a replica is doing. */
  public enum Role {
    /** Opening its files, comparing logs or changing the configuration. */
    RECOVERING,
    PRIMARY,
    BACKUP,
    /** The backup of a fragment whose home is elsewhere. */
    TEMPORARY_BACKUP,
    /** Receiving the log before it becomes a member. */
    CATCHING_UP,
    /** Receiving a checkpoint before it becomes a member. */
    REBUILDING,
    /** Not a member, but keeping log entries that a recovery may need. */
    STANDBY
  }
}

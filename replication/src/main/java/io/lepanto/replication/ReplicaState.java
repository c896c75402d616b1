package io.lepanto.replication;

import io.lepanto.replication.ReplicaRole.Unattached;
import io.lepanto.replication.register.FragmentConfiguration;
import io.lepanto.replication.register.FragmentGroup;
import io.lepanto.storage.wal.LogPosition;

/**
 * A replica's configuration and its role in it. An illegal transition stops the node.
 *
 * <pre>
 * Unattached to Follower        the primary of the epoch attaches, unless the epoch is fenced
 * Unattached to LogRecovery     the primary has failed, and the log is not verified
 * Unattached to PrimaryReplica  a configuration that this verified replica proposed is chosen
 * any role to Unattached        the epoch changes, or the session, attempt or term ends
 * </pre>
 *
 * <p>A replica has <em>fenced</em> the epoch if it takes no further part in it. It is
 * <em>verified</em> if its log has every committed entry, and the epoch commits nothing more
 * without it. A restart loses both facts, but it also ends the replica's membership, so a restarted
 * replica neither acknowledges nor proposes before it has compared logs.
 */
final class ReplicaState {
  private static final ReplicaRole UNATTACHED = new Unattached();

  private final ReplicaContext context;
  private FragmentConfiguration configuration;
  private ReplicaRole role = UNATTACHED;
  private boolean isFenced;
  private boolean isVerified;
  private long epochStartNanos;

  /** May be ahead of the configuration, since a resignation can overtake an announcement. */
  private long resignedEpoch = -1;

  ReplicaState(ReplicaContext context) {
    this.context = context;
    configuration = FragmentConfiguration.createInitial(context.group());
  }

  FragmentConfiguration getConfiguration() {
    return configuration;
  }

  long getEpoch() {
    return configuration.epoch();
  }

  long getEpochStartNanos() {
    return epochStartNanos;
  }

  ReplicaRole getRole() {
    return role;
  }

  boolean isFenced() {
    return isFenced;
  }

  boolean isVerified() {
    return isVerified;
  }

  /** Returns whether this run of the node is the primary or the backup of the configuration. */
  boolean isMember() {
    return configuration.primary().equals(context.self())
        || configuration.backup().equals(context.self());
  }

  /** Returns whether this node must keep its data. */
  boolean isHolder() {
    int nodeId = context.self().nodeId();
    return configuration.hasMemberOnNode(nodeId) || configuration.formerNodeIds().contains(nodeId);
  }

  /** Returns whether both copies are complete and on their home nodes. */
  boolean hasBothHomeCopies() {
    FragmentGroup group = context.group();
    return configuration.isBackupComplete()
        && group.isHomeNode(configuration.primary().nodeId())
        && group.isHomeNode(configuration.backup().nodeId());
  }

  /** Returns whether a replica that is not the primary has reason to replace it. */
  boolean hasPrimaryFailed() {
    return configuration.primary().nodeId() == context.self().nodeId()
        || resignedEpoch >= configuration.epoch()
        || !context.detector().isHealthy(configuration.primary());
  }

  void recordResignation(long epoch) {
    resignedEpoch = Math.max(resignedEpoch, epoch);
  }

  /** Adopts a later configuration. A primary must first step down if it names another. */
  void adoptConfiguration(FragmentConfiguration next) {
    checkTransition(
        configuration.isBefore(next)
            && (!(role instanceof PrimaryReplica) || next.primary().equals(context.self())),
        next);
    long previousEpoch = configuration.epoch();
    configuration = next;
    if (next.epoch() > previousEpoch) {
      epochStartNanos = context.getNanos();
      isFenced = false;
      isVerified &= next.epoch() == previousEpoch + 1 && isMember();
      if (role instanceof PrimaryReplica) {
        checkTransition(isVerified, next);
      } else {
        transitionToUnattached();
      }
    }
  }

  void fenceEpoch() {
    checkTransition(!(role instanceof PrimaryReplica), "fenced");
    isFenced = true;
    if (role instanceof Follower) {
      transitionToUnattached();
    }
  }

  /** Only a backup whose marker is durable, or a finished recovery, verifies the log. */
  void markVerified() {
    checkTransition(
        role instanceof Follower follower
            ? follower.isBackup() && follower.hasDurableMarker()
            : role instanceof LogRecovery && isFenced,
        "verified");
    isVerified = true;
  }

  /** Must precede the removal of entries that may be committed. */
  void markUnverified() {
    checkTransition(role instanceof Unattached, "unverified");
    isVerified = false;
  }

  void transitionToUnattached() {
    if (role instanceof LogRecovery recovery) {
      recovery.cancel();
    }
    role = UNATTACHED;
  }

  void transitionToFollower(Follower follower) {
    checkTransition(
        role instanceof Unattached
            && !isFenced
            && !configuration.primary().equals(context.self())
            && follower.isBackup() == configuration.backup().equals(context.self()),
        "Follower");
    role = follower;
  }

  void transitionToRecovery(LogRecovery recovery) {
    checkTransition(role instanceof Unattached && !isVerified && isHolder(), "LogRecovery");
    role = recovery;
  }

  void transitionToPrimary() {
    LogPosition last = context.store().getLog().getLastPosition();
    checkTransition(
        role instanceof Unattached
            && isVerified
            && !isFenced
            && configuration.primary().equals(context.self())
            && last.epoch() < configuration.epoch()
            && !last.isBefore(configuration.startPosition()),
        "PrimaryReplica");
    role = new PrimaryReplica(context, configuration);
  }

  private void checkTransition(boolean isLegal, Object target) {
    if (!isLegal) {
      throw context.reportViolation(
          "illegal transition: target=%s, role=%s, isFenced=%s, isVerified=%s, configuration=%s"
              .formatted(
                  target, role.getClass().getSimpleName(), isFenced, isVerified, configuration));
    }
  }
}

package io.lepanto.replication;

/** What a replica is doing in its epoch. {@link ReplicaState} lists the transitions. */
sealed interface ReplicaRole permits ReplicaRole.Unattached, Follower, PrimaryReplica, LogRecovery {
  /** The role of a replica that neither sends nor receives entries. */
  record Unattached() implements ReplicaRole {}
}

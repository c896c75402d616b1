/**
 * One replicated log for each fragment, whose entries are applied once they are durable on two
 * disks. {@link ReplicationService} is a node's entry point.
 *
 * <ul>
 *   <li>The layer above implements {@link StateMachine}, and uses {@link ReplicatedLog} and {@link
 *       PlacementMap}.
 *   <li>A {@link Replica} is a {@link PrimaryReplica} with a {@link LogShipper}, or a {@link
 *       Follower}.
 *   <li>A replica catches up through {@link LogRecovery}, or through a {@link Rebuild}.
 * </ul>
 */
package io.lepanto.replication;

/**
 * A fragment's side of transactions. {@link ReplicaHost} passes requests to a {@link
 * FragmentReplica}.
 *
 * <ul>
 *   <li>On both copies: {@link FragmentState} applies each {@link LogRecord}, and {@link
 *       SnapshotReader} serves snapshots.
 *   <li>On the {@link PrimaryServices}: {@link ReadService}, {@link BulkWriteService}, {@link
 *       CommitService} and {@link BarrierService} serve the requests.
 *   <li>Conflicts: {@link LockTable} holds key locks, {@link Validator} checks scans, {@link
 *       ParticipantTable} applies wound-wait, and {@link Supervisor} bounds the waits.
 * </ul>
 */
package io.lepanto.transaction.replica;

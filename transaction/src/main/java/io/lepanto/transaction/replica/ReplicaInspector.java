package io.lepanto.transaction.replica;

import io.lepanto.storage.StoreMetrics;
import io.lepanto.storage.TableSize;
import io.lepanto.transaction.LockStatus;
import io.lepanto.transaction.protocol.Scheduler;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Describes the replicas of a node for operators. Methods may be called from any thread. */
public final class ReplicaInspector {
  /** Bounds the time for which a listing occupies the event loop. */
  private static final int MAX_LOCK_COUNT = 5_000;

  private final Scheduler scheduler;
  private final Map<Integer, FragmentReplica> replicas;

  ReplicaInspector(Scheduler scheduler, Map<Integer, FragmentReplica> replicas) {
    this.scheduler = scheduler;
    this.replicas = replicas;
  }

  /** Returns at most 5,000 locks of each primary here, those that are awaited first. */
  public CompletableFuture<List<LockStatus>> listLocks() {
    return mapReplicas(ReplicaInspector::describeLocks)
        .thenApply(locks -> locks.values().stream().flatMap(List::stream).toList());
  }

  /** Returns the sizes of the tables in each copy here, by fragment. */
  public CompletableFuture<Map<Integer, List<TableSize>>> measureTables() {
    return mapReplicas(replica -> replica.getStore().measureTables());
  }

  /** Returns the resource use of each copy here, by fragment. */
  public CompletableFuture<Map<Integer, StoreMetrics>> getStoreMetrics() {
    return mapReplicas(replica -> replica.getStore().getMetrics());
  }

  private <T> CompletableFuture<Map<Integer, T>> mapReplicas(Function<FragmentReplica, T> mapper) {
    return scheduler.callOnLoop(
        () -> {
          Map<Integer, T> results = new TreeMap<>();
          replicas.forEach((fragmentId, replica) -> results.put(fragmentId, mapper.apply(replica)));
          return CompletableFuture.completedFuture(results);
        });
  }

  private static List<LockStatus> describeLocks(FragmentReplica replica) {
    PrimaryServices primary = replica.findPrimary();
    if (primary == null) {
      return List.of();
    }
    Collection<Participant> participants = primary.participants().getParticipants();
    return Stream.concat(
            participants.stream().flatMap(owner -> Stream.ofNullable(owner.lockRequest)),
            participants.stream().flatMap(owner -> owner.locks.values().stream()))
        .limit(MAX_LOCK_COUNT)
        .map(
            lock ->
                new LockStatus(
                    primary.term().getFragmentId(),
                    lock.owner.id,
                    lock.owner.getPhase().name().toLowerCase(Locale.ROOT),
                    lock.span,
                    lock.mode,
                    lock.isGranted))
        .toList();
  }
}

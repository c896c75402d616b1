package io.lepanto.transaction.replica;

import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.RequestType;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Asks a fragment's backup to find the rows of a large deletion while the primary does. The backup
 * would otherwise search after the commit, beside the next query and ahead of its own flushes.
 * Losing a hint costs only that time.
 */
record DeletionHint(int fragmentId, long tableId, List<Long> stagedIds) {
  /** The search for fewer keys takes less time than the hint. */
  static final long MIN_KEY_COUNT = 1 << 20;

  private static final RequestType<DeletionHint, Messages.Acknowledgement> TYPE =
      new RequestType<>(
          "transaction.deletionHint",
          DeletionHint.class,
          Messages.Acknowledgement.class,
          TrafficClass.COMMIT);

  /** Lets the backup apply the last chunks, which it has already logged. */
  private static final Duration APPLY_DELAY = Duration.ofMillis(50);

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  static void registerHandler(NodeContext node, IntFunction<@Nullable FragmentReplica> replicas) {
    node.rpc()
        .registerRequestHandler(
            TYPE,
            (_, hint) -> {
              CompletableFuture<Optional<FragmentReplica>> replica = new CompletableFuture<>();
              node.scheduler()
                  .schedule(
                      APPLY_DELAY,
                      () -> replica.complete(Optional.ofNullable(replicas.apply(hint.fragmentId))));
              return replica
                  .thenCompose(
                      found ->
                          found.isEmpty()
                              ? CompletableFuture.allOf()
                              : CompletableFuture.allOf(
                                  found
                                      .get()
                                      .getStore()
                                      .resolveDeletions(hint.tableId, hint.stagedIds)))
                  .thenApply(_ -> new Messages.Acknowledgement());
            });
  }

  /** Yields whether the backup has finished the search. It never fails. */
  CompletableFuture<Boolean> sendToBackup(NodeContext node) {
    return node.rpc()
        .sendRequest(node.router().getBackupNodeId(fragmentId), TYPE, this, TIMEOUT)
        .handle((_, failure) -> failure == null);
  }
}

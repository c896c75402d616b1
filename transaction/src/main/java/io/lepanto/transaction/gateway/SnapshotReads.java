package io.lepanto.transaction.gateway;

import io.lepanto.transaction.gateway.CommitCoordinator.Part;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.CheckScans;
import io.lepanto.transaction.protocol.PrimaryRouter;
import io.lepanto.transaction.protocol.ReadSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** What a transaction has read from its snapshot, on all fragments. Confined to the event loop. */
final class SnapshotReads {
  private final Map<Integer, ReadRecorder> recorders = new TreeMap<>();

  ReadRecorder getRecorder(int fragmentId) {
    return recorders.computeIfAbsent(fragmentId, _ -> new ReadRecorder());
  }

  void discardReads() {
    recorders.clear();
  }

  /**
   * Yields whether a row of a scan or key range is known to have changed after {@code timestamp}.
   * Never fails.
   */
  CompletableFuture<Boolean> checkScans(PrimaryRouter router, long timestamp) {
    List<CompletableFuture<Boolean>> changes = new ArrayList<>();
    router.sendRound(
        () -> {
          for (int fragmentId : recorders.keySet()) {
            ReadSet reads = getRecorder(fragmentId).createReadSet();
            List<KeySpan> ranges =
                reads.keyReads().stream().filter(span -> span.high() != null).toList();
            if (!reads.scanReads().isEmpty() || !ranges.isEmpty()) {
              CheckScans request = new CheckScans(fragmentId, timestamp, reads.scanReads(), ranges);
              changes.add(
                  router
                      .sendOnce(Messages.CHECK_SCANS, request, PrimaryRouter.REQUEST_TIMEOUT)
                      .handle((answer, failure) -> failure == null && answer.hasChanges()));
            }
          }
        });
    return Futures.collectAll(changes).thenApply(found -> found.contains(true));
  }

  /** Lists the fragments that were only read, and then the participants. */
  List<Part> createParts(SequencedSet<Integer> participantFragmentIds) {
    List<Part> parts = new ArrayList<>();
    recorders.forEach(
        (fragmentId, recorder) -> {
          if (!participantFragmentIds.contains(fragmentId)) {
            parts.add(new Part(fragmentId, true, null, recorder.createReadSet()));
          }
        });
    for (int fragmentId : participantFragmentIds) {
      parts.add(new Part(fragmentId, false, null, getRecorder(fragmentId).createReadSet()));
    }
    return parts;
  }
}

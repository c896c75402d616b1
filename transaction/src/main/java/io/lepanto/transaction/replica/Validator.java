package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.TableWrites;
import io.lepanto.storage.WriteLayer;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.ReadSet;
import io.lepanto.transaction.protocol.ReadSet.ScanRead;
import io.lepanto.transaction.replica.Participant.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Seals a participant before it prepares or commits, and checks whatever key locks do not cover.
 *
 * <p>Of two sealed participants, the later one checks the pair. So a participant with a {@link
 * Footprint} publishes it, outlasts its earlier rivals, and only then compares its snapshot with
 * the committed state. Everything that may take long runs in the background, and meanwhile only
 * transactions that really conflict wait.
 */
final class Validator {
  /** A participant that might conflict, captured for a background thread. */
  private record Candidate(
      Participant participant, List<KeySpan> lockedSpans, @Nullable Footprint footprint) {}

  private final Term term;
  private final FragmentStore store;
  private final ParticipantTable participants;
  private final LockingRunner runner;

  Validator(Term term, ParticipantTable participants, LockingRunner runner) {
    this.term = term;
    this.participants = participants;
    this.runner = runner;
    store = term.getStore();
  }

  /** Runs {@code next} once the participant is sealed and valid, or aborts it with 40001. */
  void validateParticipant(Participant participant, ReadSet reads, Runnable next) {
    if (participant.getPhase() == Phase.SEALED) {
      next.run();
      return;
    }
    DatabaseException refusal = term.space().findRefusal(participant.writes);
    if (refusal != null) {
      participants.abortParticipant(participant, refusal);
      return;
    }
    if (participant.isBackdated) {
      validateBackdated(participant, next);
      return;
    }
    runner.runSteps(
        participant,
        reads.keyReads().size(),
        (context, index) -> context.revalidateRead(reads.keyReads().get(index)),
        () -> sealAfterScanners(participant, reads.scanReads(), next));
  }

  /**
   * Its reads hold at its snapshot, so only its writes are checked. It waits for no rival, whose
   * reads would count even after an abort. Readers wait from the last check on, so the long ones
   * come first.
   */
  private void validateBackdated(Participant participant, Runnable next) {
    BackdatingGuard guard = participants.getBackdatingGuard();
    participants.sealParticipant(participant, List.of());
    continueWithoutConflict(
        participant,
        List.of(guard.checkOpenReads(participant)),
        () ->
            checkCommittedState(
                participant,
                List.of(),
                () ->
                    continueWithoutConflict(
                        participant, List.of(guard.fenceAndCheckReads(participant)), next)));
  }

  /** Seals the participant once none of its buffered writes affects a sealed scan. */
  private void sealAfterScanners(Participant participant, List<ScanRead> scans, Runnable next) {
    List<Participant> scanners = new ArrayList<>(0);
    for (Participant owner : participants.getFootprintOwners()) {
      List<ScanRead> ownerScans = Objects.requireNonNull(owner.footprint).getScanReads();
      if (WriteSets.mayAffectScan(store, participant.writes, ownerScans)) {
        scanners.add(owner);
      }
    }
    Participant blocker = participants.woundOrFindBlocker(participant, scanners);
    participant.awaitsScanners = blocker != null;
    if (blocker != null) {
      // Prepared scanners may wait for this transaction elsewhere, so all their delays run at once.
      scanners.removeIf(scanner -> scanner.isAbortable() && !scanner.equals(blocker));
      participants.continueAfter(
          participant,
          Futures.collectAll(
              scanners.stream()
                  .map(scanner -> participants.awaitEnd(scanner, participant))
                  .toList()),
          _ -> sealAfterScanners(participant, scans, next));
      return;
    }
    participants.sealParticipant(participant, scans);
    Footprint footprint = participant.footprint;
    if (footprint == null) {
      next.run();
      return;
    }
    participants.continueAfter(
        participant,
        findRivals(participant, footprint)
            .thenCompose(rivals -> participants.outlastRivals(participant, rivals)),
        _ -> checkCommittedState(participant, scans, next));
  }

  /** Finds the uncommitted transactions that conflict with a footprint that was just published. */
  private CompletableFuture<List<Participant>> findRivals(Participant owner, Footprint footprint) {
    List<Participant> rivals = new ArrayList<>();
    List<Candidate> candidates = new ArrayList<>();
    for (Participant other : participants.getParticipants()) {
      if (other.equals(owner)) {
        continue;
      }
      // A writer that waits for scanners keeps younger ones out, or it could wait forever.
      boolean hasPrecedence =
          other.getPhase() != Phase.ACTIVE || (other.awaitsScanners && other.isOlderThan(owner));
      if (hasPrecedence && WriteSets.mayAffectScan(store, other.writes, footprint.getScanReads())) {
        rivals.add(other);
      } else if (footprint.hasSegments() || other.footprint != null) {
        candidates.add(new Candidate(other, List.copyOf(other.locks.keySet()), other.footprint));
      }
    }
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(rivals);
    }
    return participants.checkInBackground(
        view -> {
          for (Candidate candidate : candidates) {
            Footprint other = candidate.footprint();
            if (footprint.writesKey(view, candidate.lockedSpans())
                || (other != null && footprint.conflictsWith(view, other))) {
              rivals.add(candidate.participant());
            }
          }
          return rivals;
        });
  }

  private void checkCommittedState(Participant participant, List<ScanRead> scans, Runnable next) {
    List<CompletableFuture<Boolean>> conflicts = new ArrayList<>();
    conflicts.add(checkScans(participant, scans));
    for (TableWrites table : participant.writes.getTables()) {
      if (store.findSchema(table.getTableId(), null) != null) {
        checkStagedInserts(table, participant.snapshotTimestamp, conflicts);
      }
    }
    continueWithoutConflict(participant, conflicts, next);
  }

  private void continueWithoutConflict(
      Participant participant, List<CompletableFuture<Boolean>> conflicts, Runnable next) {
    participants.continueAfter(
        participant,
        Futures.collectAll(conflicts),
        found -> {
          if (found.contains(true)) {
            participants.abortParticipant(
                participant, term.createConflict("read/write dependencies among transactions"));
          } else {
            next.run();
          }
        });
  }

  /** Yields whether a row that was scanned, or would have been, has changed since the snapshot. */
  private CompletableFuture<Boolean> checkScans(Participant participant, List<ScanRead> scans) {
    List<ScanRead> storedScans = new ArrayList<>();
    for (ScanRead scan : scans) {
      if (store.findSchema(scan.tableId(), null) != null) {
        storedScans.add(scan);
      } else if (!participant.hasWrittenTable(scan.tableId())) {
        return CompletableFuture.completedFuture(true); // Another transaction dropped the table.
      }
    }
    long timestamp = participant.snapshotTimestamp;
    return participants.checkInBackground(view -> hasChanges(view, storedScans, timestamp));
  }

  static boolean hasChanges(ReadView view, List<ScanRead> scans, long timestamp) {
    return scans.stream()
        .anyMatch(scan -> view.hasChangesAfter(scan.tableId(), scan.constraint(), timestamp));
  }

  /**
   * Repeats each statement's duplicate check on the latest rows. A statement is checked without the
   * later ones, whose deletions would hide a key that another transaction has inserted.
   */
  private void checkStagedInserts(
      TableWrites table, long snapshotTimestamp, List<CompletableFuture<Boolean>> conflicts) {
    if (table.getLayers().stream().noneMatch(WriteLayer.StagedSegments.class::isInstance)) {
      return;
    }
    long tableId = table.getTableId();
    WriteSet prefix = new WriteSet();
    if (table.getSchema() != null) {
      prefix.putSchema(table.getSchema());
    }
    for (WriteLayer layer : table.getLayers()) {
      switch (layer) {
        case WriteLayer.BufferedRows rows ->
            rows.writes().keySet().forEach(key -> prefix.deleteRow(tableId, key));
        case WriteLayer.StagedSegments(List<Long> stagedIds) -> {
          prefix.addStagedSegments(tableId, stagedIds);
          ReadView prefixView = store.createView(FragmentStore.LATEST, prefix);
          conflicts.add(
              participants.checkInBackground(
                  prefixView,
                  view ->
                      view.hasChangesAfter(tableId, ScanConstraint.ALL_ROWS, snapshotTimestamp)
                          && view.findDuplicateKey(stagedIds) != null));
        }
      }
    }
  }
}

package io.lepanto.transaction.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.simulation.PlantedBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shows that the {@link RandomFaultSimulation} or the {@link AdjacentFailureSimulation} catches the
 * removal of each safeguard. It takes minutes, so it runs only with {@code -Dtest=PlantedBugCheck}.
 */
class PlantedBugCheck {
  private static final int MAX_SEED_COUNT = 4_096;
  private static final String CONFIRMATION = "term.log().confirmEpoch()";
  private static final String NO_CONFIRMATION = "CompletableFuture.allOf()";
  private static final Pattern ASSERTING_CLASS =
      Pattern.compile(
          "IllegalStateException.*\\R  at \\[(?:io\\.lepanto\\.common\\S+ )*([a-z.]+[A-Z]\\w+)");

  @ParameterizedTest
  @MethodSource("listBugs")
  void simulationCatchesBug(PlantedBug bug, @TempDir Path outputDirectory) throws Exception {
    Optional<String> failure =
        bug.findFailure(
            listRegisterBugs().contains(bug)
                ? AdjacentFailureSimulation.class
                : RandomFaultSimulation.class,
            MAX_SEED_COUNT,
            outputDirectory);

    System.out.println(bug + ": " + failure.flatMap(text -> text.lines().findFirst()).orElse(""));
    assertThat(failure).as(bug.description()).isPresent();
    assertThat(failure.orElseThrow()).matches(PlantedBugCheck::isSafetyViolation);
  }

  /** Accepts the checker's invariants and those that the module asserts, but no harness error. */
  private static boolean isSafetyViolation(String failure) {
    Matcher assertion = ASSERTING_CLASS.matcher(failure);
    return assertion.find()
        ? Files.exists(Path.of("src/main/java", assertion.group(1).replace('.', '/') + ".java"))
        : failure.contains(" violated") && !failure.contains("LIVENESS");
  }

  static List<PlantedBug> listBugs() {
    return Stream.of(
            listWriteBugs(),
            listReadBugs(),
            listRegisterBugs(),
            listOpacityBugs(),
            listBackdatingBugs(),
            listCommitPointBugs())
        .flatMap(List::stream)
        .toList();
  }

  private static List<PlantedBug> listWriteBugs() {
    return List.of(
        createBug(
            "the gateway takes a lost answer for an abort",
            "gateway.CommitCoordinator",
            "error.getSqlState() == SqlState.CANNOT_CONNECT_NOW",
            "error != null"),
        createBug(
            "a commit ignores the prepare timestamps",
            "gateway.CommitCoordinator",
            "node.clock().observeTimestamp(prepareTimestamp);",
            ""),
        createBug(
            "a commit record overrides an abort",
            "replica.CommitFence",
            "&& outcomes.findOutcome(commitId) == null",
            ""),
        createBug(
            "a commit record follows an unapplied abort",
            "replica.CommitFence",
            "&& !abortingIds.contains(commitId)",
            ""),
        createBug(
            "an answer rests on an unapplied commit",
            "replica.LockingContext",
            "participant.dependency = record;",
            ""),
        createBug(
            "a range read misses an unapplied commit",
            "replica.LockingContext",
            "mode); awaitPendingWrites(span);",
            "mode);"),
        createBug(
            "a participant does not advance to the commit timestamp",
            "replica.FragmentState",
            "clock = Math.max(clock, end.commitTimestamp());",
            ""),
        createBug(
            "a checkpoint omits outcomes",
            "replica.FragmentState",
            "outcomes.write(writer);",
            "new OutcomeTable().write(writer);"),
        createBug(
            "a new primary drops prepared locks",
            "replica.ParticipantTable",
            "grantLock(participant, lock.span(), lock.mode())",
            "lock.span()"),
        createBug(
            "a lock ignores staged keys",
            "replica.ParticipantTable",
            "footprint.mayWriteKey(span)",
            "false"),
        createBug(
            "a key lock ignores range locks",
            "replica.LockTable",
            "collectOwners(requester, span, table.rangeLocks.getFirst(heldMode), rivals);",
            ""),
        createBug(
            "a locked read ignores the snapshot",
            "replica.LockingContext",
            "if (snapshotTimestamp != Messages.NO_TIMESTAMP",
            "if (false"),
        createBug(
            "scans are not validated",
            "replica.Validator",
            "conflicts.add(checkScans(participant, scans));",
            ""),
        createBug("a writer ignores sealed scans", "replica.Validator", "scanners.add(owner);", ""),
        createBug(
            "a sealed scan ignores earlier writers", "replica.Validator", "rivals.add(other);", ""),
        createBug(
            "staged inserts are not checked again",
            "replica.Validator",
            "view.findDuplicateKey(stagedIds) != null",
            "false"),
        createBug(
            "two loads are not compared",
            "replica.Footprint",
            "otherSegments.stream().anyMatch(own::sharesKey)",
            "false"));
  }

  private static List<PlantedBug> listReadBugs() {
    return List.of(
        createBug(
            "a read of the latest rows ignores prepared writes",
            "replica.ReadService",
            "writer != null",
            "false"),
        createBug(
            "a deposed primary answers reads",
            "replica.ReadService",
            CONFIRMATION,
            NO_CONFIRMATION),
        createBug(
            "a deposed primary answers procedures",
            "replica.ParticipantTable",
            "? " + CONFIRMATION,
            "? " + NO_CONFIRMATION),
        createBug(
            "a barrier is not logged",
            "replica.BarrierService",
            "state.getClock() >= timestamp",
            "true"),
        createBug(
            "a barrier ignores prepared writes",
            "replica.BarrierService",
            "prepared.timestamp() <= timestamp",
            "false"),
        createBug(
            "a backup serves before the barrier",
            "replica.SnapshotReader",
            "state.getLastIndex() >= index",
            "true"),
        createBug(
            "a snapshot reads rows that are in doubt",
            "replica.SnapshotReader",
            "return new InDoubtWrites(entries);",
            "return new InDoubtWrites(List.of());"));
  }

  private static List<PlantedBug> listRegisterBugs() {
    return List.of(
        createBug(
            "no transaction uses a decision register",
            "replica.CommitService",
            "requiresRegister = hasWideLocks();",
            ""),
        createBug(
            "a replicated row is not a wide lock",
            "replica.CommitService",
            "schema != null && schema.isReplicated()",
            "false"),
        createBug(
            "a proposer ignores accepted values",
            "replica.DecisionProposer",
            "value = promise.commitTimestamp();",
            ""),
        createBug(
            "one vote is a quorum",
            "replica.DecisionProposer",
            "grantedVotes.size() < DecisionProtocol.QUORUM_SIZE",
            "false"),
        createBug(
            "an acceptor ignores its promise",
            "replica.VoteTable",
            "ballot.isBefore(previous.promisedBallot())",
            "false"),
        createBug(
            "an acceptor forgets an undelivered commit",
            "replica.VoteTable",
            "&& !later.unfinishedTimestamps().contains(timestamp)",
            ""));
  }

  private static List<PlantedBug> listOpacityBugs() {
    return List.of(
        createBug(
            "a statement is not validated",
            "gateway.OpenTransaction",
            "lockedReads.validateNewReads()",
            NO_CONFIRMATION),
        createBug(
            "a snapshot is not compared with locked reads",
            "gateway.TransactionSnapshot",
            "lockedReads.validateSnapshot(adopted)",
            NO_CONFIRMATION),
        createBug(
            "an error is not validated",
            "gateway.LockedReadValidator",
            "confirmLocksBelow(Long.MAX_VALUE)",
            NO_CONFIRMATION),
        createBug(
            "a failed batch is not validated",
            "gateway.CommitCoordinator",
            "reads.validateNewReads()",
            NO_CONFIRMATION),
        createBug(
            "an unapplied commit counts as an old version",
            "replica.LockingContext",
            "participant.maxVersionTimestamp = Long.MAX_VALUE;",
            ""),
        createBug(
            "a failed procedure releases its locks early",
            "replica.ParticipantTable",
            "if (participant.runsLast)",
            "if (true)"));
  }

  private static List<PlantedBug> listBackdatingBugs() {
    return List.of(
        createBug(
            "a backdated commit ignores scans",
            "replica.BackdatingGuard",
            "cache.recordTableRead(target.tableId(), timestamp, readerId);",
            ""),
        createBug(
            "a backdated commit ignores keyed reads",
            "replica.BackdatingGuard",
            "cache.recordRead(span, timestamp, readerId);",
            ""),
        createBug(
            "a backdated commit ignores released locks",
            "replica.ParticipantTable",
            "backdating.recordRelease(participant);",
            "participant.locks.values().forEach(locks::removeLock); participant.locks.clear(); backdating.recordRelease(participant);"),
        createBug(
            "a backdated commit ignores open transactions",
            "replica.Validator",
            "guard.checkOpenReads(participant)",
            ""),
        createBug(
            "a reader ignores fences", "replica.BackdatingGuard", "fenceOwners.add(writer);", ""),
        createBug(
            "a backdated commit writes at its commit timestamp",
            "replica.FragmentState",
            "prepared.transaction().isBackdated()",
            "false"));
  }

  private static List<PlantedBug> listCommitPointBugs() {
    return List.of(
        createBug(
            "a snapshot ignores clocks that were behind",
            "gateway.SnapshotAcquisition",
            "timestamp = Math.max(timestamp, stepTimestamp);",
            ""));
  }

  private static PlantedBug createBug(
      String description, String className, String original, String replacement) {
    return new PlantedBug(
        description, "io.lepanto.transaction." + className, original, replacement);
  }
}

package io.lepanto.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.simulation.PlantedBug;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Shows that {@link RandomFaultSimulation} notices the loss of each safeguard. It takes minutes, so
 * it runs only when named with {@code -Dtest}.
 */
class PlantedBugCheck {
  private static final String COMMIT_RULE =
      "Math.min(log.getDurableIndex(), backup.getProgress().durableIndex())";

  static Stream<PlantedBug> listBugs() {
    return Stream.of(
        createBug(
            "commit without the backup", "PrimaryReplica", COMMIT_RULE, "log.getDurableIndex()"),
        createBug(
            "acknowledge before the sync",
            "Follower",
            "acknowledgedIndex = log.getDurableIndex();",
            "acknowledgedIndex = log.getLastPosition().index();"),
        createBug(
            "read without confirmation",
            "PrimaryReplica",
            "pending.addConfirmation(confirmationRound)",
            "CompletableFuture.completedFuture(null)"),
        createBug(
            "take over without fencing",
            "ReplicaState",
            "isFenced = true; if (role instanceof Follower) { transitionToUnattached(); }",
            ""),
        createBug(
            "trust the disk after a restart",
            "Replica",
            "describeStore(self, store, state.isVerified())",
            "describeStore(self, store, true)"),
        createBug(
            "recover from the local log alone",
            "RecoveryPlan",
            "return reports.keySet().containsAll(nodeIds) && laterReports.size() <= 1",
            "return laterReports.size() <= 1"),
        createBug(
            "ignore the start position",
            "RecoveryPlan",
            "!last.isBefore(configuration.startPosition())",
            "true"),
        createBug(
            "keep a divergent tail", "Replica", "store.truncateLog(common.get().index());", ""),
        createBug(
            "forget former members",
            "register.FragmentConfiguration",
            "getHolderNodeIds(),",
            "List.of(),"),
        createBug(
            "accept a superseded ballot",
            "register.Acceptor",
            "ballot >= state.promisedBallot()",
            "true"));
  }

  static Stream<PlantedBug> listDiskFaultBugs() {
    return Stream.of(
        createBug(
            "treat damage as a torn write",
            "ReplicaReport",
            "log.getLastPosition().max(log.getLostPosition())",
            "log.getLastPosition()"),
        createBug("trust two damaged logs", "RecoveryPlan", "laterReports.size() <= 1", "true"),
        createBug(
            "ignore the records after damage",
            "ReplicaReport",
            "log.getDetachedRanges()",
            "List.of()"));
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void catchesPlantedBug(PlantedBug bug, @TempDir Path outputDirectory) throws Exception {
    assertThat(bug.findFailure(RandomFaultSimulation.class, 2_000, outputDirectory)).isPresent();
  }

  @ParameterizedTest
  @MethodSource("listDiskFaultBugs")
  void catchesPlantedDiskFaultBug(PlantedBug bug, @TempDir Path outputDirectory) throws Exception {
    assertThat(bug.findFailure(MultipleDiskFaultSimulation.class, 2_000, outputDirectory))
        .isPresent();
  }

  private static PlantedBug createBug(
      String description, String className, String original, String replacement) {
    return new PlantedBug(
        description, "io.lepanto.replication." + className, original, replacement);
  }
}

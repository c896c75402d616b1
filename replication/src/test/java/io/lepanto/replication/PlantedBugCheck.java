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
        createBug("commit without the backup", "Primary", COMMIT_RULE, "log.getDurableIndex()"),
        createBug(
            "acknowledge before the sync",
            "Follower",
            "acknowledgedIndex = log.getDurableIndex();",
            "acknowledgedIndex = log.getLastPosition().index();"),
        createBug(
            "read without confirmation",
            "Primary",
            "pending.addConfirmation(confirmationRound)",
            "CompletableFuture.completedFuture(null)"),
        createBug(
            "take over without fencing",
            "Replica",
            "fencedEpoch = configuration.epoch(); follower = null;",
            ""),
        createBug(
            "trust the disk after a restart",
            "Replica",
            "} else if (!isVerified()) {",
            "} else if (!isVerified()) { verifiedEpoch = configuration.epoch(); } else if (false) {"),
        createBug(
            "recover without the backup's log",
            "LogRecovery",
            "if (backup == null) { return false; }",
            "if (backup == null) { return true; }"),
        createBug(
            "ignore the start position",
            "LogRecovery",
            "!latest.isBefore(configuration.startPosition())",
            "true"),
        createBug(
            "keep a divergent tail", "Replica", "log.truncateAfter(common.get().index());", ""),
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

  @ParameterizedTest
  @MethodSource("listBugs")
  void catchesPlantedBug(PlantedBug bug, @TempDir Path outputDirectory) throws Exception {
    assertThat(bug.findFailure(RandomFaultSimulation.class, 2_000, outputDirectory)).isPresent();
  }

  private static PlantedBug createBug(
      String description, String className, String original, String replacement) {
    return new PlantedBug(
        description, "io.lepanto.replication." + className, original, replacement);
  }
}

package io.lepanto.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.simulation.PlantedBug;
import io.lepanto.simulation.SeedRunner;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the {@link SessionFaultSimulation} for the seeds of a {@link SeedRunner}. */
class SessionFaultTest {
  private static final int SEED_COUNT = 64;
  private static final int PLANTED_BUG_SEED_COUNT = 12;

  @Test
  void givesOnlyTrueAnswers() {
    assertThat(SeedRunner.findFailures(SEED_COUNT, new SessionFaultSimulation())).isEmpty();
  }

  @Test
  void repeatsRunExactlyFromSeed() {
    assertThat(SessionFaultSimulation.runSeed(4)).isEqualTo(SessionFaultSimulation.runSeed(4));
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void catchesPlantedBug(PlantedBug bug, @TempDir Path outputDirectory) throws Exception {
    assertThat(
            bug.findFailure(SessionFaultSimulation.class, PLANTED_BUG_SEED_COUNT, outputDirectory)
                .orElse("no failure"))
        .containsAnyOf("untrue answer", "partial transaction");
  }

  static List<PlantedBug> listBugs() {
    return List.of(
        new PlantedBug(
            "a termination ignores the commit in progress",
            Session.class.getName(),
            "|| transaction.mayHaveCommittedWrites()",
            ""),
        new PlantedBug(
            "a termination ignores a COMMIT before its Sync",
            SessionState.class.getName(),
            "hasUnacknowledgedCommit = true;",
            ""),
        new PlantedBug(
            "a cancellation overrides a commit",
            Session.class.getName(),
            "? !transaction.isCommitted()",
            "? true"),
        new PlantedBug(
            "a Sync commits a block",
            Session.class.getName(),
            "isSync(nextStep) && transaction.getState() == State.IMPLICIT",
            "isSync(nextStep)"),
        new PlantedBug(
            "a fence is deleted while its session is open",
            FenceCollector.class.getName(),
            "session.terminateSession(reason);",
            ""),
        new PlantedBug(
            "keyed writes ignore the fence",
            KeyedPipeline.class.getName(),
            "state.findFence()",
            "null"),
        new PlantedBug(
            "a rollback to a savepoint keeps the first subtransaction",
            SavepointStatements.class.getName(),
            "savepoint.id()",
            "savepoint.id() + 1"));
  }
}

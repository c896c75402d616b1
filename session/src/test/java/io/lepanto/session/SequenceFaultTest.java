package io.lepanto.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.simulation.FaultInjector;
import io.lepanto.simulation.SeedRunner;
import io.lepanto.simulation.Simulation;
import io.lepanto.transaction.replica.TransactionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Draws values through all gateways during a round of random faults. Takes the options of a {@link
 * SeedRunner}.
 */
class SequenceFaultTest {
  private static final int SEED_COUNT = 48;
  private static final int CLIENT_COUNT = 6;
  private static final int PARENT_COUNT = 8;

  @Test
  void neverRepeatsValueAndAcceptsOnlyExistingParents() {
    assertThat(SeedRunner.findFailures(SEED_COUNT, seed -> new Run(seed).runClients())).isEmpty();
  }

  private static final class Run {
    private final TransactionCluster cluster;
    private final Simulation simulation;
    private final SimulatedClient client;
    private final Set<Long> returnedValues = new HashSet<>();
    private final List<String> violations = new ArrayList<>();

    Run(long seed) {
      int nodeCount = 2 + Math.floorMod(seed, 6);
      cluster = SessionFaultSimulation.createCluster(seed, nodeCount);
      simulation = cluster.getSimulation();
      Map<Integer, SimulatedGateway> gateways =
          SessionFaultSimulation.startGateways(cluster, nodeCount);
      client =
          new SimulatedClient(
              simulation,
              new AnswerHistory(),
              () -> gateways.get(simulation.getRandom().nextInt(nodeCount)));
    }

    void runClients() {
      for (int id = 0; id < PARENT_COUNT; id++) {
        SessionFaultSimulation.runStatement(
            cluster, client, SimulatedSql.INSERT_ACCOUNT.createRequests(id));
      }
      IntStream.range(0, CLIENT_COUNT).forEach(_ -> drawValues());
      new FaultInjector(simulation, cluster).runRound();
      int expectedCount = returnedValues.size() + 200;
      simulation.runUntil(() -> returnedValues.size() >= expectedCount, Duration.ofMinutes(2));
      assertThat(violations).isEmpty();
    }

    private void drawValues() {
      long parentId = simulation.getRandom().nextLong(-2, PARENT_COUNT + 2);
      client
          .sendSeparately(
              parentId < 0
                  ? SimulatedSql.DRAW_VALUE.createRequests()
                  : SimulatedSql.INSERT_ORDER.createRequests(parentId))
          .thenAccept(
              answer -> {
                boolean isWrong =
                    answer.isSuccess()
                        ? parentId >= PARENT_COUNT
                            || !returnedValues.add(answer.values().getFirst())
                        : !Set.of("40001", "40003", "53100", "57P03", SimulatedConnection.TIMEOUT)
                                .contains(answer.sqlState())
                            && !(parentId >= PARENT_COUNT && answer.sqlState().equals("23503"));
                if (isWrong) {
                  violations.add("parentId=" + parentId + ", " + answer);
                }
                simulation.schedule(
                    Duration.ofMillis(simulation.getRandom().nextInt(40)), this::drawValues);
              });
    }
  }
}

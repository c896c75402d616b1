package io.lepanto.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.catalog.CatalogProcedures;
import io.lepanto.catalog.CatalogTable;
import io.lepanto.keyed.KeyedProcedures;
import io.lepanto.replication.ReplicationOptions;
import io.lepanto.simulation.FaultInjector;
import io.lepanto.simulation.Simulation;
import io.lepanto.transaction.replica.TransactionCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One seed's run of {@link SimulatedClient}s through a round of random faults. */
public final class SessionFaultSimulation implements LongConsumer {
  private static final int[] NODE_COUNTS = {2, 3, 3, 4, 5};
  private static final int CLIENT_COUNT = 4;

  @Override
  public void accept(long seed) {
    runSeed(seed);
  }

  /** Returns the number of simulated tasks, which identifies the run. */
  static long runSeed(long seed) {
    int nodeCount = NODE_COUNTS[Math.floorMod(seed, NODE_COUNTS.length)];
    TransactionCluster cluster = createCluster(seed, nodeCount);
    Simulation simulation = cluster.getSimulation();
    Map<Integer, SimulatedGateway> gateways = startGateways(cluster, nodeCount);
    AnswerHistory history = new AnswerHistory();
    Supplier<SimulatedGateway> randomGateway =
        () -> gateways.get(simulation.getRandom().nextInt(nodeCount));
    List<SimulatedClient> clients =
        Stream.generate(() -> new SimulatedClient(simulation, history, randomGateway))
            .limit(CLIENT_COUNT)
            .toList();
    AnswerHistory.Reader runner =
        (sql, id) -> runStatement(cluster, clients.getFirst(), sql.createRequests(id));
    for (long accountId = 0; accountId < AnswerHistory.ACCOUNT_COUNT; accountId++) {
      runner.readValues(SimulatedSql.INSERT_ACCOUNT, accountId);
    }

    clients.forEach(SimulatedClient::startTransaction);
    new FaultInjector(simulation, cluster).runRound();
    simulation.runFor(Duration.ofSeconds(4));
    clients.forEach(SimulatedClient::requestStop);
    simulation.runUntil(
        () -> clients.stream().allMatch(SimulatedClient::isStopped), Duration.ofMinutes(1));
    simulation.runFor(Duration.ofSeconds(1)); // Outlasts the delayed requests.

    simulation.runUntil(
        () -> gateways.values().stream().allMatch(gateway -> gateway.isCurrent(cluster)),
        Duration.ofMinutes(1));
    history.checkAnswers(runner, simulation.hasDiskBeenFull());
    if (!cluster.hasDiskFault()) {
      checkFencesAreDeleted(cluster, gateways);
    }
    return simulation.getTaskCount();
  }

  private static void checkFencesAreDeleted(
      TransactionCluster cluster, Map<Integer, SimulatedGateway> gateways) {
    for (SimulatedGateway gateway : gateways.values()) {
      SessionServices services = gateway.getServices();
      var page = cluster.awaitResult(services.catalogWriter().listFences(services.environment()));
      assertThat(page.fences()).as("undeleted fences").isEmpty();
    }
  }

  static TransactionCluster createCluster(long seed, int nodeCount) {
    return new TransactionCluster(
        seed,
        nodeCount,
        ReplicationOptions.DEFAULTS.scrubInterval(),
        CatalogTable.SCHEMA,
        () -> new CatalogProcedures(new KeyedProcedures()));
  }

  /** Returns, by node, the gateway that began to serve last. Its process may have ended since. */
  static Map<Integer, SimulatedGateway> startGateways(TransactionCluster cluster, int nodeCount) {
    SimulatedGateway first = new SimulatedGateway(cluster.getProcess(0));
    first.createTables(cluster);
    TransactionCluster.Process firstProcess = cluster.getProcess(0);
    Map<Integer, SimulatedGateway> gateways = new TreeMap<>();
    cluster.setStartListener(
        process -> {
          SimulatedGateway gateway =
              process.equals(firstProcess) ? first : new SimulatedGateway(process);
          gateway.startServing(() -> gateways.put(process.environment().nodeId(), gateway));
        });
    cluster.getSimulation().runUntil(() -> gateways.size() == nodeCount, Duration.ofMinutes(1));
    return gateways;
  }

  /** Repeats a refused statement, since a read of a damaged file starts a repair. */
  static List<Long> runStatement(
      TransactionCluster cluster, SimulatedClient client, List<Request> requests) {
    SimulatedConnection.Answer answer = cluster.awaitResult(client.sendSeparately(requests));
    if (!answer.isSuccess() && cluster.hasDiskFault()) {
      cluster.waitUntilRecovered();
      answer = cluster.awaitResult(client.sendSeparately(requests));
    }
    assertThat(answer.sqlState()).as("error in a recovered cluster").isEmpty();
    return answer.values();
  }
}

package io.lepanto.integration.security;

import static io.lepanto.integration.Jdbc.executeSql;
import static io.lepanto.integration.Jdbc.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.NodeFiles;
import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.RetryPolicy;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.workload.DrawNight;
import io.lepanto.workload.Fault;
import io.lepanto.workload.Phase;
import io.lepanto.workload.RunPlan;
import io.lepanto.workload.RunResult;
import io.lepanto.workload.check.CheckResult;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.load.LoadOptions;
import io.lepanto.workload.sales.SalesOptions;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.ServerDatabase;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows the procedures of docs/operations.md on five machines with TLS. Each runs during the
 * sales of a draw night, in which no purchase may fail and every check must pass.
 */
@Timeout(600)
final class RunbookTest {
  private static final int NODE_COUNT = 5;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @FunctionalInterface
  private interface Procedure {
    void followSteps() throws IOException, InterruptedException, SQLException;
  }

  private Machines machines;

  @BeforeEach
  void installCluster(@TempDir Path directory) throws IOException {
    machines = new Machines(directory, NODE_COUNT);
    machines.startCluster();
  }

  @AfterEach
  void removeCluster() {
    machines.close();
  }

  @Test
  void replacesDisk() throws Exception {
    runDuringSales(
        () -> {
          machines.killNode(2);
          machines.removeDisk(2);
          machines.startNode(2);
          machines.awaitInSync();
          // The checks then read fragment 2 from the new disk alone.
          machines.killNode(3);
        });
  }

  @Test
  void replacesMachineWhileTheOldOneStillRuns() throws Exception {
    runDuringSales(
        () -> {
          machines.runClusterCommand(
              "replace-host", "--node", "2", "--host", Machines.formatHost(NODE_COUNT));
          machines.provideMachine(2, NODE_COUNT);
          machines.copyConfigurations();
          machines.startNode(2);
          machines.awaitInSync();
          assertThat(machines.getAccess().getClientAddress(2))
              .startsWith(Machines.formatHost(NODE_COUNT));
          machines.killNode(3);
        });
  }

  @Test
  void restartsEveryNodeInTurn() throws Exception {
    runDuringSales(
        () -> {
          for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            restartNode(nodeId);
          }
        });
  }

  @Test
  void upgradesAndRollsBackEveryNodeInTurn(@TempDir Path nextBuild) throws Exception {
    NextBuild.compileClasses(nextBuild);
    // The load, the settlement and the report run on both builds.
    restartNode(0, nextBuild);
    runDuringSales(
        () -> {
          for (int nodeId = 1; nodeId < NODE_COUNT; nodeId++) {
            assertThat(machines.getAccess().finalizeUpgrade())
                .isLessThan(NextBuild.CLUSTER_VERSION);
            restartNode(nodeId, nextBuild);
            createTable(nodeId, "upgraded_" + nodeId);
          }
          rebuildNode(2, nextBuild);
          assertThat(readLogVersions(2)).containsOnly(DiskFormat.LOG_SEGMENT.getActiveVersion());
          for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            restartNode(nodeId);
            createTable(nodeId, "rolled_back_" + nodeId);
          }
        });
  }

  @Test
  void writesNewFormatsAndRefusesTheOldBuildOnceFinalized(@TempDir Path nextBuild)
      throws Exception {
    NextBuild.compileClasses(nextBuild);
    runDuringSales(
        () -> {
          for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            restartNode(nodeId, nextBuild);
          }
          machines.runClusterCommand("finalize");
          createTable(0, "finalized");
          machines.stopNode(2);
          machines.startNode(2);
          assertThat(machines.awaitExit(2)).isOne();
          assertThat(machines.readLog(2))
              .contains("has cluster version " + NextBuild.CLUSTER_VERSION);
          rebuildNode(2, nextBuild);
          assertThat(machines.getAccess().probeNode(2).status().orElseThrow().clusterVersion())
              .isEqualTo(NextBuild.CLUSTER_VERSION);
          assertThat(readLogVersions(2)).contains(NextBuild.FORMAT_VERSION);
        });
  }

  @Test
  void recoversFromTwoAdjacentNodesDown() throws Exception {
    runDuringSales(
        () -> {
          ClusterEndpoints endpoints = machines.getAccess().getEndpoints();
          try (Connection administrator = endpoints.openConnection(4, TIMEOUT, TIMEOUT)) {
            executeSql(
                administrator, "CREATE USER operator PASSWORD 'operator' IN ROLE pg_read_all_data");
          }
          machines.killNode(1);
          machines.killNode(2);
          ClusterEndpoints login =
              endpoints.withProperty("user", "operator").withProperty("password", "operator");
          try (Connection operator = login.openConnection(0, TIMEOUT, TIMEOUT)) {
            assertThat(queryValue(operator, "SELECT current_user")).isEqualTo("operator");
          }
          machines.startNode(1);
          machines.startNode(2);
          machines.awaitInSync();
        });
  }

  private void restartNode(int nodeId, Path... classDirectories)
      throws IOException, InterruptedException {
    machines.stopNode(nodeId);
    machines.startNode(nodeId, classDirectories);
    machines.awaitInSync();
  }

  /** Starts a node on an empty disk, so that {@code build} writes all of its log segments. */
  private void rebuildNode(int nodeId, Path build) throws IOException, InterruptedException {
    machines.stopNode(nodeId);
    machines.removeDisk(nodeId);
    restartNode(nodeId, build);
  }

  private void createTable(int nodeId, String name) throws IOException, SQLException {
    try (Connection connection =
        machines.getAccess().getEndpoints().openConnection(nodeId, TIMEOUT, TIMEOUT)) {
      executeSql(
          connection, "CREATE TABLE %s AS SELECT generate_series(1, 100) AS n".formatted(name));
      assertThat(queryValue(connection, "SELECT sum(n) FROM " + name)).isEqualTo("5050");
    }
  }

  private List<Integer> readLogVersions(int nodeId) throws IOException {
    List<Integer> versions = new ArrayList<>();
    for (Path file : NodeFiles.listFiles(machines.getMachineDirectory(nodeId), ".log")) {
      try (InputStream input = Files.newInputStream(file)) {
        byte[] header = input.readNBytes(2 * Integer.BYTES);
        if (new String(header, StandardCharsets.US_ASCII).startsWith("LEPL")) {
          versions.add(ByteBuffer.wrap(header).getInt(Integer.BYTES));
        }
      } catch (NoSuchFileException _) {
        // The node has deleted the segment since the listing.
      }
    }
    return versions;
  }

  private void runDuringSales(Procedure procedure) throws Exception {
    Fault fault =
        new Fault() {
          @Override
          public String getDescription() {
            return "a runbook procedure";
          }

          @Override
          public void injectFault() {}

          @Override
          public void repairFault() throws IOException, InterruptedException {
            try {
              procedure.followSteps();
            } catch (SQLException e) {
              throw new IOException(e);
            }
          }
        };
    // Purchases for a fragment without a live copy wait until one returns.
    RetryPolicy retries =
        new RetryPolicy(
            true, RetryPolicy.DEFAULT.hedgeDelay(), RetryPolicy.DEFAULT.attemptTimeout(), TIMEOUT);
    RunPlan plan =
        new RunPlan(
            Phase.DEFAULT,
            new Part(0, 1),
            LoadOptions.DEFAULT,
            new SalesOptions(
                50, 32, SalesOptions.FULL_RECEIPT_BYTES, Duration.ofSeconds(1), retries),
            Duration.ZERO,
            0,
            0,
            null);
    RunResult result =
        new DrawNight(
                new ServerDatabase(Dialect.LEPANTO, machines.getAccess().getEndpoints(), TIMEOUT),
                new Dataset(
                    new DatasetParameters(20_000, 1, DatasetParameters.DEFAULT_HOT_SHARE, 0)),
                plan,
                fault)
            .runPhases()
            .orElseThrow();
    assertThat(result.checks()).allMatch(CheckResult::isPassed);
    assertThat(result.ledgers()).allSatisfy(ledger -> assertThat(ledger.errors()).isEmpty());
    assertThat(result.isSuccessful()).isTrue();
  }
}

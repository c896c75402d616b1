package io.lepanto.workload;

import io.lepanto.workload.check.CheckResult;
import io.lepanto.workload.check.Verifier;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Timestamps;
import io.lepanto.workload.load.Loader;
import io.lepanto.workload.load.Progress;
import io.lepanto.workload.oracle.GeneratorOracle;
import io.lepanto.workload.sales.Ledger;
import io.lepanto.workload.sales.Sales;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.ServerDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/** Runs the phases of one process's {@link RunPlan}, with progress on standard error. */
public final class DrawNight {
  private static final String NIGHT_FILE = "report.json";

  /** How long purchases are measured after a bulk load, while its segments are compacted. */
  private static final Duration COMPACTION_PERIOD = Duration.ofSeconds(5);

  private final Database database;
  private final Dataset dataset;
  private final RunPlan plan;
  private final RunEvents events;
  private final @Nullable Fault fault;
  private final Map<String, Object> settings = new LinkedHashMap<>();
  private @Nullable NightRecord night;
  private @Nullable Ledger ledger;

  public DrawNight(Database database, Dataset dataset, RunPlan plan, @Nullable Fault fault) {
    DatasetParameters.checkRange(
        "gateway-node", plan.gatewayNode(), 0, database.getNodeCount() - 1);
    this.database = database;
    this.dataset = dataset;
    this.plan = plan;
    events = new RunEvents(database);
    this.fault = fault;
    DatasetParameters parameters = dataset.getParameters();
    settings.put("dialect", database.getDialect().name().toLowerCase(Locale.ROOT));
    settings.put("nodes", database.getNodeCount());
    settings.put("tickets", parameters.ticketCount());
    settings.put("seed", parameters.seed());
    settings.put("hot_share", parameters.hotShare());
    settings.put("history_receipt_bytes", parameters.historyReceiptBytes());
    settings.put("receipt_bytes", plan.sales().receiptBytes());
    settings.put("key_affinity", plan.sales().hasKeyAffinity());
    settings.put("terminals", plan.sales().terminalCount());
  }

  /** Runs {@link Phase#EXPECT}, the one phase that needs no database. */
  public static void summarizeHistory(Dataset dataset, RunPlan plan) throws IOException {
    Path directory = Files.createDirectories(Objects.requireNonNull(plan.runDirectory()));
    printStep(
        "Summarizing part %d of %d for %s"
            .formatted(
                plan.part().index(), plan.part().count(), dataset.getParameters().formatOptions()));
    Path file = GeneratorOracle.writeSummary(dataset, plan.part(), directory);
    printStep("Wrote %s, %d bytes".formatted(file, Files.size(file)));
  }

  /** Returns the result if the plan includes {@link Phase#VERIFY}. */
  public Optional<RunResult> runPhases() throws SQLException, IOException, InterruptedException {
    if (plan.runDirectory() != null) {
      Files.createDirectories(plan.runDirectory());
    }
    GeneratorOracle oracle = openOracle(); // A bad summary file must not waste a run.
    setUpTables();
    if (hasPhase(Phase.SELL) && plan.sales().rate() > 0) {
      sellTickets();
    } else if (hasPhase(Phase.REPORT)) {
      if (plan.sales().rate() > 0) {
        runNightDuringSales();
      } else {
        runNight(Timestamps.getCurrentMicros());
      }
    }
    if (plan.runDirectory() != null) {
      if (night != null) {
        Json.writeFile(resolveRunFile(NIGHT_FILE), night);
      }
      if (ledger != null) {
        ledger.writeFile(getLedgerFile(plan.part().index()));
      }
    }
    return hasPhase(Phase.VERIFY) ? Optional.of(verifyRun(oracle)) : Optional.empty();
  }

  private GeneratorOracle openOracle() throws IOException {
    return hasPhase(Phase.VERIFY) && plan.runDirectory() != null
        ? GeneratorOracle.openOracle(dataset, plan.runDirectory())
        : GeneratorOracle.createOracle(dataset);
  }

  private void setUpTables() throws SQLException, InterruptedException {
    Loader loader = new Loader(database, dataset, plan.load());
    if (hasPhase(Phase.CREATE)) {
      printStep("Creating the tables for " + dataset.getParameters().formatOptions());
      loader.createTables();
      if (plan.hasSeveralProcesses()) {
        events.createTable();
      }
    } else {
      loader.checkLoadedParameters();
    }
    if (hasPhase(Phase.LOAD)) {
      long startMicros = Timestamps.getCurrentMicros();
      try (ProgressBar bar = Progress.startBar("Loading", loader.estimateTickets(plan.part()))) {
        loader.loadHistory(plan.part(), bar::stepBy);
        bar.maxHint(bar.getCurrent()); // The total was an estimate.
      }
      settings.put(
          "load_seconds", RunResult.computeSeconds(startMicros, Timestamps.getCurrentMicros()));
    }
    if (hasPhase(Phase.PREPARE)) {
      printStep("Settling draw 39");
      loader.prepareTables();
      if (database instanceof ServerDatabase servers) {
        servers.prepareRoles();
      }
    }
  }

  private void sellTickets() throws SQLException, IOException, InterruptedException {
    if (!(database instanceof ServerDatabase servers)) {
      throw new IllegalArgumentException("rate must be 0 for " + database.getDialect());
    }
    printStep("Connecting the terminals");
    try (Sales sales = Sales.startSales(servers, dataset, plan.sales(), plan.part())) {
      long endMicros =
          Timestamps.getCurrentMicros() + TimeUnit.MICROSECONDS.convert(plan.salesDuration());
      printStep("Selling at %d purchases/s".formatted(plan.sales().rate() / plan.part().count()));
      if (plan.hasSeveralProcesses()) {
        events.recordSalesStart(plan.part());
      }
      if (hasPhase(Phase.REPORT)) {
        runNightDuringSales();
      } else {
        events.awaitNightEnd();
      }
      TimeUnit.MICROSECONDS.sleep(endMicros - Timestamps.getCurrentMicros());
      ledger = sales.stopSales();
    }
  }

  /** Returns once the sales may end. */
  private void runNightDuringSales() throws SQLException, IOException, InterruptedException {
    try {
      if (plan.hasSeveralProcesses()) {
        events.awaitSalesStart(plan.part().count());
      }
      long fullRateMicros = Timestamps.getCurrentMicros() + plan.sales().getRampMicros();
      Thread.sleep(plan.sales().warmUp());
      long endMicros =
          RunResult.computeRateEndMicros(runNight(fullRateMicros), plan.sales().rate());
      TimeUnit.MICROSECONDS.sleep(endMicros - Timestamps.getCurrentMicros());
    } finally {
      if (plan.hasSeveralProcesses()) {
        events.recordNightEnd();
      }
    }
  }

  private NightRecord runNight(long fullRateMicros)
      throws SQLException, IOException, InterruptedException {
    printStep("Sealing and settling draw 40, then running the report");
    NightRecord finished =
        new NightRunner(database, dataset.getDraws(), plan.gatewayNode(), fault)
            .runNight(fullRateMicros, plan.reportRepeatCount());
    night =
        finished.withLaterSteps(
            fault == null ? null : repairFault(fault),
            plan.load().bulkTicketCount() == 0 ? null : runBulkLoad(finished));
    return night;
  }

  private static NightRecord.Rejoin repairFault(Fault fault)
      throws IOException, InterruptedException {
    printStep("Waiting for the cluster to recover from: " + fault.getDescription());
    long startMicros = Timestamps.getCurrentMicros();
    fault.repairFault();
    return new NightRecord.Rejoin(
        fault.getDescription(), startMicros, Timestamps.getCurrentMicros());
  }

  private NightRecord.BulkLoad runBulkLoad(NightRecord finished)
      throws SQLException, InterruptedException {
    long rateEndMicros = RunResult.computeRateEndMicros(finished, plan.sales().rate());
    TimeUnit.MICROSECONDS.sleep(rateEndMicros - Timestamps.getCurrentMicros());
    printStep("Loading a scratch table");
    long startMicros = Timestamps.getCurrentMicros();
    long ticketCount = new Loader(database, dataset, plan.load()).loadScratchTable();
    long loadedMicros = Timestamps.getCurrentMicros();
    Thread.sleep(COMPACTION_PERIOD);
    return new NightRecord.BulkLoad(
        ticketCount, startMicros, loadedMicros, Timestamps.getCurrentMicros());
  }

  private RunResult verifyRun(GeneratorOracle oracle)
      throws SQLException, IOException, InterruptedException {
    printStep("Checking the answers and reading back every purchase");
    NightRecord finished =
        night != null ? night : Json.readFile(resolveRunFile(NIGHT_FILE), NightRecord.class);
    List<Ledger> ledgers = new ArrayList<>();
    for (int index = 0; plan.sales().rate() > 0 && index < plan.part().count(); index++) {
      boolean isOwnLedger = index == plan.part().index();
      ledgers.add(isOwnLedger && ledger != null ? ledger : Ledger.readFile(getLedgerFile(index)));
    }
    List<CheckResult> checks =
        new Verifier(database, dataset, plan.sales().receiptBytes())
            .runChecks(finished.answers(), ledgers, oracle);
    return new RunResult(settings, plan.sales().rate(), finished, ledgers, checks);
  }

  private boolean hasPhase(Phase phase) {
    return plan.phases().contains(phase);
  }

  private Path getLedgerFile(int partIndex) {
    return resolveRunFile("sales-%d.ledger".formatted(partIndex));
  }

  private Path resolveRunFile(String name) {
    return Objects.requireNonNull(plan.runDirectory()).resolve(name);
  }

  private static void printStep(String description) {
    System.err.println(description);
  }
}

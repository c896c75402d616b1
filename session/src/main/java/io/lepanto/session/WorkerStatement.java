package io.lepanto.session;

import static java.util.Objects.requireNonNull;

import io.lepanto.catalog.CatalogSnapshot;
import io.lepanto.catalog.CatalogWriter;
import io.lepanto.catalog.RelationVersion;
import io.lepanto.catalog.RestoreGuard;
import io.lepanto.catalog.SequenceAllocator;
import io.lepanto.catalog.SequenceScope;
import io.lepanto.catalog.monitor.CursorStatus;
import io.lepanto.catalog.security.AccessPrecedence;
import io.lepanto.catalog.security.PlanPermits;
import io.lepanto.catalog.security.ScramVerifier;
import io.lepanto.catalog.system.CatalogProperties;
import io.lepanto.catalog.system.SystemContext;
import io.lepanto.catalog.system.SystemTables;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.QueryOrigin;
import io.lepanto.dataflow.QueryRequest;
import io.lepanto.dataflow.QueryRequest.TargetFragment;
import io.lepanto.dataflow.scheduler.QueryResult;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.expression.ExpressionEvaluator;
import io.lepanto.operator.function.SessionFunctions;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.operator.write.RowValidator;
import io.lepanto.session.backup.BackupService;
import io.lepanto.session.copy.CopyFormat;
import io.lepanto.session.copy.CopyOptions;
import io.lepanto.session.copy.CopyReader;
import io.lepanto.session.copy.CopySource;
import io.lepanto.session.response.ParallelRowFormatter;
import io.lepanto.session.response.Response;
import io.lepanto.session.response.RowChunkBuilder;
import io.lepanto.session.setting.Setting;
import io.lepanto.session.setting.Settings;
import io.lepanto.sql.analyzer.AccessAnalyzer;
import io.lepanto.sql.analyzer.Analyzer;
import io.lepanto.sql.analyzer.result.AnalyzedCopy;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.ast.AccessStatement;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.explain.PlanPrinter;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.security.Principal;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.protocol.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One statement that runs on a worker thread in blocking style. Each entry method emits the
 * statement's responses and returns its command tag.
 */
final class WorkerStatement implements OnlineAlteration.Runner {
  /** The names under which functions find these values among the settings. */
  private static final String EXPORTED_SNAPSHOT_KEY = "lepanto.exported_snapshot";

  private static final String PROCESS_ID_KEY = "lepanto.backend_pid";

  /** The threads that parse or format one COPY. More would wait for its single connection. */
  private static final int COPY_THREAD_COUNT =
      Math.min(8, Runtime.getRuntime().availableProcessors());

  /**
   * The session's state at the start of the statement. The worker uses {@code state} only through
   * the event loop.
   */
  record Inputs(
      SessionState state,
      SessionServices services,
      SessionTransaction session,
      SessionAudit audit,
      SessionSequences sequences,
      Transaction transaction,
      Settings settings,
      StatementContext context,
      Portal portal,
      int processId,
      boolean isInBlock,
      List<CursorStatus> cursors) {}

  private final Inputs inputs;
  private final SessionServices services;
  private final StatementCompiler compiler;
  private final Transaction transaction;
  private final Consumer<Response> sink;

  /** Set by a COPY that has the option FRAGMENT. */
  private @Nullable TargetFragment targetFragment;

  private @Nullable SystemContext systemContext;

  WorkerStatement(Inputs inputs, Consumer<Response> sink) {
    this.inputs = inputs;
    this.sink = sink;
    services = inputs.services();
    compiler = services.compiler();
    transaction = inputs.transaction();
  }

  /** Must be called on the event loop. */
  static Inputs captureInputs(SessionState state, Portal portal) {
    SessionTransaction session = state.getTransaction();
    return new Inputs(
        state,
        state.services,
        session,
        state.audit,
        state.sequences,
        session.openTransaction(),
        session.describeSettings(),
        state.createContext(portal),
        portal,
        state.cancelKey.processId(),
        session.getState() != SessionTransaction.State.IMPLICIT,
        state.portals.listCursors());
  }

  String runQuery(CompiledQuery query) {
    RowChunkBuilder rows = inputs.portal().createRowBuilder(inputs.settings(), sink);
    if (!query.actions().isEmpty()) {
      long rowCount = createActions().runWrite(query, rows::addRows);
      rows.finishRows();
      return query.formatTag(rowCount);
    }
    AtomicBoolean hasRows = new AtomicBoolean();
    Consumer<RowBatch> results =
        batch -> {
          hasRows.set(true);
          rows.addRows(batch);
        };
    QueryResult result;
    try {
      result = runDataflow(query, Map.of(), false, query.shape().returnsRows(), results);
    } catch (DatabaseException error) {
      if (error.getSqlState() != SqlState.STALE_PLAN
          || query.isWrite()
          || !inputs.isInBlock()
          || hasRows.get()) {
        throw error;
      }
      // DDL came between the plan and the snapshot, and the session cannot repeat a block.
      inputs.session().markSnapshotSchemaUnknown();
      CompiledQuery current =
          Futures.awaitResult(
              compiler.compileQuery(inputs.portal().prepared().statement(), inputs.session()));
      if (!current.shape().hasSameTypes(query.shape())) {
        throw error;
      }
      logDataAccess(current.permits(), false);
      result = runDataflow(current, Map.of(), false, true, results);
    }
    rows.finishRows();
    return query.formatTag(result.writtenRowCount());
  }

  /** Audits a plan that was not known at the start of the statement. */
  private void logDataAccess(PlanPermits permits, boolean isWrite) {
    Portal portal = inputs.portal();
    Futures.awaitResult(
        Session.DONE.thenComposeAsync(
            _ ->
                portal.output().isRunning()
                    ? inputs.audit().logDataAccess(portal, permits, isWrite)
                    : CompletableFuture.failedFuture(Worker.createCancellation()),
            services.environment().eventLoop()));
  }

  String explainQuery(Statement.Explain explain, CompiledQuery query) {
    Function<PlanNode, List<String>> annotator = _ -> List.of();
    List<String> summary = new ArrayList<>();
    if (query.keyed() != null) {
      query.keyed().getIndexNames().forEach(name -> summary.add("Finds rows by index " + name));
      summary.add(
          query.keyed().readsAllFragments()
              ? "May run as procedures on all fragments, without a dataflow"
              : "Runs as a procedure on known keys, without a dataflow");
    }
    query
        .actions()
        .forEach(
            action ->
                summary.add(
                    "Then enforces foreign key %s on %s"
                        .formatted(action.key().name(), action.child().name())));
    if (explain.isAnalyze()) {
      long startNanos = services.environment().clock().getNanos();
      boolean returnsRows = !query.isWrite() || !(query.plan().root() instanceof PlanNode.Write);
      annotator = runDataflow(query, Map.of(), true, returnsRows, _ -> {}).profile()::describeNode;
      double millis = (services.environment().clock().getNanos() - startNanos) / 1e6;
      summary.add(String.format(Locale.ROOT, "Execution Time: %.3f ms", millis));
    } else {
      readCatalog().checkVersions(query.relations());
    }
    RowChunkBuilder rows = inputs.portal().createRowBuilder(inputs.settings(), sink);
    PlanPrinter.formatPlan(query.plan(), explain.isVerbose(), annotator)
        .forEach(line -> rows.addTextRow(List.of(line)));
    summary.forEach(line -> rows.addTextRow(List.of(line)));
    rows.finishRows();
    return "EXPLAIN";
  }

  String copyFromClient(Statement.Copy copy, CopyInput input) {
    return "COPY "
        + copyRows(copy, readCatalog(), format -> input.createSource(describeCopy(copy, format)));
  }

  String runCall(Statement.Call call) {
    readPrincipal().checkSuperuser("call " + call.name());
    RowChunkBuilder rows = inputs.portal().createRowBuilder(inputs.settings(), sink);
    services.backup().runProcedure(call, new ProcedureCaller()).forEach(rows::addTextRow);
    rows.finishRows();
    return "CALL";
  }

  private long copyRows(
      Statement.Copy copy,
      CatalogSnapshot catalog,
      Function<CopyFormat, CopySource> sourceFactory) {
    AnalyzedCopy analyzed = analyzeCopy(copy, catalog);
    CopyFormat format = createFormat(copy, analyzed);
    format
        .options()
        .findFragment(inputs.context().fragmentCount())
        .ifPresent(id -> targetFragment = new TargetFragment(id, !inputs.isInBlock()));
    RowSource reader =
        new CopyReader(
            requireNonNull(copy.table()).name(),
            format,
            sourceFactory.apply(format),
            COPY_THREAD_COUNT);
    AnalyzedStatement insert = analyzed.statement();
    return runWrite(insert, insert.relations(), Map.of(AnalyzedCopy.INPUT_NAME, reader));
  }

  String copyToClient(Statement.Copy copy) {
    AnalyzedCopy analyzed =
        compiler.analyzeStatement(
            Futures.awaitResult(services.catalogCache().refreshCatalog()),
            inputs.session(),
            copy.query() == null || copy.query() instanceof Query,
            catalog -> analyzeCopy(copy, catalog));
    CopyFormat format = createFormat(copy, analyzed);
    CompiledQuery query =
        compiler.optimizeStatement(analyzed.statement(), analyzed.statement().relations());
    sink.accept(describeCopy(copy, format));
    ParallelRowFormatter rows =
        new ParallelRowFormatter(
            format::createEncoder,
            chunk -> sink.accept(new Response.CopyRows(chunk)),
            COPY_THREAD_COUNT);
    runDataflow(query, Map.of(), false, true, rows::addRows);
    long rowCount = rows.finishRows();
    sink.accept(Response.Signal.COPY_DONE);
    return "COPY " + rowCount;
  }

  private AnalyzedCopy analyzeCopy(Statement.Copy copy, CatalogSnapshot catalog) {
    AnalyzedCopy analyzed = compiler.getAnalyzer().analyzeCopy(copy, catalog);
    catalog.getPolicy().checkRequirements(getRoleId(), analyzed.statement().requirements());
    logDataAccess(
        new PlanPermits(analyzed.statement().requirements()),
        analyzed.statement().command() != AnalyzedStatement.Command.SELECT);
    return analyzed;
  }

  String lockTables(Statement.LockTables lock) {
    CatalogSnapshot catalog = readDescribedCatalog();
    AnalyzedDefinition definition = createAccessAnalyzer(catalog).analyzeLock(lock);
    if (!lock.waits()) {
      transaction.setLockTimeout(1);
    }
    if (inputs.settings().isOn(Setting.TRANSACTION_READ_ONLY)) {
      // The snapshot preserves the tables. A lock would make sales queue behind waiting DDL.
      Futures.awaitResult(transaction.getSnapshot());
    } else if (!lock.excludesWriters()) {
      services
          .catalogWriter()
          .lockRelations(transaction, RelationVersion.listVersions(definition.dependencies()));
    }
    return applyDefinition(definition, catalog);
  }

  String runAccessChange(AccessStatement parsed) {
    AccessStatement statement =
        parsed instanceof AccessStatement.ChangeRoleSetting change
            ? Settings.normalizeChange(change)
            : parsed;
    CatalogSnapshot catalog = readCatalog();
    AnalyzedDefinition change =
        createAccessAnalyzer(catalog).analyzeStatement(statement, ScramVerifier::encodePassword);
    transaction.takePrecedence(
        AccessPrecedence.getLevel(statement, catalog.getPolicy().resolvePrincipal(getRoleId())));
    return applyDefinition(change, catalog);
  }

  /**
   * Runs DDL, if possible as an {@link OnlineAlteration}.
   *
   * @param isOnlyStatement false if the transaction is known to have another statement
   * @param isFirstWrite whether no write, row lock or savepoint precedes the statement
   */
  String runDefinition(
      DefinitionStatement statement, boolean isOnlyStatement, boolean isFirstWrite) {
    if (!isOnlyStatement
        && statement instanceof DefinitionStatement.IndexBuild build
        && build.isConcurrent()) {
      throw new DatabaseException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "an index cannot be built CONCURRENTLY inside a transaction block");
    }
    if (isFirstWrite) {
      services.catalogCache().awaitRecovery();
    }
    CatalogWriter writer = services.catalogWriter();
    CatalogSnapshot catalog = readCatalog();
    AnalyzedDefinition definition =
        compiler
            .getAnalyzer()
            .analyzeDefinition(statement, catalog, writer::allocateId, this::evaluateDefault);
    RestoreGuard.checkDefinition(definition, catalog.getPolicy().resolvePrincipal(getRoleId()));
    AnalyzedDefinition authorized =
        createAccessAnalyzer(catalog).authorizeDefinition(statement, definition);
    OnlineAlteration online = new OnlineAlteration(services, authorized, this);
    // A snapshot could not lock a table that is staged after it. A block fills indexes by dataflow.
    boolean isOnlineInBlock =
        isFirstWrite
            && authorized.load() == null
            && (!transaction.hasSnapshot() || online.listStagingChanges().isEmpty());
    return !authorized.stagedTables().isEmpty() && (isOnlyStatement || isOnlineInBlock)
        ? online.alterTables(catalog, transaction, inputs.session()::setRollbackTask)
        : applyDefinition(authorized, catalog);
  }

  private Expression evaluateDefault(Expression value) {
    PlanNode row =
        new PlanNode.Values(
            List.of(new Column(0, "default", value.type())), List.of(List.of(value)));
    StatementContext context = createContext(new Plan(List.of(), List.of(), row));
    return new Expression.Constant(
        value.type(), ExpressionEvaluator.evaluateConstant(value, context));
  }

  @Override
  public int getLockTimeoutMillis() {
    return inputs.settings().getLockTimeoutMillis();
  }

  @Override
  public void runValidation(Transaction reader, AnalyzedDefinition.Validation validation) {
    List<@Nullable Object> row =
        queryRow(reader, compiler.optimizeStatement(validation.violations(), List.of()).plan());
    if (!row.isEmpty()) {
      throw validation.foreignKey() == null
          ? new DatabaseException(requireNonNull(validation.error()))
          : RowValidator.createMissingParentError(validation.foreignKey(), row, inputs.context());
    }
  }

  @Override
  public List<@Nullable Object> queryRow(Transaction reader, Plan plan) {
    QueryRequest request =
        new QueryRequest(
            plan,
            createContext(plan),
            List.of(),
            inputs.settings().createQueryOptions(false),
            true,
            null,
            null,
            null);
    List<@Nullable Object> row = new ArrayList<>();
    services
        .coordinator()
        .executeQuery(
            request, describeOrigin(), reader, Map.of(), batch -> row.addAll(batch.getRow(0)));
    return row;
  }

  private QueryOrigin describeOrigin() {
    return new QueryOrigin(inputs.processId(), inputs.portal().prepared().statement().getText());
  }

  private AccessAnalyzer createAccessAnalyzer(CatalogSnapshot catalog) {
    return new AccessAnalyzer(
        catalog, catalog.getPolicy(), getRoleId(), services.catalogWriter()::allocateId);
  }

  @Override
  public String applyDefinition(AnalyzedDefinition definition, CatalogSnapshot catalog) {
    CatalogWriter writer = services.catalogWriter();
    for (String notice : definition.notices()) {
      ErrorReport report = new ErrorReport(SqlState.SUCCESSFUL_COMPLETION, notice, Map.of());
      sink.accept(new Response.Diagnostic(Response.Severity.NOTICE, report));
    }
    if (definition.changes().isEmpty() && definition.securityChanges().isEmpty()) {
      return definition.commandTag();
    }
    writer.beginDefinition(transaction, definition);
    CatalogWriter.checkDefinition(definition, catalog, readCatalog());
    inputs.session().addCatalogChanges(definition);
    applyChanges(inputs.sequences().continueAlteredSequences(definition));
    AnalyzedStatement load = definition.load();
    // The load needs no version check: its relations are locked, and some already replaced.
    long rowCount = load == null ? 0 : runWrite(load, List.of(), Map.of());
    definition.validations().forEach(validation -> runValidation(transaction, validation));
    writer.finishDefinition(transaction, definition);
    String tag = definition.commandTag();
    return tag.equals("SELECT") ? tag + " " + rowCount : tag;
  }

  /** Checks the names only, because compaction and statistics need no command. */
  String runMaintenance(Statement.Maintenance maintenance) {
    CatalogSnapshot catalog = readCatalog();
    for (RelationName name : maintenance.tables()) {
      String schema = Objects.requireNonNullElse(name.schema(), Catalog.USER_SCHEMA);
      if (catalog.findRelation(schema, name.name()) == null
          && catalog.findRelation(
                  Objects.requireNonNullElse(name.schema(), TemporaryNames.SCHEMA_ALIAS),
                  name.name())
              == null) {
        throw new DatabaseException(
            SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name));
      }
    }
    return maintenance.isVacuum() ? "VACUUM" : "ANALYZE";
  }

  private long runWrite(
      AnalyzedStatement statement, List<Relation> relations, Map<String, RowSource> sources) {
    CompiledQuery query = compiler.optimizeStatement(statement, relations);
    return runDataflow(query, sources, false, statement.returnsRows(), _ -> {}).writtenRowCount();
  }

  private QueryResult runDataflow(
      CompiledQuery query,
      Map<String, RowSource> sources,
      boolean collectsStatistics,
      boolean returnsRows,
      Consumer<RowBatch> results) {
    List<@Nullable Object> parameters = inputs.context().parameters();
    return query.actions().isEmpty()
        ? runPlan(query, parameters, sources, collectsStatistics, returnsRows, results)
        : createActions()
            .runWithActions(
                query,
                results,
                outputs -> runPlan(query, parameters, sources, collectsStatistics, true, outputs));
  }

  private ReferentialActions createActions() {
    return new ReferentialActions(
        inputs,
        getCachedCatalog(),
        query -> logDataAccess(query.permits(), true),
        (query, parameters, sources, results) ->
            runPlan(
                    query,
                    parameters,
                    sources,
                    false,
                    !query.isWrite() || !query.actions().isEmpty(),
                    results)
                .writtenRowCount());
  }

  private CatalogSnapshot getCachedCatalog() {
    return inputs.session().viewCatalog(Futures.awaitResult(services.catalogCache().getCatalog()));
  }

  private void applyChanges(List<AnalyzedDefinition.CatalogChange> changes) {
    if (!changes.isEmpty()) {
      applyDefinition(
          new AnalyzedDefinition("", changes, List.of(), List.of(), List.of()), readCatalog());
    }
  }

  private QueryResult runPlan(
      CompiledQuery query,
      List<@Nullable Object> parameters,
      Map<String, RowSource> sources,
      boolean collectsStatistics,
      boolean returnsRows,
      Consumer<RowBatch> results) {
    PlanFeatures features = query.features();
    SequenceScope sequences =
        features.usesSequences()
            ? inputs
                .sequences()
                .createScope(
                    query,
                    features.needsWorkerForSequences() ? readCatalog() : getCachedCatalog(),
                    getRoleId(),
                    inputs.settings().isOn(Setting.TRANSACTION_READ_ONLY))
            : null;
    services.metrics().countEvent(SessionMetrics.Event.DATAFLOW_STATEMENTS);
    if (query.isWrite()) {
      services.catalogWriter().lockRelations(transaction, query.relations());
    } else if (features.drawsValues()) {
      services
          .catalogWriter()
          .lockRelations(
              transaction,
              RelationVersion.listVersions(List.copyOf(features.getSequences().values())));
    }
    Map<String, RowSource> allSources = new HashMap<>(sources);
    Map<String, String> settings = collectSettings(query.features());
    for (String name : features.getSystemTableNames()) {
      allSources.put(name, SystemTables.createSource(name, getSystemContext()));
    }
    try (var _ =
        query.features().controlsSession()
            ? SessionFunctions.registerControl(
                settings, new StatementControl(inputs, this::readPrincipal, sink, settings))
            : null) {
      QueryRequest request =
          new QueryRequest(
              query.plan(),
              createContext(settings).withParameters(parameters),
              query.relations(),
              inputs.settings().createQueryOptions(collectsStatistics),
              returnsRows,
              targetFragment,
              null,
              sequences);
      QueryResult result =
          services
              .coordinator()
              .executeQuery(request, describeOrigin(), transaction, allSources, results);
      if (sequences != null) {
        applyChanges(
            inputs
                .sequences()
                .applyEffects(result.sequenceEffects(), sequences, query, transaction));
      }
      return result;
    }
  }

  private SystemContext getSystemContext() {
    if (systemContext == null) {
      systemContext =
          new SystemContext(
              this::readDescribedCatalog,
              inputs.settings().collectValues(),
              services.monitor(),
              inputs.session().getRole(),
              inputs.cursors());
    }
    return systemContext;
  }

  private Map<String, String> collectSettings(PlanFeatures features) {
    if (!features.readsSettings()) {
      return Map.of();
    }
    Map<String, String> settings = inputs.settings().collectValues();
    settings.put(PROCESS_ID_KEY, Integer.toString(inputs.processId()));
    features
        .getCatalogProperties()
        .forEach(
            (property, readers) ->
                CatalogProperties.addToSettings(property, readers, getSystemContext(), settings));
    if (features.exportsSnapshot()) {
      settings.put(EXPORTED_SNAPSHOT_KEY, Futures.awaitResult(transaction.exportSnapshot()));
    }
    return settings;
  }

  private StatementContext createContext(Plan plan) {
    return createContext(collectSettings(new PlanFeatures(plan, List.of())));
  }

  private StatementContext createContext(Map<String, String> settings) {
    StatementContext context = inputs.context();
    return new StatementContext(
        context.parameters(),
        context.transactionTimestamp(),
        context.statementTimestamp(),
        context.timeZone(),
        context.fragmentCount(),
        settings);
  }

  private long getRoleId() {
    return inputs.session().getRole().id();
  }

  /** Returns the session's role with its current rights. */
  private Principal readPrincipal() {
    return inputs.session().getRole().isAdministrator()
        ? Principal.ADMINISTRATOR
        : readCatalog().getPolicy().resolvePrincipal(getRoleId());
  }

  /**
   * In a READ ONLY block, the system tables describe the snapshot, so that a dump is consistent.
   */
  private CatalogSnapshot readDescribedCatalog() {
    if (!inputs.isInBlock() || !inputs.settings().isOn(Setting.TRANSACTION_READ_ONLY)) {
      return readCatalog();
    }
    Futures.awaitResult(transaction.getSnapshot());
    inputs.session().markSnapshotSchemaUnknown();
    return compiler.analyzeStatement(
        Futures.awaitResult(services.catalogCache().refreshCatalog()),
        inputs.session(),
        true,
        Function.identity());
  }

  private CatalogSnapshot readCatalog() {
    return compiler.readCatalog(inputs.session());
  }

  private CopyFormat createFormat(Statement.Copy copy, AnalyzedCopy analyzed) {
    return new CopyFormat(
        CopyOptions.parseOptions(copy, analyzed.columnNames()),
        analyzed.columnNames(),
        analyzed.columnTypes(),
        inputs.settings().getTimeZone());
  }

  private static Response.CopyStart describeCopy(Statement.Copy copy, CopyFormat format) {
    return new Response.CopyStart(
        copy.isFrom(), format.options().isBinary(), format.columnNames().size());
  }

  private final class ProcedureCaller implements BackupService.Caller {
    @Override
    public Transaction getTransaction() {
      return transaction;
    }

    @Override
    public Analyzer getAnalyzer() {
      return compiler.getAnalyzer();
    }

    @Override
    public CatalogSnapshot readSnapshotCatalog() {
      return Futures.awaitResult(services.catalogCache().readSnapshotCatalog(transaction));
    }

    @Override
    public SequenceAllocator getSequences() {
      return services.sequences();
    }

    @Override
    public long loadRows(Statement.Copy copy, CopySource source) {
      return copyRows(copy, RestoreGuard.removeGuard(readCatalog()), _ -> source);
    }
  }
}

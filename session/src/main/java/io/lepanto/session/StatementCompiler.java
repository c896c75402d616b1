package io.lepanto.session;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lepanto.catalog.CatalogCache;
import io.lepanto.catalog.CatalogSnapshot;
import io.lepanto.catalog.RelationVersion;
import io.lepanto.catalog.security.ErrorFilter;
import io.lepanto.catalog.security.PlanPermits;
import io.lepanto.catalog.security.SessionRole;
import io.lepanto.catalog.system.BuiltInObjects;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.StatementThreads;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.memory.HeapBudget;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeOids;
import io.lepanto.keyed.KeyedStatement;
import io.lepanto.operator.expression.ExpressionEvaluator;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.analyzer.Analyzer;
import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.optimizer.Optimizer;
import io.lepanto.sql.optimizer.StatisticsProvider;
import io.lepanto.sql.parser.Parser;
import io.lepanto.sql.parser.StatementSummary;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.transaction.protocol.Futures;
import java.nio.IntBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns SQL text into plans for all sessions of a node. Texts are cached with their plans, so
 * thousands of connections that prepare the same statement share one.
 */
final class StatementCompiler {
  /** A longer text is parsed on a worker, so that it does not delay the event loop. */
  private static final int MAX_INLINE_TEXT_LENGTH = 2048;

  private static final int MAX_CACHED_TEXT_LENGTH = 64 << 10;

  /** Rough sizes of a syntax tree with its plan, by which the cache is bounded. */
  private static final int ENTRY_BYTES = 4096;

  private static final int BYTES_PER_CHARACTER = 64;

  /** Views can make the plan of a short text far larger than its weight. It is then not cached. */
  private static final int MAX_PLANNING_OVERSHOOT_BYTES = 1 << 20;

  /** A join order is chosen again after this time, since the tables may have grown. */
  private static final long JOIN_PLAN_LIFETIME_NANOS = Duration.ofSeconds(5).toNanos();

  /** The buffer is never read relatively, so it compares as its array does. */
  private record CacheKey(String text, IntBuffer typeOids) {}

  private final NodeEnvironment environment;
  private final CatalogCache catalogCache;
  private final SessionMetrics metrics;
  private final HeapBudget budget;
  private final Analyzer analyzer = BuiltInObjects.ANALYZER;
  private final Optimizer optimizer;
  private final StatisticsProvider statistics;
  private final Cache<CacheKey, List<ParsedStatement>> cache;

  StatementCompiler(
      NodeEnvironment environment,
      CatalogCache catalogCache,
      StatisticsProvider statistics,
      SessionMetrics metrics,
      HeapBudget budget,
      long cacheBytes) {
    this.budget = budget;
    this.environment = environment;
    this.catalogCache = catalogCache;
    this.metrics = metrics;
    this.statistics = statistics;
    optimizer =
        new Optimizer(
            BuiltInObjects.SIGNATURES,
            expression ->
                ExpressionEvaluator.evaluateConstant(expression, StatementContext.DEFAULT),
            statistics);
    cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(cacheBytes)
            .<CacheKey, List<ParsedStatement>>weigher(
                (key, _) ->
                    ENTRY_BYTES
                        + BYTES_PER_CHARACTER * (key.text().length() + key.typeOids().limit()))
            .build();
  }

  Analyzer getAnalyzer() {
    return analyzer;
  }

  /** Returns the statements of {@code text}, or one without syntax if it has none. */
  CompletableFuture<List<ParsedStatement>> parseText(String text, int[] parameterTypeOids) {
    CacheKey key = new CacheKey(text, IntBuffer.wrap(parameterTypeOids));
    List<ParsedStatement> cached = isCacheable(text) ? cache.getIfPresent(key) : null;
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return text.length() <= MAX_INLINE_TEXT_LENGTH
        ? CompletableFuture.completedFuture(parseStatements(key))
        : Worker.startTask(environment, () -> budget.callWithAccount(() -> parseStatements(key)));
  }

  /** Returns the cached plan if the cached catalog agrees with it and permits it. Does not wait. */
  @Nullable CompiledQuery findCurrentQuery(
      ParsedStatement statement, SessionTransaction transaction) {
    CompiledQuery query = statement.getLastQuery();
    if (query == null || query.relations().isEmpty()) {
      return query;
    }
    CatalogSnapshot committed = catalogCache.findCatalog();
    if (committed != null && statement.runsQuery()) {
      committed = transaction.findQueryCatalog(committed);
    }
    if (committed == null) {
      return null;
    }
    CatalogSnapshot catalog = transaction.viewCatalog(committed);
    return isCurrent(query, catalog)
            && query.permits().isPermitted(catalog.getPolicy(), transaction.getRole())
        ? query
        : null;
  }

  /** Plans {@code statement} on a worker. */
  CompletableFuture<CompiledQuery> compileQuery(
      ParsedStatement statement, SessionTransaction transaction) {
    Supplier<CompiledQuery> task =
        () -> {
          CatalogSnapshot cached;
          try {
            cached = Futures.awaitResult(catalogCache.getCatalog());
          } catch (DatabaseException unavailability) {
            return compileWithoutCatalog(statement, transaction.getRole(), unavailability);
          }
          return analyzeStatement(
              cached,
              transaction,
              statement.runsQuery(),
              catalog -> getPermittedQuery(statement, catalog, transaction.getRole()));
        };
    return Worker.startTask(environment, () -> statement.getMemory().callWithAccount(task));
  }

  /**
   * Runs {@code analysis} on {@code committed}, or for a query on the schema of the snapshot.
   * Blocks.
   */
  <T> T analyzeStatement(
      CatalogSnapshot committed,
      SessionTransaction transaction,
      boolean isQuery,
      Function<CatalogSnapshot, T> analysis) {
    CatalogSnapshot catalog =
        isQuery ? transaction.readQueryCatalog(committed, catalogCache) : committed;
    try {
      return analysis.apply(transaction.viewCatalog(catalog));
    } catch (DatabaseException _) {
      // An error has no version check, so it must not rest on a cache that missed DDL. And a query
      // that needs DDL after its snapshot fails that check, which tells the client to retry.
      return analysis.apply(readCatalog(transaction));
    }
  }

  /** Returns the scalars of the arguments of EXECUTE. Blocks. */
  List<@Nullable Object> evaluateArguments(
      Statement.Execute execute,
      List<DataType> types,
      SessionTransaction transaction,
      StatementContext context) {
    PlanNode.Values values =
        analyzer.analyzeArguments(
            execute,
            transaction.viewCatalog(Futures.awaitResult(catalogCache.getCatalog())),
            types);
    List<Expression> row = values.rows().getFirst();
    PlanFeatures features = new PlanFeatures(new Plan(List.of(), List.of(), values), List.of());
    if (features.readsSettings()
        || features.usesSequences()
        || row.stream().anyMatch(Expressions::hasSubquery)) {
      throw DatabaseException.createUnsupported(
          "an argument of EXECUTE that uses a subquery, a sequence, a setting or the catalog");
    }
    List<@Nullable Object> scalars = new ArrayList<>();
    row.forEach(argument -> scalars.add(ExpressionEvaluator.evaluateConstant(argument, context)));
    return scalars;
  }

  /** Returns the catalog with all DDL that has been acknowledged so far. Blocks. */
  CatalogSnapshot readCatalog(SessionTransaction transaction) {
    return transaction.viewCatalog(Futures.awaitResult(catalogCache.refreshCatalog()));
  }

  /** Optimizes a statement for a dataflow that checks the versions of {@code relations}. Blocks. */
  CompiledQuery optimizeStatement(AnalyzedStatement analyzed, List<Relation> relations) {
    return createQuery(analyzed, relations, describeShape(analyzed), false);
  }

  /**
   * Returns the cached plan of a statement that the server has generated. It checks no privilege.
   */
  CompiledQuery compileText(String text, List<DataType> parameterTypes, CatalogSnapshot catalog) {
    int[] typeOids = parameterTypes.stream().mapToInt(TypeOids::getOid).toArray();
    return getOrCompile(Futures.awaitResult(parseText(text, typeOids)).getFirst(), catalog);
  }

  private CompiledQuery getPermittedQuery(
      ParsedStatement statement, CatalogSnapshot catalog, SessionRole role) {
    CompiledQuery query = getOrCompile(statement, catalog);
    query.permits().checkPermitted(catalog.getPolicy(), role);
    return query;
  }

  /** Lets an operator read the system tables while no fragment serves the catalog. */
  private CompiledQuery compileWithoutCatalog(
      ParsedStatement statement, SessionRole role, DatabaseException unavailability) {
    if (unavailability.getSqlState() != SqlState.CANNOT_CONNECT_NOW) {
      throw unavailability;
    }
    try {
      return getPermittedQuery(statement, CatalogSnapshot.EMPTY, role);
    } catch (DatabaseException _) {
      throw unavailability;
    }
  }

  private CompiledQuery getOrCompile(ParsedStatement statement, CatalogSnapshot catalog) {
    // Sessions that miss the same plan at once wait for one of them.
    synchronized (statement) {
      CompiledQuery query = statement.getLastQuery();
      if (query != null && isCurrent(query, catalog)) {
        return query;
      } else if (query != null && query.keyed() != null) {
        StatementThreads.extendShortWork();
      }
      AnalyzedStatement analyzed =
          analyzer.analyzeStatement(
              requireNonNull(statement.findDataStatement()), catalog, statement.getDeclaredTypes());
      StatementShape shape =
          statement.getSyntax() instanceof Statement.Explain
              ? StatementShape.createText(analyzed.parameterTypes(), "QUERY PLAN")
              : describeShape(analyzed);
      query = createQuery(analyzed, analyzed.relations(), shape, true);
      statement.setLastQuery(query);
      if (AllocationMeter.getStatementBytes()
          > MAX_PLANNING_OVERSHOOT_BYTES
              + 16L * BYTES_PER_CHARACTER * statement.getText().length()) {
        cache.asMap().keySet().removeIf(key -> key.text().equals(statement.getText()));
      }
      return query;
    }
  }

  private CompiledQuery createQuery(
      AnalyzedStatement analyzed,
      List<Relation> checkedRelations,
      StatementShape shape,
      boolean mayBeKeyed) {
    metrics.countEvent(SessionMetrics.Event.PLANS_COMPILED);
    Plan plan = optimizer.optimizeStatement(analyzed);
    PlanFeatures features = new PlanFeatures(plan, analyzed.relations());
    List<RelationVersion> relations = RelationVersion.listVersions(checkedRelations);
    KeyedStatement keyed =
        mayBeKeyed
                && !features.readsSettings()
                && !features.needsWorkerForSequences()
                && !relations.isEmpty()
            ? KeyedStatement.compile(plan, relations, analyzed.locksRows(), statistics)
            : null;
    return new CompiledQuery(
        analyzed.command(),
        analyzed.locksRows(),
        shape,
        plan,
        features,
        relations,
        new PlanPermits(analyzed.requirements()),
        analyzed.actions(),
        keyed,
        environment.clock().getNanos());
  }

  private boolean isCurrent(CompiledQuery query, CatalogSnapshot catalog) {
    boolean hasExpired =
        query.keyed() == null
            && query.features().hasJoin()
            && environment.clock().getNanos() - query.compiledNanos() > JOIN_PLAN_LIFETIME_NANOS;
    // A shared plan may have found its relations through another search path.
    return !hasExpired
        && catalog.searchesUserSchema()
        && catalog.containsVersions(query.relations())
        && !catalog.shadowsAny(query.relations());
  }

  private List<ParsedStatement> parseStatements(CacheKey key) {
    List<DataType> declaredTypes =
        Arrays.stream(key.typeOids().array()).mapToObj(StatementCompiler::getType).toList();
    List<StatementSummary> summaries = new ArrayList<>();
    List<Statement> syntaxTrees;
    try {
      syntaxTrees = Parser.parseStatements(key.text(), summaries);
    } catch (DatabaseException e) {
      throw ErrorFilter.hidePassword(e, key.text());
    }
    long byteCount =
        key.text().length() <= MAX_INLINE_TEXT_LENGTH
            ? BYTES_PER_CHARACTER * (long) key.text().length()
            : AllocationMeter.getStatementBytes();
    StatementMemory memory = new StatementMemory(budget, ENTRY_BYTES + byteCount);
    List<ParsedStatement> statements =
        syntaxTrees.isEmpty()
            ? List.of(
                new ParsedStatement(
                    key.text(), null, StatementSummary.EMPTY, declaredTypes, memory))
            : IntStream.range(0, syntaxTrees.size())
                .mapToObj(
                    index ->
                        new ParsedStatement(
                            key.text(),
                            syntaxTrees.get(index),
                            summaries.get(index),
                            declaredTypes,
                            memory))
                .toList();
    if (isCacheable(key.text())) {
      cache.put(key, statements);
    }
    return statements;
  }

  private static boolean isCacheable(String text) {
    return text.length() <= MAX_CACHED_TEXT_LENGTH;
  }

  private static StatementShape describeShape(AnalyzedStatement analyzed) {
    return new StatementShape(
        analyzed.parameterTypes(),
        analyzed.returnsRows(),
        analyzed.columnNames(),
        analyzed.listColumnTypes(),
        analyzed.columnOrigins());
  }

  private static DataType getType(int oid) {
    DataType type = oid == 0 ? DataType.UNKNOWN : TypeOids.findType(oid);
    if (type == null) {
      throw DatabaseException.createUnsupported(
          "the parameter type with OID " + Integer.toUnsignedString(oid));
    }
    return type;
  }
}

package io.lepanto.dataflow.executor;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.dataflow.distribution.DistributedRows;
import io.lepanto.dataflow.distribution.Distribution;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.distribution.Distribution.Hashed;
import io.lepanto.dataflow.distribution.Redistributor;
import io.lepanto.dataflow.exchange.Exchange;
import io.lepanto.dataflow.join.JoinExecutor;
import io.lepanto.dataflow.profile.NodeStatistics;
import io.lepanto.dataflow.profile.OperatorProfiler;
import io.lepanto.dataflow.scan.ScanExecutor;
import io.lepanto.dataflow.scan.ScanFilter;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.dataflow.window.WindowExecutor;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.Limit;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.aggregate.AggregationSpecification;
import io.lepanto.operator.aggregate.HashAggregation;
import io.lepanto.operator.expression.LimitBounds;
import io.lepanto.operator.sort.Sort;
import io.lepanto.operator.sort.SortColumn;
import io.lepanto.operator.write.RowValidator;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.ReferenceCheck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one task's share of a plan. Every task walks the same plan in the same order and makes the
 * same choices, so their exchanges pair up without a distributed plan.
 *
 * <p>The walk itself runs everything that communicates or blocks. What it returns for a node is a
 * lazy, purely local pipeline, which the next exchange or blocking operator drives. The only
 * exception is the last exchange, which streams to the client.
 */
public final class PlanExecutor implements AutoCloseable {
  /**
   * What a parent asks of a node.
   *
   * @param filters rows that fail these may be left out
   * @param columns if not null, the only outputs that the parent reads
   * @param keyColumns see {@link KeyColumns}
   * @param feedsClient whether only streaming operators lie between the node and the client
   */
  private record Demand(
      List<ScanFilter> filters,
      @Nullable List<Column> columns,
      List<Column> keyColumns,
      boolean feedsClient) {
    static final Demand ALL_ROWS = new Demand(List.of(), null, List.of(), false);

    List<ScanFilter> pushFilters(PlanNode node, int inputIndex) {
      return ScanFilter.pushDown(filters, node, inputIndex);
    }

    List<Column> pushKeyColumns(PlanNode node, int inputIndex) {
      return KeyColumns.pushDown(keyColumns, node, inputIndex);
    }

    Demand forInput(PlanNode node, int inputIndex) {
      return new Demand(
          pushFilters(node, inputIndex), null, pushKeyColumns(node, inputIndex), false);
    }
  }

  private final TaskState task;
  private final OperatorContext context;
  private final Redistributor redistributor;
  private final ExpressionOperators expressions;
  private final ScanExecutor scanExecutor;
  private final WriteExecutor writeExecutor;
  private final Map<Integer, DistributedRows> commonTables = new HashMap<>();

  /** What the sorts that are being walked need of the aggregates below them. */
  private final IdentityHashMap<PlanNode.Aggregate, TopGroups> topGroups = new IdentityHashMap<>();

  /** The rows that the limits that are being walked need of the recursive unions below them. */
  private final Map<Integer, Long> rowLimitsByCteId = new HashMap<>();

  public PlanExecutor(TaskState task) {
    this.task = task;
    context = task.getContext();
    redistributor = task.getRedistributor();
    expressions = new ExpressionOperators(task);
    scanExecutor = new ScanExecutor(task);
    writeExecutor = new WriteExecutor(task);
  }

  /** Runs the plan, passes its rows to the gateway's client, and returns the rows written. */
  public long runPlan() {
    Plan plan = task.getRequest().plan();
    if (task.getRequest().sequences() != null) {
      SequenceOrder.checkPlan(plan);
    }
    scanExecutor.checkRelations();
    new InitPlanExecutor(task, node -> execute(node, Demand.ALL_ROWS)).evaluateInitPlans();
    DistributedRows rows = execute(plan.root(), new Demand(List.of(), null, List.of(), true));
    if (task.getRequest().returnsRows()) {
      redistributor
          .moveToGateway(redistributor.allowStealing(rows), List.of(), true)
          .source()
          .produce(task::createResultConsumer);
    }
    return writeExecutor.finishStatement();
  }

  @Override
  public void close() {
    task.getViews().close();
  }

  private DistributedRows execute(PlanNode node, Demand demand) {
    return observeNode(node, () -> executeOperator(node, demand));
  }

  private DistributedRows executeOperator(PlanNode node, Demand demand) {
    return switch (node) {
      case PlanNode.Scan scan -> scanExecutor.scanTable(scan, demand.filters());
      case PlanNode.Values values -> expressions.evaluateValues(values);
      case PlanNode.TableFunction function -> expressions.evaluateTableFunction(function);
      case PlanNode.GatewayInput input ->
          new DistributedRows(input.columns(), task.getGatewayInput(input.name()), Fixed.GATEWAY);
      case PlanNode.CteScan scan ->
          Objects.requireNonNull(commonTables.get(scan.cteId())).renameColumns(scan.columns());
      case PlanNode.With with -> executeWith(with, demand);
      case PlanNode.Filter filter ->
          expressions.filterRows(filter.condition(), executeStreamed(filter, null, demand));
      case PlanNode.Project project ->
          expressions.projectRows(
              project,
              executeStreamed(project, Expressions.listColumns(project.expressions()), demand));
      case PlanNode.Expand expand ->
          expressions.expandRows(expand, execute(expand.input(), Demand.ALL_ROWS));
      case PlanNode.Join join -> executeJoin(join, demand);
      case PlanNode.Aggregate aggregate -> executeAggregate(aggregate, demand);
      case PlanNode.Window window ->
          new WindowExecutor(task, window)
              .evaluateWindow(executeGrouped(window.input(), window.partitionBy()));
      case PlanNode.UnionAll union -> executeUnion(union, demand);
      case PlanNode.RecursiveUnion union -> executeRecursion(union);
      case PlanNode.Sort sort -> executeSort(sort, Limit.UNLIMITED, demand);
      case PlanNode.Limit limit -> executeLimit(limit, demand);
      case PlanNode.Write write -> executeWrite(write);
      case PlanNode.SetOperation _ ->
          throw new IllegalArgumentException("the optimizer must lower set operations");
    };
  }

  private DistributedRows executeStreamed(
      PlanNode.Unary node, @Nullable List<Column> columns, Demand demand) {
    return execute(
        node.input(),
        new Demand(
            demand.pushFilters(node, 0),
            columns,
            demand.pushKeyColumns(node, 0),
            demand.feedsClient()));
  }

  /**
   * Runs {@code node} for a parent that needs its distribution only if it is on {@code keyColumns}.
   */
  private DistributedRows executeGrouped(PlanNode node, List<Column> keyColumns) {
    return redistributor.allowStealingUnlessGrouped(
        execute(node, new Demand(List.of(), null, keyColumns, false)), keyColumns);
  }

  private DistributedRows executeWrite(PlanNode.Write write) {
    if (task.getRequest().target() != null && !write.referenceChecks().isEmpty()) {
      throw DatabaseException.createUnsupported(
          "COPY with FRAGMENT into a table with a foreign key");
    }
    DistributedRows rows = writeExecutor.writeRows(write, execute(write.input(), Demand.ALL_ROWS));
    for (ReferenceCheck check : write.referenceChecks()) {
      commonTables.put(
          ReferenceCheck.INPUT_ID,
          expressions.projectRows(
              new PlanNode.Project(
                  write, check.writtenColumns(), Expressions.createReferences(check.listInputs())),
              rows));
      execute(check.violations(), Demand.ALL_ROWS)
          .source()
          .produce(
              () ->
                  new BatchSink(
                      keys -> {
                        if (keys.getRowCount() > 0) {
                          throw RowValidator.createMissingParentError(
                              check.description(), keys.getRow(0), task.getStatementContext());
                        }
                      }));
    }
    return rows;
  }

  private DistributedRows executeWith(PlanNode.With with, Demand demand) {
    DistributedRows rows = executeGrouped(with.definition(), with.definition().getOutputs());
    DistributedRows previous =
        commonTables.put(
            with.cteId(), rows.withSource(redistributor.materialize(rows, rows.source())));
    if (previous != null && previous.source() instanceof RowBuffer buffer) {
      buffer.close(); // It belongs to the previous iteration of a recursive query.
    }
    return execute(with.body(), demand);
  }

  private DistributedRows executeRecursion(PlanNode.RecursiveUnion union) {
    RecursionExecutor executor =
        new RecursionExecutor(
            task,
            union,
            workingRows -> {
              commonTables.put(union.cteId(), workingRows);
              return execute(union.step(), Demand.ALL_ROWS);
            });
    return executor.evaluateUnion(
        execute(union.initial(), Demand.ALL_ROWS),
        rowLimitsByCteId.getOrDefault(union.cteId(), Limit.UNLIMITED));
  }

  private DistributedRows executeJoin(PlanNode.Join join, Demand demand) {
    if (join.right() instanceof PlanNode.TableFunction function
        && !Expressions.listColumns(function.arguments()).isEmpty()) {
      return expressions.applyLateralFunction(
          join, function, execute(join.left(), demand.forInput(join, 0)));
    }
    List<Column> keyColumns = demand.pushKeyColumns(join, 0);
    JoinExecutor executor =
        new JoinExecutor(
            task, scanExecutor, join, execute(join.right(), demand.forInput(join, 1)), keyColumns);
    List<ScanFilter> filters = new ArrayList<>(executor.prepareBuildSide());
    filters.addAll(demand.pushFilters(join, 0));
    return executor.joinWith(
        execute(join.left(), new Demand(filters, null, keyColumns, false)),
        Objects.requireNonNullElseGet(demand.columns(), join::getOutputs));
  }

  private DistributedRows executeAggregate(PlanNode.Aggregate aggregate, Demand demand) {
    List<Column> groupColumns = aggregate.groupColumns();
    DistributedRows input =
        redistributor.allowStealingUnlessGrouped(
            execute(aggregate.input(), demand.forInput(aggregate, 0)), groupColumns);
    TopGroups neededGroups = topGroups.remove(aggregate);
    if (neededGroups != null) {
      input = new TopGroupPruner(task, neededGroups, input).pruneRows();
    }
    HashAggregation aggregation =
        new HashAggregation(
            context,
            AggregationSpecification.resolve(
                input.columns(), groupColumns, aggregate.aggregates()));
    Distribution distribution =
        Distribution.deriveForAggregate(
            aggregate, input.distribution(), redistributor::chooseLayout);
    if (input.sliced() != null) {
      // The input is hashed on group columns, so each group lies within one slice.
      return input
          .addOperator(
              source -> consumers -> aggregation.aggregateSingle(source).produce(consumers))
          .withColumns(aggregate.getOutputs(), distribution);
    }
    RowSource result;
    if (distribution.equals(input.distribution())) {
      result = aggregation.aggregateSingle(input.source());
    } else if (input.distribution() == Fixed.REPLICATED) {
      result = redistributor.gather(input, aggregation::aggregateSingle);
    } else if (!task.getOptions().handlesSkew() && distribution instanceof Hashed hashed) {
      result =
          redistributor.repartition(
              input, groupColumns, hashed.layout(), aggregation::aggregateSingle);
    } else {
      Exchange.Input states =
          new Exchange.Input(
              aggregation.getStateRepresentations(), aggregation.aggregatePartial(input.source()));
      int[] keyColumns = IntStream.range(0, groupColumns.size()).toArray();
      result =
          distribution instanceof Hashed hashed
              ? redistributor.repartition(
                  states, keyColumns, hashed.layout(), aggregation::aggregateFinal)
              : task.getExchange().gather(states, List.of(), aggregation::aggregateFinal);
    }
    return new DistributedRows(
        aggregate.getOutputs(),
        distribution == Fixed.GATEWAY ? redistributor.keepOnGateway(result) : result,
        distribution);
  }

  private DistributedRows executeUnion(PlanNode.UnionAll union, Demand demand) {
    List<DistributedRows> inputs = new ArrayList<>();
    for (int index = 0; index < union.inputs().size(); index++) {
      DistributedRows input = execute(union.inputs().get(index), demand.forInput(union, index));
      if (input.distribution() == Fixed.REPLICATED) {
        input = redistributor.moveToGateway(input, List.of(), false);
      }
      inputs.add(
          redistributor.allowStealingUnlessGrouped(
              input.renameColumns(union.columns()), demand.keyColumns()));
    }
    Distribution first = inputs.getFirst().distribution();
    boolean isUniform = inputs.stream().allMatch(input -> input.distribution().equals(first));
    return new DistributedRows(
        union.columns(),
        consumers -> inputs.forEach(input -> input.source().produce(consumers)),
        isUniform ? first : Fixed.ARBITRARY);
  }

  /** Returns, on the gateway, an ordered result whose first {@code rowLimit} rows are exact. */
  private DistributedRows executeSort(PlanNode.Sort sort, long rowLimit, Demand demand) {
    TopGroups neededGroups = TopGroups.match(sort, rowLimit);
    if (neededGroups != null) {
      topGroups.put(neededGroups.aggregate(), neededGroups);
    }
    DistributedRows input =
        redistributor.allowStealing(execute(sort.input(), demand.forInput(sort, 0)));
    List<SortColumn> ordering = SortColumn.resolve(input.columns(), sort.keys());
    RowSource source =
        input.distribution() == Fixed.REPLICATED
            ? redistributor.keepOnGateway(input.source())
            : input.source();
    RowSource sorted =
        rowLimit == Limit.UNLIMITED
            ? Sort.sortRows(context, input.getRepresentations(), ordering, source)
            : Sort.selectTopRows(context, input.getRepresentations(), ordering, rowLimit, source);
    return redistributor.moveToGateway(
        input.withSource(sorted), ordering, rowLimit, demand.feedsClient());
  }

  private DistributedRows executeLimit(PlanNode.Limit limit, Demand demand) {
    LimitBounds bounds = LimitBounds.evaluate(limit, task.getStatementContext());
    // Volatile bounds differ between the nodes, and only those of the gateway count.
    long inputRowLimit =
        PlanTrees.getExpressions(limit).stream().anyMatch(Expressions::isVolatile)
            ? Limit.UNLIMITED
            : Limit.addOffset(bounds.offset(), bounds.count());
    PlanNode source = limit.input();
    while (source instanceof PlanNode.Project project) {
      source = project.input();
    }
    if (source instanceof PlanNode.RecursiveUnion union) {
      rowLimitsByCteId.put(union.cteId(), inputRowLimit);
    }
    Demand inputDemand = new Demand(List.of(), null, List.of(), demand.feedsClient());
    DistributedRows input =
        limit.input() instanceof PlanNode.Sort sort
            ? observeNode(sort, () -> executeSort(sort, inputRowLimit, inputDemand))
            : redistributor.allowStealing(execute(limit.input(), inputDemand));
    DistributedRows gathered =
        redistributor.moveToGateway(
            input.withSource(Limit.limitRows(input.source(), 0, inputRowLimit)),
            List.of(),
            inputRowLimit,
            demand.feedsClient());
    return gathered.withSource(Limit.limitRows(gathered.source(), bounds.offset(), bounds.count()));
  }

  /** Runs {@code work} for {@code node}, which is also charged with producing the result. */
  private DistributedRows observeNode(PlanNode node, Supplier<DistributedRows> work) {
    OperatorProfiler profiler = task.getContext().getProfiler();
    NodeStatistics statistics = task.getStatistics(node);
    DistributedRows rows = profiler.callFor(statistics, work);
    return rows.addOperator(source -> profiler.observeOutput(statistics, source));
  }
}

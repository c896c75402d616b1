package io.lepanto.keyed;

import static java.util.Objects.requireNonNull;

import io.lepanto.catalog.RelationVersion;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.DataType;
import io.lepanto.keyed.AccessPath.Extent;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.transaction.LockMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates a plan into a chain of steps, if each of its scans has an {@link AccessPath} that
 * reads few rows. Joins become nested loops: the steps of an inner input continue from the rows of
 * the outer one, whose values they use as keys. Each method that adds steps returns false if the
 * plan has no such form.
 */
final class KeyedPlanner {
  /** Choosing the next input of a join takes time cubic in their number. */
  private static final int MAX_JOIN_INPUT_COUNT = 16;

  /**
   * What holds for all plans of one statement.
   *
   * @param locksRows whether the root has FOR UPDATE
   * @param isSmall whether a table is likely to have at most {@link Program#MAX_ROW_COUNT} rows
   */
  record Options(
      List<RelationVersion> relations, boolean locksRows, Predicate<TableDescriptor> isSmall) {}

  /** An IN list or array that gives the keys of a scan, whose {@code conjuncts} use one of them. */
  private record Candidates(
      Column column, List<Expression> operands, boolean isArray, List<Expression> conjuncts) {}

  private final Options options;
  private final PipelineBuilder pipeline;
  private final Set<Long> writtenTableIds = new HashSet<>();

  /** The WITH queries that have not been evaluated yet. */
  private final Map<Integer, PlanNode> definitionsByCteId = new HashMap<>();

  /** Where every current row holds a row of a WITH query. */
  private final Map<Integer, List<Column>> columnsByCteId = new HashMap<>();

  /** Identifies the outer row, within the inner input of a join. */
  private @Nullable Column outerRowId;

  private boolean locksRows;
  private boolean hasReadWholeTable;

  private KeyedPlanner(Options options, int parameterCount) {
    this.options = options;
    pipeline = new PipelineBuilder(parameterCount);
  }

  /** Returns null if the plan is not keyed. */
  static @Nullable StageSplitter planSteps(Plan plan, Options options, boolean isSubquery) {
    KeyedPlanner planner = new KeyedPlanner(options, plan.parameterTypes().size());
    for (PlanNode initPlan : plan.initPlans()) {
      if (!planner.addNode(initPlan, Restrictions.NONE, null)) {
        return null;
      }
      planner.pipeline.finishInitPipeline(initPlan.getOutputs());
      planner.columnsByCteId.clear();
      planner.hasReadWholeTable = false;
    }
    planner.locksRows = options.locksRows && !isSubquery;
    planner.pipeline.beginRoot();
    return planner.addNode(plan.root(), Restrictions.NONE, null)
        ? planner.pipeline.finishRoot(plan.root().getOutputs(), options.relations, isSubquery)
        : null;
  }

  /** Pairs each current row with the rows of {@code node}, except perhaps the unneeded ones. */
  private boolean addNode(PlanNode node, Restrictions restrictions, @Nullable TopRows topRows) {
    return switch (replaceDomain(node, restrictions)) {
      case PlanNode.Scan scan -> addScan(scan, restrictions, topRows);
      case PlanNode.Unary unary -> addUnary(unary, restrictions, topRows);
      case PlanNode.Join join -> addJoin(JoinInputs.create(join), restrictions, join.mark());
      case PlanNode.Values values -> addValues(values.columns(), values.rows());
      case PlanNode.UnionAll union -> addValues(union.columns(), listLiteralRows(union));
      case PlanNode.TableFunction function -> addStep(new Program.Generate(function));
      case PlanNode.With with -> {
        definitionsByCteId.put(with.cteId(), with.definition());
        yield isRepeatable(with.definition()) && addNode(with.body(), restrictions, topRows);
      }
      case PlanNode.CteScan scan when definitionsByCteId.containsKey(scan.cteId()) -> {
        boolean isKeyed = addNode(inlineDefinition(scan), restrictions, topRows);
        definitionsByCteId.remove(scan.cteId());
        columnsByCteId.put(scan.cteId(), scan.columns());
        yield isKeyed;
      }
      default -> false;
    };
  }

  private boolean addUnary(
      PlanNode.Unary node, Restrictions restrictions, @Nullable TopRows topRows) {
    if (node instanceof PlanNode.Write write) {
      writtenTableIds.add(write.table().schema().tableId());
    }
    if ((outerRowId != null && needsAllRows(node))
        || !addNode(
            node.input(),
            restrictions.deriveForInput(node),
            TopRows.deriveForInput(node, topRows))) {
      return false;
    }
    return switch (node) {
      case PlanNode.Project project -> addValues(project.columns(), List.of(project.expressions()));
      case PlanNode.Filter filter -> addFilter(List.of(filter.condition()));
      case PlanNode.Sort sort -> addStep(new Program.Sort(sort.keys()));
      case PlanNode.Limit limit -> addStep(new Program.Limit(Program.detachLimit(limit)));
      case PlanNode.Aggregate aggregate ->
          addStep(
              new Program.Aggregate(
                  prependRowId(aggregate.groupColumns()), aggregate.aggregates()));
      case PlanNode.Window window ->
          window.calls().stream()
              .allMatch(
                  call ->
                      call.function().name().equals("row_number")
                          && addStep(
                              new Program.RowNumber(
                                  prependRowId(window.partitionBy()),
                                  window.orderBy(),
                                  call.output())));
      case PlanNode.Write write -> {
        pipeline.addWrite(write);
        yield true;
      }
      default -> false;
    };
  }

  private boolean addStep(Program.Step step) {
    pipeline.addStep(step);
    return true;
  }

  private boolean addFilter(List<Expression> conjuncts) {
    return conjuncts.isEmpty()
        || addStep(new Program.Filter(Expressions.combineOperands(true, conjuncts)));
  }

  private List<Column> prependRowId(List<Column> columns) {
    return Stream.concat(Stream.ofNullable(outerRowId), columns.stream()).toList();
  }

  private boolean addValues(List<Column> columns, List<List<Expression>> rows) {
    boolean isSupported =
        !rows.isEmpty()
            && rows.size() <= (pipeline.acceptsGatewayRows() ? Program.MAX_ROW_COUNT : 1);
    if (isSupported) {
      pipeline.addValues(columns, rows);
    }
    return isSupported;
  }

  private boolean addScan(
      PlanNode.Scan scan, Restrictions restrictions, @Nullable TopRows topRows) {
    List<Expression> conjuncts = listConjuncts(scan, List.of(), restrictions);
    Candidates candidates = findCandidates(scan, conjuncts);
    if (candidates != null) {
      pipeline.addCandidates(candidates.column, candidates.operands, candidates.isArray);
      conjuncts = candidates.conjuncts;
    }
    AccessPath path = findPath(scan, conjuncts, topRows);
    return path != null && addLookup(JoinType.INNER, scan, conjuncts, path, null);
  }

  private boolean addLookup(
      JoinType type,
      PlanNode.Scan scan,
      List<Expression> conjuncts,
      AccessPath path,
      @Nullable Column mark) {
    hasReadWholeTable |= !path.access().isBounded() && path.topRows() == null;
    pipeline.addLookup(type, scan, conjuncts, path, mark, this::getLockMode);
    return true;
  }

  private boolean addJoin(JoinInputs join, Restrictions restrictions, @Nullable Column mark) {
    return switch (join.type()) {
      case INNER -> addInnerJoin(join, restrictions.withConjuncts(join.conjuncts()));
      case FULL -> false;
      case LATERAL -> join.inputs().stream().allMatch(input -> addNode(input, restrictions, null));
      default ->
          addNode(join.inputs().getFirst(), restrictions, null)
              && addInnerInput(
                  join.type(),
                  join.inputs().getLast(),
                  join.conjuncts(),
                  Restrictions.NONE.withConjuncts(join.conjuncts()),
                  mark);
    };
  }

  /** Always adds the input that the rows so far restrict most. */
  private boolean addInnerJoin(JoinInputs join, Restrictions restrictions) {
    Set<Column> joinedColumns = new HashSet<>();
    List<PlanNode> inputs = join.inputs();
    boolean isKeyed = inputs.size() <= MAX_JOIN_INPUT_COUNT;
    for (boolean isFirst = true; isKeyed && !inputs.isEmpty(); isFirst = false) {
      List<Integer> ranks = inputs.stream().map(input -> rankInput(input, restrictions)).toList();
      PlanNode next = inputs.remove(ranks.indexOf(Collections.min(ranks)));
      joinedColumns.addAll(next.getOutputs());
      List<Expression> conjuncts =
          join.conjuncts().stream()
              .filter(conjunct -> Expressions.usesOnly(conjunct, joinedColumns))
              .toList();
      join.conjuncts().removeAll(conjuncts);
      isKeyed =
          isFirst
              ? addNode(next, restrictions, null) && addFilter(conjuncts)
              : addInnerInput(JoinType.INNER, next, conjuncts, restrictions, null);
    }
    return isKeyed;
  }

  private boolean addInnerInput(
      JoinType type,
      PlanNode input,
      List<Expression> conditions,
      Restrictions restrictions,
      @Nullable Column mark) {
    if (JoinInputs.skipSelections(input) instanceof PlanNode.Scan scan) {
      List<Expression> conjuncts = listConjuncts(scan, conditions, restrictions);
      AccessPath path =
          findPath(scan, conjuncts, type.emitsRightColumns() ? null : TopRows.ANY_ROW);
      if (path != null && (type == JoinType.INNER || path.findsAllMatchesAtOnce())) {
        return addLookup(type, scan, conjuncts, path, mark);
      }
    }
    Column enclosingRowId = outerRowId;
    Column rowId =
        new Column(
            Integer.MIN_VALUE + pipeline.getKnownColumns().size(), "row_id", DataType.BIGINT);
    Set<Integer> outerCteIds = Set.copyOf(columnsByCteId.keySet());
    outerRowId = rowId;
    pipeline.addStep(new Program.BeginJoin(type, rowId));
    boolean isKeyed =
        isRepeatable(input) && addNode(input, restrictions, null) && addFilter(conditions);
    outerRowId = enclosingRowId;
    if (type != JoinType.INNER) {
      pipeline.addStep(new Program.EndJoin(type, rowId, mark));
      columnsByCteId.keySet().retainAll(outerCteIds);
    }
    return isKeyed;
  }

  /** Returns a number that is lower the less the first lookup of {@code input} would read. */
  private int rankInput(PlanNode input, Restrictions restrictions) {
    int unusableRank = Integer.MAX_VALUE;
    return switch (replaceDomain(input, restrictions)) {
      case PlanNode.Scan scan -> {
        List<Expression> conjuncts = listConjuncts(scan, List.of(), restrictions);
        Candidates candidates = findCandidates(scan, conjuncts);
        AccessPath path =
            findPath(scan, candidates == null ? conjuncts : candidates.conjuncts, null);
        yield path == null ? unusableRank : path.extent().ordinal();
      }
      case PlanNode.Unary unary ->
          needsAllRows(unary) ? -1 : rankInput(unary.input(), restrictions.deriveForInput(unary));
      case PlanNode.Join node -> {
        JoinInputs join = JoinInputs.create(node);
        yield join.inputs().stream()
            .limit(join.type() == JoinType.INNER ? MAX_JOIN_INPUT_COUNT : 1)
            .mapToInt(first -> rankInput(first, restrictions))
            .min()
            .orElseThrow();
      }
      case PlanNode.With with -> rankInput(with.definition(), restrictions);
      case PlanNode.CteScan scan when definitionsByCteId.containsKey(scan.cteId()) ->
          rankInput(inlineDefinition(scan), restrictions);
      case PlanNode.Values _, PlanNode.UnionAll _ -> -1;
      case PlanNode.TableFunction _ -> Extent.RANGE.ordinal();
      default -> unusableRank;
    };
  }

  private List<Expression> listConjuncts(
      PlanNode.Scan scan, List<Expression> conditions, Restrictions restrictions) {
    return Stream.of(
            Expressions.splitConjuncts(scan.filter()),
            conditions,
            restrictions.listBounds(scan.columns(), pipeline.getKnownColumns()))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private @Nullable AccessPath findPath(
      PlanNode.Scan scan, List<Expression> conjuncts, @Nullable TopRows topRows) {
    boolean isExclusive = getLockMode(scan.table().schema()) == LockMode.EXCLUSIVE;
    AccessPath path = AccessPath.choose(scan, conjuncts, topRows, isExclusive);
    boolean readsFewRows =
        switch (path.extent()) {
          case ROW -> true;
          case RANGE -> isLikelySmall(scan, path);
          case REPLICATED_TABLE, TOP_ROWS -> !isExclusive;
          case DISTRIBUTED_TABLE -> !isExclusive && isLikelySmall(scan, path);
        };
    // A procedure reads its own writes, which a subquery in RETURNING must not see.
    return readsFewRows && !pipeline.hasWriteStep(scan.table()) ? path : null;
  }

  private boolean isLikelySmall(PlanNode.Scan scan, AccessPath path) {
    // The ranges for all rows of a small table tend to cover the large one.
    boolean hasFewRanges =
        !hasReadWholeTable || path.access().prefix().stream().anyMatch(Expressions::isInvariant);
    return path.topRows() != null
        || (path.access().isBounded() && hasFewRanges)
        || options.isSmall.test(scan.table());
  }

  /** Finds an IN or ANY that gives a key to a scan that has none otherwise. */
  private @Nullable Candidates findCandidates(PlanNode.Scan scan, List<Expression> conjuncts) {
    if (!pipeline.acceptsGatewayRows() || hasKey(scan, conjuncts)) {
      return null;
    }
    for (int index = 0; index < conjuncts.size(); index++) {
      Expression conjunct = conjuncts.get(index);
      boolean isArray =
          conjunct instanceof Expression.ArrayAny any
              && any.operator() == Expression.ComparisonOperator.EQUAL;
      List<Expression> operands = ExpressionTrees.getOperands(conjunct);
      if ((isArray || conjunct instanceof Expression.InList)
          && operands.stream().skip(1).allMatch(pipeline::isGatewayConstant)) {
        Column candidate = new Column(-2, "candidate", operands.getFirst().type());
        List<Expression> replaced = new ArrayList<>(conjuncts);
        replaced.set(
            index,
            new Expression.Comparison(
                Expression.ComparisonOperator.EQUAL,
                operands.getFirst(),
                new Expression.ColumnReference(candidate)));
        if (hasKey(scan, replaced)) {
          return new Candidates(candidate, operands.subList(1, operands.size()), isArray, replaced);
        }
      }
    }
    return null;
  }

  private boolean hasKey(PlanNode.Scan scan, List<Expression> conjuncts) {
    boolean isExclusive = getLockMode(scan.table().schema()) == LockMode.EXCLUSIVE;
    return AccessPath.choose(scan, conjuncts, null, isExclusive).extent().hasKey();
  }

  private LockMode getLockMode(TableSchema schema) {
    return locksRows || writtenTableIds.contains(schema.tableId())
        ? LockMode.EXCLUSIVE
        : LockMode.SHARED;
  }

  private PlanNode inlineDefinition(PlanNode.CteScan scan) {
    PlanNode definition = requireNonNull(definitionsByCteId.get(scan.cteId()));
    return new PlanNode.Project(
        definition, scan.columns(), Expressions.createReferences(definition.getOutputs()));
  }

  /**
   * The domain of a subquery is the distinct values of a WITH query. If only those of the current
   * row are needed, this returns them as a single row, and otherwise {@code node}.
   */
  private PlanNode replaceDomain(PlanNode node, Restrictions restrictions) {
    if (!(node instanceof PlanNode.Aggregate(PlanNode input, List<Column> keys, var calls))
        || !calls.isEmpty()
        || !(JoinInputs.skipSelections(input) instanceof PlanNode.CteScan scan)) {
      return node;
    }
    List<Column> currentRow = columnsByCteId.get(scan.cteId());
    List<Column> values = new ArrayList<>();
    for (Column key : keys) {
      Column value = currentRow == null ? null : currentRow.get(scan.columns().indexOf(key));
      if (value == null || !restrictions.equatesColumns(key, value)) {
        return node;
      }
      values.add(value);
    }
    return new PlanNode.Values(keys, List.of(Expressions.createReferences(values)));
  }

  /** Returns whether {@code node} has no form that treats each outer row apart. */
  private static boolean needsAllRows(PlanNode node) {
    return node instanceof PlanNode.Limit
        || (node instanceof PlanNode.Aggregate aggregate && aggregate.groupColumns().isEmpty());
  }

  /** Returns whether {@code node} may run for each outer row instead of once. */
  private static boolean isRepeatable(PlanNode node) {
    return !(node instanceof PlanNode.Write)
        && PlanTrees.getExpressions(node).stream().noneMatch(Expressions::isVolatile)
        && node.getInputs().stream().allMatch(KeyedPlanner::isRepeatable);
  }

  /** Returns the rows of a union of VALUES lists, and none for any other union. */
  private static List<List<Expression>> listLiteralRows(PlanNode.UnionAll union) {
    return union.inputs().stream().allMatch(PlanNode.Values.class::isInstance)
        ? union.inputs().stream()
            .flatMap(input -> ((PlanNode.Values) input).rows().stream())
            .toList()
        : List.of();
  }
}

package io.lepanto.keyed;

import static java.util.Objects.requireNonNull;

import io.lepanto.catalog.RelationVersion;
import io.lepanto.common.table.TableSchema;
import io.lepanto.operator.function.Casts;
import io.lepanto.operator.function.FunctionRegistry;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.SortKey;
import io.lepanto.transaction.LockMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates a plan into a {@link GatewayInput} and a {@link Program}, if it is a chain of steps in
 * which the gateway can compute the distribution key of every row that is read or written.
 *
 * <p>To prove that, it tracks each column's <em>origin</em>: an expression over the gateway's row
 * that equals the column wherever the column is not NULL. With indexes, an origin may also use
 * columns that a fragment has read, and a {@link StageSplitter} returns the rows to the gateway
 * before such a step.
 */
final class KeyedPlanner {
  private static final PlanNode PLACEHOLDER = new PlanNode.Values(List.of(), List.of());

  private final Plan plan;
  private final boolean locksRows;
  private final boolean usesIndexes;
  private final GatewayInput input;
  private final Set<Column> layout = new LinkedHashSet<>(List.of(Program.ORDINAL));
  private final Map<Column, Expression> origins = new HashMap<>();
  private final Set<Long> writtenTableIds = new HashSet<>();

  /** The distribution keys of each lookup and write, none of them for a replicated table. */
  private final Map<Program.Step, List<List<Expression>>> keysByStep = new HashMap<>();

  /** Every expression that the fragment evaluates, and every column that it reads. */
  private final List<Expression> fragmentExpressions = new ArrayList<>();

  private List<Program.Step> steps = new ArrayList<>();
  private boolean isRoot;

  /** Whether the gateway's rows are still the pipeline's rows, so that it can compute columns. */
  private boolean isInputOpen;

  private boolean readsDistributedTable;

  KeyedPlanner(Plan plan, boolean locksRows, boolean usesIndexes) {
    this.usesIndexes = usesIndexes;
    this.plan = plan;
    this.locksRows = locksRows;
    input = new GatewayInput(plan.parameterTypes().size());
  }

  /** Returns null if the plan is not keyed. */
  @Nullable KeyedStatement createStatement(List<RelationVersion> relations) {
    Program program = createProgram(relations);
    if (program == null || !program.initPipelines().stream().allMatch(this::routeFromGateway)) {
      return null;
    }
    if (usesIndexes) {
      return new StageSplitter(program, input, keysByStep).createStatement();
    }
    return routeFromGateway(program.root())
        ? new KeyedStatement(input, program, program, Stages.NONE)
        : null;
  }

  /** Returns whether the gateway can compute all distribution keys of {@code pipeline}. */
  private boolean routeFromGateway(Program.Pipeline pipeline) {
    return pipeline.steps().stream()
        .flatMap(step -> keysByStep.getOrDefault(step, List.of()).stream())
        .allMatch(input::tryAddDistributionKey);
  }

  private @Nullable Program createProgram(List<RelationVersion> relations) {
    List<Program.Pipeline> pipelines = new ArrayList<>();
    boolean hasVolatileInitPipeline = false;
    for (PlanNode node :
        Stream.concat(plan.initPlans().stream(), Stream.of(plan.root())).toList()) {
      isRoot = pipelines.size() == plan.initPlans().size();
      hasVolatileInitPipeline =
          isRoot && fragmentExpressions.stream().anyMatch(Expressions::isVolatile);
      steps = new ArrayList<>();
      if (!addNode(node)) {
        return null;
      }
      useColumns(node.getOutputs());
      pipelines.add(new Program.Pipeline(steps, node.getOutputs()));
    }
    Set<Integer> parameters = new TreeSet<>();
    Set<FunctionSignature> functions = new HashSet<>();
    fragmentExpressions.forEach(expression -> collectLeaves(expression, parameters, functions));
    List<Column> usedColumns = Expressions.listColumns(fragmentExpressions);
    Program program =
        new Program(
            relations,
            List.copyOf(layout),
            plan.parameterTypes().size(),
            parameters.stream().filter(index -> index < plan.parameterTypes().size()).toList(),
            input.getColumns().stream().filter(usedColumns::contains).toList(),
            functions.stream().anyMatch(FunctionRegistry::readsSettings),
            hasVolatileInitPipeline,
            List.copyOf(pipelines.subList(0, pipelines.size() - 1)),
            pipelines.getLast());
    // Every copy of a replicated table must compute the same change from what it has.
    boolean divergesOnCopies =
        program.writesReplicatedTable()
            && (readsDistributedTable
                || fragmentExpressions.stream().anyMatch(Expressions::isVolatile));
    return relations.isEmpty() || divergesOnCopies ? null : program;
  }

  private static void collectLeaves(
      Expression expression, Set<Integer> parameters, Set<FunctionSignature> functions) {
    if (expression instanceof Expression.Parameter parameter) {
      parameters.add(parameter.index());
    } else if (expression instanceof Expression.Call call) {
      functions.add(call.function());
    }
    ExpressionTrees.getOperands(expression)
        .forEach(operand -> collectLeaves(operand, parameters, functions));
  }

  private boolean addNode(PlanNode node) {
    if (node instanceof PlanNode.Write write) {
      writtenTableIds.add(write.table().schema().tableId());
    }
    if (node instanceof PlanNode.Unary unary && !addNode(unary.input())) {
      return false;
    }
    return switch (node) {
      case PlanNode.Values _, PlanNode.UnionAll _ ->
          addValues(node.getOutputs(), listLiteralRows(node));
      case PlanNode.Scan scan -> addScan(scan);
      case PlanNode.Join join -> addJoin(join);
      case PlanNode.Write write -> addWrite(write);
      case PlanNode.Aggregate aggregate -> addAggregate(aggregate);
      case PlanNode.Project project -> {
        for (int index = 0; index < project.columns().size(); index++) {
          addColumn(project.columns().get(index), project.expressions().get(index));
        }
        yield true;
      }
      case PlanNode.Filter filter ->
          addStep(new Program.Filter(filter.condition()), List.of(filter.condition()));
      case PlanNode.Sort sort -> {
        useColumns(sort.keys().stream().map(SortKey::column).toList());
        yield addStep(new Program.Sort(sort.keys()), List.of());
      }
      case PlanNode.Limit limit ->
          addStep(
              new Program.Limit(new PlanNode.Limit(PLACEHOLDER, limit.count(), limit.offset())),
              PlanTrees.getExpressions(limit));
      default -> false;
    };
  }

  private boolean addStep(Program.Step step, List<Expression> expressions) {
    steps.add(step);
    fragmentExpressions.addAll(expressions);
    isInputOpen &= step instanceof Program.Compute || step instanceof Program.ComputeByOrdinal;
    return true;
  }

  private void useColumns(List<Column> columns) {
    columns.forEach(column -> fragmentExpressions.add(new Expression.ColumnReference(column)));
  }

  /** Returns the rows of a VALUES list or a union of such lists, and none for any other node. */
  private static List<List<Expression>> listLiteralRows(PlanNode node) {
    if (node instanceof PlanNode.Values values) {
      return values.rows();
    }
    return node.getInputs().stream().allMatch(PlanNode.Values.class::isInstance)
        ? node.getInputs().stream().flatMap(input -> listLiteralRows(input).stream()).toList()
        : List.of();
  }

  private boolean addValues(List<Column> columns, List<List<Expression>> rows) {
    if (rows.isEmpty() || rows.size() > (isRoot ? Program.MAX_ROW_COUNT : 1)) {
      return false;
    }
    isInputOpen = isRoot;
    if (isRoot) {
      input.setRowCount(rows.size());
    }
    for (int index = 0; index < columns.size(); index++) {
      int columnIndex = index;
      List<Expression> cells = rows.stream().map(row -> row.get(columnIndex)).toList();
      Column column = columns.get(index);
      if (cells.size() == 1) {
        addColumn(column, cells.getFirst());
      } else if (cells.stream().allMatch(input::canEvaluate)) {
        addGatewayColumn(column, cells);
      } else {

        layout.add(column);
        addStep(new Program.ComputeByOrdinal(column, cells), cells);
      }
    }
    return true;
  }

  private void addGatewayColumn(Column column, List<Expression> cells) {
    input.addColumn(column, cells);
    layout.add(column);
    Expression origin = cells.size() == 1 ? findOrigin(cells.getFirst()) : null;
    origins.put(column, origin == null ? new Expression.ColumnReference(column) : origin);
  }

  private void addColumn(Column column, Expression expression) {
    if (expression.equals(new Expression.ColumnReference(column))) {
      return;
    } else if (isInputOpen && input.canEvaluate(expression)) {
      addGatewayColumn(column, List.of(expression));
      return;
    }
    layout.add(column);
    copyOrigin(expression, column);
    addStep(new Program.Compute(column, expression), List.of(expression));
  }

  private void copyOrigin(Expression expression, Column column) {
    Expression origin = findOrigin(expression);
    if (origin != null) {
      origins.put(column, origin);
    }
  }

  private @Nullable Expression findOrigin(Expression expression) {
    return switch (Casts.removeIdentityCasts(expression)) {
      case Expression.ColumnReference reference -> origins.get(reference.column());
      case Expression value when input.canEvaluate(value) && !Expressions.isVolatile(value) ->
          value;
      case Expression.Case conditional -> {
        Expression origin = findOrigin(conditional.otherwise());
        yield conditional.branches().stream()
                .allMatch(branch -> Objects.equals(findOrigin(branch.result()), origin))
            ? origin
            : null;
      }
      default -> null;
    };
  }

  /** Records the origins of the distribution key, given the columns of the whole {@code key}. */
  private void addDistributionKey(Program.Step step, TableSchema schema, List<Column> key) {
    List<List<Expression>> keys = keysByStep.computeIfAbsent(step, _ -> new ArrayList<>());
    if (!schema.isReplicated()) {
      keys.add(
          schema.distributionColumns().stream()
              .map(index -> key.get(schema.keyColumns().indexOf(index)))
              .map(column -> origins.getOrDefault(column, new Expression.ColumnReference(column)))
              .toList());
    }
  }

  /** Adds a scan that starts a pipeline. */
  private boolean addScan(PlanNode.Scan scan) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(scan.filter()));
    if (isRoot && !hasAccess(scan, conjuncts)) {
      expandCandidates(scan, conjuncts);
    }
    return addLookup(JoinType.INNER, scan, conjuncts, null);
  }

  /** Replaces one IN or ANY on a key column by an equality with a column of the gateway's rows. */
  private void expandCandidates(PlanNode.Scan scan, List<Expression> conjuncts) {
    for (Column keyColumn : listKeyColumns(scan)) {
      for (int index = 0; index < conjuncts.size(); index++) {
        Expression conjunct = conjuncts.get(index);
        boolean isArray =
            conjunct instanceof Expression.ArrayAny any
                && any.operator() == Expression.ComparisonOperator.EQUAL;
        List<Expression> operands = ExpressionTrees.getOperands(conjunct);
        if ((isArray || conjunct instanceof Expression.InList)
            && KeyAccess.isColumn(operands.getFirst(), keyColumn)
            && operands.stream()
                .skip(1)
                .allMatch(value -> input.canEvaluate(value) && !Expressions.isVolatile(value))) {
          Column candidate = new Column(-2, "candidate", keyColumn.type());
          Expression reference = new Expression.ColumnReference(candidate);
          conjuncts.set(
              index,
              new Expression.Comparison(
                  Expression.ComparisonOperator.EQUAL, operands.getFirst(), reference));
          if (hasAccess(scan, conjuncts)) {
            input.addCandidates(candidate, operands.subList(1, operands.size()), isArray);
            layout.add(candidate);
            origins.put(candidate, reference);
            return;
          }
          conjuncts.set(index, conjunct);
        }
      }
    }
  }

  /** Returns the columns of the primary key, and then those of the indexes. */
  private static List<Column> listKeyColumns(PlanNode.Scan scan) {
    TableDescriptor table = scan.table();
    return Stream.concat(
            table.schema().keyColumns().stream(),
            table.indexes().stream().flatMap(index -> index.columns().stream()))
        .distinct()
        .map(scan.tableColumns()::get)
        .toList();
  }

  private boolean hasAccess(PlanNode.Scan scan, List<Expression> conjuncts) {
    return KeyAccess.find(scan, conjuncts) != null || findIndex(scan, conjuncts) != null;
  }

  private @Nullable IndexAccess findIndex(PlanNode.Scan scan, List<Expression> conjuncts) {
    return usesIndexes
        ? IndexAccess.find(scan, conjuncts, isLockedExclusively(scan.table().schema()))
        : null;
  }

  private boolean isLockedExclusively(TableSchema schema) {
    return writtenTableIds.contains(schema.tableId()) || (locksRows && isRoot);
  }

  /** Adds a join in which one input can be looked up by key from the rows of the other. */
  private boolean addJoin(PlanNode.Join join) {
    List<Expression> conditions = new ArrayList<>();
    for (PlanNode.JoinKey key : join.keys()) {
      conditions.add(
          new Expression.Comparison(
              key.nullsAreEqual()
                  ? Expression.ComparisonOperator.NOT_DISTINCT
                  : Expression.ComparisonOperator.EQUAL,
              new Expression.ColumnReference(key.left()),
              new Expression.ColumnReference(key.right())));
    }
    conditions.addAll(Expressions.splitConjuncts(join.condition()));
    boolean looksUpLeft =
        join.type() == JoinType.INNER
            ? !isAccessible(join.right(), conditions) || needsJoinKeys(join.left(), conditions)
            : join.type().tracksRightMatches();
    JoinType type =
        switch (join.type()) {
          case RIGHT -> JoinType.LEFT;
          case RIGHT_SEMI -> JoinType.SEMI;
          case RIGHT_ANTI -> JoinType.ANTI;
          default -> join.type();
        };
    PlanNode.Scan scan = findScan(looksUpLeft ? join.left() : join.right());
    return scan != null
        && type != JoinType.FULL
        && addNode(looksUpLeft ? join.right() : join.left())
        && addLookup(type, scan, addFilter(scan, conditions), join.mark());
  }

  /**
   * Returns whether {@code node} is a scan that can be read by key only with {@code conditions}.
   */
  private boolean needsJoinKeys(PlanNode node, List<Expression> conditions) {
    return isAccessible(node, conditions) && !isAccessible(node, List.of());
  }

  /** A replicated table is one key range, which a fragment declines if it has too many rows. */
  private boolean canReadWholeTable(PlanNode.Scan scan) {
    TableSchema schema = scan.table().schema();
    return schema.isReplicated() && !locksRows && !writtenTableIds.contains(schema.tableId());
  }

  private boolean isAccessible(PlanNode node, List<Expression> conditions) {
    PlanNode.Scan scan = findScan(node);
    return scan != null && hasAccess(scan, addFilter(scan, conditions));
  }

  private static List<Expression> addFilter(PlanNode.Scan scan, List<Expression> conditions) {
    return Stream.concat(Expressions.splitConjuncts(scan.filter()).stream(), conditions.stream())
        .toList();
  }

  /** Returns the scan of which {@code node} merely selects columns, or null. */
  private static PlanNode.@Nullable Scan findScan(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> scan;
      case PlanNode.Project project
          when project.input().getOutputs().containsAll(project.columns()) ->
          findScan(project.input());
      default -> null;
    };
  }

  private boolean addLookup(
      JoinType type, PlanNode.Scan scan, List<Expression> conjuncts, @Nullable Column mark) {
    IndexAccess index = findIndex(scan, conjuncts);
    if (index != null) {
      return !hasWriteStep(scan.table()) && addIndexLookup(type, scan, conjuncts, mark, index);
    }
    KeyAccess access = KeyAccess.find(scan, conjuncts);
    if (access == null && canReadWholeTable(scan)) {
      access = new KeyAccess(List.of(), null, null, conjuncts);
    }
    return access != null && !hasWriteStep(scan.table()) && addKeyLookup(type, scan, access, mark);
  }

  private boolean addIndexLookup(
      JoinType type,
      PlanNode.Scan scan,
      List<Expression> conjuncts,
      @Nullable Column mark,
      IndexAccess index) {
    if (index.isCovering()) {
      return addKeyLookup(type, index.entries(), index.access(), mark);
    }
    List<Expression> key =
        requireNonNull(
                KeyAccess.find(
                    scan, index.createEqualities(scan, scan.table().schema().keyColumns())))
            .prefix();
    if (type != JoinType.INNER) {
      // With several entries, each would count as a separate row of the join's left input.
      return index.isPoint()
          && addKeyLookup(JoinType.LEFT, index.entries(), index.access(), null)
          && addKeyLookup(type, scan, new KeyAccess(key, null, null, conjuncts), mark);
    }
    List<Expression> equalities = index.createEqualities(scan, index.index().columns());
    return addKeyLookup(JoinType.INNER, index.entries(), index.access(), null)
        && addKeyLookup(JoinType.LEFT, scan, new KeyAccess(key, null, null, List.of()), null)
        && addStep(new Program.Verify(Expressions.combineOperands(true, equalities)), equalities)
        && addStep(new Program.Filter(Expressions.combineOperands(true, conjuncts)), conjuncts);
  }

  private boolean addKeyLookup(
      JoinType type, PlanNode.Scan scan, KeyAccess access, @Nullable Column mark) {
    TableSchema schema = scan.table().schema();
    List<Column> key = selectKey(schema, scan.tableColumns());
    for (int index = 0; index < access.prefix().size(); index++) {
      Expression value = Casts.removeIdentityCasts(access.prefix().get(index));
      origins.put(key.get(index), Objects.requireNonNullElse(findOrigin(value), value));
    }
    layout.addAll(scan.tableColumns());
    if (mark != null) {
      layout.add(mark);
    }
    readsDistributedTable |= !schema.isReplicated();

    LockMode lockMode = isLockedExclusively(schema) ? LockMode.EXCLUSIVE : LockMode.SHARED;
    String indexName = scan.table().isIndex() ? scan.table().primaryKeyName() : null;
    Program.Step step =
        new Program.Lookup(type, schema, scan.tableColumns(), access, mark, lockMode, indexName);
    addDistributionKey(step, schema, key);
    return addStep(step, access.listExpressions());
  }

  /** A procedure reads its own writes, which a subquery in RETURNING must not see. */
  private boolean hasWriteStep(TableDescriptor table) {
    return steps.stream()
        .anyMatch(
            step ->
                step instanceof Program.Write(PlanNode.Write write) && write.table().equals(table));
  }

  private boolean addAggregate(PlanNode.Aggregate aggregate) {
    useColumns(aggregate.input().getOutputs());
    layout.addAll(aggregate.getOutputs());
    return addStep(
        new Program.Aggregate(aggregate.groupColumns(), aggregate.aggregates()), List.of());
  }

  private boolean addWrite(PlanNode.Write write) {
    TableSchema schema = write.table().schema();
    useColumns(write.oldKey());
    useColumns(write.newRow());
    Program.Step step =
        new Program.Write((PlanNode.Write) PlanTrees.replaceInput(write, PLACEHOLDER));
    if (!write.oldKey().isEmpty()) {
      addDistributionKey(step, schema, write.oldKey());
    }
    if (!write.newRow().isEmpty()) {
      addDistributionKey(step, schema, selectKey(schema, write.newRow()));
    }
    return addStep(step, PlanTrees.getExpressions(write));
  }

  static List<Column> selectKey(TableSchema schema, List<Column> row) {
    return schema.keyColumns().stream().map(row::get).toList();
  }
}

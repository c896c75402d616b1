package io.lepanto.keyed;

import io.lepanto.catalog.RelationVersion;
import io.lepanto.common.table.TableSchema;
import io.lepanto.operator.function.Casts;
import io.lepanto.operator.function.FunctionRegistry;
import io.lepanto.sql.analyzer.query.SequenceCalls;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.ReferenceCheck;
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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects the steps of a {@link Program} and the columns of its {@link GatewayInput}.
 *
 * <p>It tracks each column's <em>origin</em>: an expression over earlier columns that equals the
 * column wherever the column is not NULL. Steps whose distribution keys have equal origins run on
 * the same fragment.
 */
final class PipelineBuilder {
  private final int parameterCount;
  private final GatewayInput input;
  private final Set<Column> layout = new LinkedHashSet<>(List.of(Program.ORDINAL));
  private final Map<Column, Expression> origins = new HashMap<>();

  /** The distribution keys of each lookup and write, none of them for a replicated table. */
  private final Map<Program.Step, List<List<Expression>>> keysByStep = new HashMap<>();

  /** Every expression that the fragment evaluates, and every column that it reads. */
  private final List<Expression> fragmentExpressions = new ArrayList<>();

  private final List<Program.Pipeline> initPipelines = new ArrayList<>();
  private List<Program.Step> steps = new ArrayList<>();
  private boolean hasVolatileInitPipeline;
  private boolean isRoot;

  /** Whether the gateway's rows are still the pipeline's rows, so that it can compute columns. */
  private boolean isInputOpen;

  PipelineBuilder(int parameterCount) {
    this.parameterCount = parameterCount;
    input = new GatewayInput(parameterCount);
  }

  /** Returns the columns that the steps so far have set. */
  Set<Column> getKnownColumns() {
    return layout;
  }

  void finishInitPipeline(List<Column> outputs) {
    useColumns(outputs);
    initPipelines.add(new Program.Pipeline(steps, outputs));
    steps = new ArrayList<>();
    hasVolatileInitPipeline = isVolatile();
  }

  void beginRoot() {
    isRoot = true;
    isInputOpen = true;
  }

  /**
   * Returns null if the copies of a replicated table could compute different changes, or if a
   * fragment would need a sequence.
   */
  @Nullable StageSplitter finishRoot(
      List<Column> outputs, List<RelationVersion> relations, boolean isSubquery) {
    useColumns(outputs);
    Set<Integer> parameters = new TreeSet<>();
    Set<FunctionSignature> functions = new HashSet<>();
    fragmentExpressions.forEach(expression -> collectLeaves(expression, parameters, functions));
    List<Column> usedColumns = Expressions.listColumns(fragmentExpressions);
    Program program =
        new Program(
            relations,
            List.copyOf(layout),
            parameterCount,
            parameters.stream().filter(index -> index < parameterCount).toList(),
            input.getColumns().stream().filter(usedColumns::contains).toList(),
            functions.stream().anyMatch(FunctionRegistry::readsSettings),
            hasVolatileInitPipeline,
            isSubquery,
            initPipelines,
            new Program.Pipeline(steps, outputs));
    boolean divergesOnCopies =
        program.writesReplicatedTable()
            && (isVolatile() || !keysByStep.values().stream().allMatch(List::isEmpty));
    boolean needsSequence =
        functions.stream().map(FunctionSignature::name).anyMatch(SequenceCalls.NAMES::contains);
    return divergesOnCopies || needsSequence ? null : new StageSplitter(program, input, keysByStep);
  }

  /** Returns whether the root has no row source yet, so that the gateway can supply one. */
  boolean acceptsGatewayRows() {
    return isInputOpen && steps.isEmpty() && input.isSingleRow() && input.getColumns().size() == 1;
  }

  boolean isGatewayConstant(Expression expression) {
    return input.canEvaluate(expression) && !Expressions.isVolatile(expression);
  }

  void addStep(Program.Step step) {
    steps.add(step);
    fragmentExpressions.addAll(Program.listExpressions(step));
    layout.addAll(Program.listSetColumns(step));
    isInputOpen &= step instanceof Program.Compute || step instanceof Program.ComputeByOrdinal;
  }

  /** Several {@code rows} require {@link #acceptsGatewayRows}. */
  void addValues(List<Column> columns, List<List<Expression>> rows) {
    if (rows.size() > 1) {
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
        addStep(new Program.ComputeByOrdinal(column, cells));
      }
    }
  }

  void addCandidates(Column candidate, List<Expression> operands, boolean isArray) {
    input.addCandidates(candidate, operands, isArray);
    layout.add(candidate);
  }

  /** Adds the steps that join each row with the rows of {@code scan} that satisfy the conjuncts. */
  void addLookup(
      JoinType type,
      PlanNode.Scan scan,
      List<Expression> conjuncts,
      AccessPath path,
      @Nullable Column mark,
      Function<TableSchema, LockMode> lockModes) {
    IndexAccess index = path.index();
    KeyAccess access = path.access();
    LockMode lockMode = lockModes.apply(scan.table().schema());
    if (index == null) {
      addKeyLookup(type, scan, access, path.topRows(), mark, lockMode);
      return;
    }
    LockMode entryLockMode = lockModes.apply(index.entries().table().schema());
    if (index.isCovering()) {
      addKeyLookup(type, index.entries(), access, path.topRows(), mark, entryLockMode);
      return;
    }
    addKeyLookup(
        type == JoinType.INNER ? type : JoinType.LEFT,
        index.createEntryScan(),
        new KeyAccess(access.prefix(), access.low(), access.high(), List.of()),
        path.topRows(),
        null,
        entryLockMode);
    List<Expression> key = index.listEntryValues(scan.table().schema().keyColumns());
    if (type != JoinType.INNER) {
      addKeyLookup(type, scan, new KeyAccess(key, null, null, conjuncts), null, mark, lockMode);
      return;
    }
    addKeyLookup(
        JoinType.LEFT, scan, new KeyAccess(key, null, null, List.of()), null, null, lockMode);
    addStep(new Program.Verify(index.createEntryTest(scan)));
    addStep(new Program.Filter(Expressions.combineOperands(true, conjuncts)));
  }

  void addWrite(PlanNode.Write write) {
    TableSchema schema = write.table().schema();
    Program.Step step =
        new Program.Write(
            (PlanNode.Write)
                PlanTrees.replaceInput(write.withReferenceChecks(List.of()), Program.PLACEHOLDER));
    if (!write.oldKey().isEmpty()) {
      addDistributionKey(step, schema, write.oldKey());
    }
    if (!write.newRow().isEmpty()) {
      addDistributionKey(step, schema, selectKey(schema, write.newRow()));
    }
    addStep(step);
    for (ReferenceCheck check : write.referenceChecks()) {
      Program.Step lookup =
          new Program.CheckReference(check.description(), check.parent(), check.columns());
      addDistributionKey(lookup, check.parent(), check.getKey());
      addStep(lookup);
    }
  }

  boolean hasWriteStep(TableDescriptor table) {
    return steps.stream()
        .anyMatch(
            step ->
                step instanceof Program.Write(PlanNode.Write write) && write.table().equals(table));
  }

  static List<Column> selectKey(TableSchema schema, List<Column> row) {
    return schema.keyColumns().stream().map(row::get).toList();
  }

  private void addKeyLookup(
      JoinType type,
      PlanNode.Scan scan,
      KeyAccess access,
      @Nullable TopRows topRows,
      @Nullable Column mark,
      LockMode lockMode) {
    TableSchema schema = scan.table().schema();
    List<Column> key = selectKey(schema, scan.tableColumns());
    for (int index = 0; index < access.prefix().size(); index++) {
      Expression value = Casts.removeIdentityCasts(access.prefix().get(index));
      origins.put(key.get(index), Objects.requireNonNullElse(findOrigin(value), value));
    }
    String indexName = scan.table().isIndex() ? scan.table().primaryKeyName() : null;
    Program.Step step =
        new Program.Lookup(
            type, schema, scan.tableColumns(), access, topRows, mark, lockMode, indexName);
    addDistributionKey(step, schema, key);
    addStep(step);
  }

  /** Records the origins of the distribution key, given the columns of the whole {@code key}. */
  private void addDistributionKey(Program.Step step, TableSchema schema, List<Column> key) {
    List<List<Expression>> keys = keysByStep.computeIfAbsent(step, _ -> new ArrayList<>());
    if (!schema.isReplicated()) {
      keys.add(
          schema.distributionColumns().stream()
              .map(index -> getOrigin(key.get(schema.keyColumns().indexOf(index))))
              .toList());
    }
  }

  private void addGatewayColumn(Column column, List<Expression> cells) {
    if (cells.size() == 1) {
      copyOrigin(cells.getFirst(), column);
    }
    input.addColumn(column, cells);
    layout.add(column);
  }

  private void addColumn(Column column, Expression expression) {
    if (expression.equals(new Expression.ColumnReference(column))) {
      return;
    }
    // A row of the gateway that has become at most one row can bring its value with it.
    boolean drawsInAdvance =
        isRoot
            && Expressions.callsNextval(expression)
            && steps.stream()
                .noneMatch(
                    step -> step instanceof Program.AllRowsStep || Program.multipliesRows(step));
    if ((isInputOpen || drawsInAdvance) && input.canEvaluate(expression)) {
      addGatewayColumn(column, List.of(expression));
    } else {
      copyOrigin(expression, column);
      addStep(new Program.Compute(column, expression));
    }
  }

  private void copyOrigin(Expression expression, Column column) {
    Expression origin = findOrigin(expression);
    if (origin != null) {
      origins.put(column, origin);
    }
  }

  private Expression getOrigin(Column column) {
    return origins.getOrDefault(column, new Expression.ColumnReference(column));
  }

  private @Nullable Expression findOrigin(Expression expression) {
    return switch (Casts.removeIdentityCasts(expression)) {
      case Expression.ColumnReference reference -> getOrigin(reference.column());
      case Expression value when isGatewayConstant(value) -> value;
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

  private void useColumns(List<Column> columns) {
    fragmentExpressions.addAll(Expressions.createReferences(columns));
  }

  private boolean isVolatile() {
    return fragmentExpressions.stream().anyMatch(Expressions::isVolatile);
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
}

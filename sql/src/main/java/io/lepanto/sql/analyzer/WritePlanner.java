package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;
import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.query.ExpressionAnalyzer;
import io.lepanto.sql.analyzer.query.SequenceCalls;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.analyzer.result.AnalyzedStatement.Command;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.Output;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.RangeVariable;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.typing.Operand;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.FromItem;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.SelectItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.DefaultValue;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.CheckConstraint;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.TableProperties;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.parser.Parser;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.Not;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.ReferenceCheck;
import io.lepanto.sql.security.Privilege;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds what all writes to one table share: defaults, constraints, indexes and RETURNING. */
final class WritePlanner {
  private final AnalysisContext context;
  private final TableDescriptor table;
  private final Set<Integer> assignedIndexes = new HashSet<>();
  private @Nullable ReferencePlanner references;

  WritePlanner(AnalysisContext context, TableDescriptor table) {
    this.context = context;
    this.table = table;
  }

  TableDescriptor getTable() {
    return table;
  }

  /** Returns the variable under which the statement itself names a row of the table. */
  RangeVariable createTarget(String name, List<Column> row) {
    return context.getPrivileges().createTarget(name, table, row);
  }

  void requirePrivilege(Privilege privilege, Collection<Integer> columnIndexes) {
    context.getPrivileges().addRequirement(table, privilege, columnIndexes);
  }

  static <T> List<T> selectByIndex(List<T> row, List<Integer> indexes) {
    return indexes.stream().map(row::get).toList();
  }

  static String getVariableName(FromItem.Table target) {
    return target.alias() == null ? target.name().name() : target.alias().name();
  }

  /** Returns the index of the visible column {@code name}, or -1. */
  static int findColumn(List<ColumnDescriptor> columns, String name) {
    return IntStream.range(0, columns.size())
        .filter(index -> !columns.get(index).isHidden() && columns.get(index).name().equals(name))
        .findFirst()
        .orElse(-1);
  }

  int resolveColumn(Identifier name) {
    return resolveColumn(table, name);
  }

  /** Returns the index of the visible column {@code name}, or fails with 42703. */
  static int resolveColumn(Relation relation, Identifier name) {
    int index = findColumn(relation.columns(), name.name());
    if (index < 0) {
      throw AnalysisErrors.createUndefinedColumn(name, relation.name());
    }
    return index;
  }

  /** Returns the indexes of the listed columns, or of all visible ones if the list is empty. */
  List<Integer> resolveColumnList(List<Identifier> names) {
    if (names.isEmpty()) {
      return IntStream.range(0, table.columns().size())
          .filter(index -> !table.columns().get(index).isHidden())
          .boxed()
          .toList();
    }
    Set<Integer> indexes = new LinkedHashSet<>();
    for (Identifier name : names) {
      if (!indexes.add(resolveColumn(name))) {
        throw AnalysisErrors.createDuplicateColumn(name.name(), name.position());
      }
    }
    return List.copyOf(indexes);
  }

  /**
   * Fails with 428C9 if the column is GENERATED ALWAYS. {@code message} has a {@code %s} for its
   * name.
   */
  void checkAssignable(int columnIndex, String message) {
    TableProperties.OwnedSequence owned = table.properties().findIdentity(columnIndex);
    if (owned != null && owned.identity() == TableProperties.Identity.ALWAYS) {
      String name = table.columns().get(columnIndex).name();
      throw createError(SqlState.GENERATED_ALWAYS, message.replace("%s", name))
          .withField(
              ErrorField.DETAIL,
              "Column \"%s\" is an identity column defined as GENERATED ALWAYS.".formatted(name));
    }
  }

  Expression createDefault(int columnIndex) {
    TableProperties.OwnedSequence identity = table.properties().findIdentity(columnIndex);
    if (identity != null) {
      return createIdentityDefault(context, identity, table.columns().get(columnIndex));
    }
    ColumnDescriptor column = table.columns().get(columnIndex);
    String defaultSql = column.defaultSql();
    return defaultSql == null
        ? new Constant(column.type(), null)
        : context.analyzeStoredText(
            table, () -> analyzeDefault(context, Parser.parseExpression(defaultSql), column));
  }

  static Expression createIdentityDefault(
      AnalysisContext context, TableProperties.OwnedSequence identity, ColumnDescriptor column) {
    Expression value =
        new SequenceCalls(Scope.createRoot(context, null)).createIdentityValue(identity.name());
    return context
        .getCoercer()
        .coerceToColumn(
            new Operand(value, AnalysisErrors.NO_POSITION), column, "default expression");
  }

  static Expression analyzeDefault(
      AnalysisContext context, ValueExpression value, ColumnDescriptor column) {
    Scope scope = Scope.createRoot(context, null).withClause(Clause.DEFAULT);
    return context
        .getCoercer()
        .coerceToColumn(
            new ExpressionAnalyzer(scope).analyzeOperand(value), column, "default expression");
  }

  /** Analyzes a value, or the keyword DEFAULT, that is assigned to a column. */
  Expression analyzeAssignedValue(
      ExpressionAnalyzer expressions, ValueExpression value, int columnIndex) {
    return value instanceof DefaultValue
        ? createDefault(columnIndex)
        : convertValue(expressions.analyzeOperand(value), columnIndex);
  }

  Expression convertValue(Operand value, int columnIndex) {
    return context
        .getCoercer()
        .coerceToColumn(value, table.columns().get(columnIndex), "expression");
  }

  /** Returns the row that results from applying a SET list to {@code oldRow}. */
  List<Expression> analyzeAssignments(
      Scope scope, List<DataStatement.Assignment> assignments, List<Column> oldRow) {
    ExpressionAnalyzer expressions = new ExpressionAnalyzer(scope.withClause(Clause.UPDATE));
    List<Expression> newRow = new ArrayList<>(oldRow.stream().map(ColumnReference::new).toList());
    for (DataStatement.Assignment assignment : assignments) {
      int index = resolveColumn(assignment.column());
      if (!assignedIndexes.add(index)) {
        throw createError(
            SqlState.SYNTAX_ERROR,
            "multiple assignments to same column \"" + assignment.column().name() + "\"");
      }
      if (!(assignment.value() instanceof DefaultValue)) {
        checkAssignable(index, "column \"%s\" can only be updated to DEFAULT");
      }
      newRow.set(index, analyzeAssignedValue(expressions, assignment.value(), index));
    }
    requirePrivilege(Privilege.UPDATE, assignedIndexes);
    return newRow;
  }

  /** Returns a plan with the columns of the table: {@code values} by index, and else defaults. */
  PlanNode completeRow(PlanNode input, Map<Integer, Expression> values, List<Output> extraOutputs) {
    List<Output> outputs = new ArrayList<>();
    for (ColumnDescriptor column : table.columns()) {
      Expression value = values.get(outputs.size());
      outputs.add(
          new Output(
              column.name(),
              value == null ? createDefault(outputs.size()) : value,
              AnalysisErrors.NO_POSITION));
    }
    outputs.addAll(extraOutputs);
    return new QueryResult(input, outputs).createPlan(context);
  }

  /** Inserts the rows of {@code input}, whose leading columns are those of the table. */
  PlanNode.Write createInsert(PlanNode input) {
    List<Column> newRow = input.getOutputs().subList(0, table.columns().size());
    context.getOrigins().addRelation(table, newRow);
    return createWrite(input, List.of(), newRow);
  }

  /** Returns a statement that inserts a row of {@code values} for each row of {@code input}. */
  AnalyzedStatement createBulkInsert(PlanNode input, Map<Integer, Expression> values) {
    PlanNode write = addIndexWrites(createInsert(completeRow(input, values, List.of())), List.of());
    return context.createStatement(Command.INSERT, new QueryResult(write, List.of()));
  }

  /** Like {@link #createBulkInsert}, for an {@code input} whose last column is a line number. */
  AnalyzedStatement createCopyInsert(PlanNode input, Map<Integer, Expression> values) {
    Column line = input.getOutputs().getLast();
    Output lineOutput =
        new Output(line.name(), new ColumnReference(line), AnalysisErrors.NO_POSITION);
    PlanNode rows = completeRow(input, values, List.of(lineOutput));
    PlanNode.Write write =
        createWrite(
            rows,
            List.of(),
            rows.getOutputs().subList(0, table.columns().size()),
            new PlanNode.SourceLine(table.name(), line));
    return context.createStatement(
        Command.INSERT, new QueryResult(addIndexWrites(write, List.of()), List.of()));
  }

  /** Replaces {@code oldRow} by the values of {@code newValues}, which are over {@code input}. */
  PlanNode.Write createUpdate(PlanNode input, List<Column> oldRow, List<Expression> newValues) {
    ProjectionBuilder projection = new ProjectionBuilder(context, input);
    List<Column> newRow =
        IntStream.range(0, newValues.size())
            .mapToObj(
                index ->
                    projection.addColumn(newValues.get(index), table.columns().get(index).name()))
            .toList();
    return createWrite(projection.buildPlan(), oldRow, newRow);
  }

  /** Returns the write to the table itself. An empty row means that there is no such row. */
  PlanNode.Write createWrite(PlanNode input, List<Column> oldRow, List<Column> newRow) {
    return createWrite(input, oldRow, newRow, null);
  }

  private PlanNode.Write createWrite(
      PlanNode input,
      List<Column> oldRow,
      List<Column> newRow,
      PlanNode.@Nullable SourceLine sourceLine) {
    List<PlanNode.Check> checks = newRow.isEmpty() ? List.of() : analyzeChecks(newRow);
    return new PlanNode.Write(
        input,
        table,
        selectKey(oldRow, table.schema().keyColumns()),
        List.copyOf(newRow),
        checks,
        sourceLine);
  }

  private List<PlanNode.Check> analyzeChecks(List<Column> row) {
    return table.checks().stream()
        .sorted(Comparator.comparing(CheckConstraint::name))
        .map(
            check ->
                new PlanNode.Check(
                    check.name(), analyzeCheck(Parser.parseExpression(check.conditionSql()), row)))
        .toList();
  }

  /**
   * Returns conditions that are all true if {@code row} satisfies NOT NULL and CHECK. None is NULL.
   */
  List<Expression> listRowConstraints(List<Column> row) {
    List<Expression> conditions = new ArrayList<>();
    for (int index = 0; index < row.size(); index++) {
      if (!table.columns().get(index).isNullable()) {
        conditions.add(new Not(new IsNull(new ColumnReference(row.get(index)))));
      }
    }
    analyzeChecks(row)
        .forEach(
            check ->
                conditions.add(
                    new Comparison(
                        ComparisonOperator.DISTINCT, check.condition(), Constant.FALSE)));
    return conditions;
  }

  /**
   * Stacks on {@code write} a write to each index whose columns may change. The last one checks the
   * foreign keys.
   */
  PlanNode addIndexWrites(PlanNode.Write write, List<Column> oldRow) {
    ProjectionBuilder input = new ProjectionBuilder(context, write.input());
    references = new ReferencePlanner(context, table, oldRow, write.newRow(), assignedIndexes);
    List<ReferenceCheck> checks = references.planChecks(input);
    PlanNode.Write plan =
        checks.isEmpty()
            ? write
            : (PlanNode.Write) PlanTrees.replaceInput(write, input.buildPlan());
    for (IndexDescriptor index : table.indexes()) {
      List<Column> newEntry = selectKey(write.newRow(), index.storedColumns());
      if (!newEntry.equals(selectKey(oldRow, index.storedColumns()))) {
        List<Column> oldKey = selectKey(oldRow, index.getKeyColumns());
        plan =
            new PlanNode.Write(
                plan, index.table(), oldKey, newEntry, List.of(), write.sourceLine());
      }
    }
    return plan.withReferenceChecks(checks);
  }

  static List<Column> selectKey(List<Column> row, List<Integer> keyColumns) {
    return row.isEmpty() ? List.of() : selectByIndex(row, keyColumns);
  }

  Expression analyzeCheck(ValueExpression condition, List<Column> row) {
    Scope scope =
        Scope.createRoot(context, null)
            .withVariables(
                List.of(
                    RangeVariable.createForRelation(
                        TemporaryNames.removeSchema(table.name()), table, row)))
            .withClause(Clause.CHECK);
    return new ExpressionAnalyzer(scope).analyzeCondition(condition, "CHECK");
  }

  /** Returns the result of a write whose {@code RETURNING} list, if any, is {@code items}. */
  QueryResult analyzeReturning(Scope scope, PlanNode write, List<SelectItem> items) {
    List<Output> outputs =
        new ArrayList<>(
            new ExpressionAnalyzer(scope.withClause(Clause.RETURNING)).analyzeSelectItems(items));
    context.setActions(requireNonNull(references).planActions(outputs));
    // Projecting here keeps subqueries inside the plan to which a WITH clause is bound.
    return QueryResult.createForPlan(new QueryResult(write, outputs).createPlan(context), outputs);
  }
}

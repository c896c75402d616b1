package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.query.ExpressionAnalyzer;
import io.lepanto.sql.analyzer.query.QueryAnalyzer;
import io.lepanto.sql.analyzer.query.SequenceCalls;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.Output;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.RangeVariable;
import io.lepanto.sql.analyzer.scope.RowSource;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.SortKey;
import io.lepanto.sql.security.Privilege;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Analyzes INSERT. */
final class InsertAnalyzer {
  private final Scope scope;
  private final AnalysisContext context;
  private final DataStatement.Insert insert;
  private final WritePlanner writes;
  private final List<Integer> targetColumns;

  InsertAnalyzer(Scope outerScope, DataStatement.Insert insert) {
    this.insert = insert;
    scope = outerScope.createChild();
    context = scope.getContext();
    writes = new WritePlanner(context, context.getWritableTable(insert.target().name()));
    targetColumns = writes.resolveColumnList(insert.columns());
  }

  QueryResult analyzeInsert() {
    QueryResult source = analyzeSource();
    Map<Integer, Expression> values = new HashMap<>();
    for (Output output : source.outputs()) {
      int columnIndex = targetColumns.get(values.size());
      values.put(columnIndex, writes.convertValue(output.toOperand(), columnIndex));
    }
    writes.requirePrivilege(Privilege.INSERT, values.keySet());
    if (insert.overriding() == DataStatement.Overriding.USER) {
      values.keySet().removeIf(index -> writes.getTable().properties().findIdentity(index) != null);
    }
    String targetName = WritePlanner.getVariableName(insert.target());
    DataStatement.OnConflict onConflict = insert.onConflict();
    PlanNode.Write write;
    List<Column> oldRow = List.of();
    if (onConflict == null) {
      write = writes.createInsert(writes.completeRow(source.input(), values, List.of()));
    } else {
      ConflictAnalyzer conflicts = new ConflictAnalyzer(scope, writes, source, values);
      write = conflicts.analyzeOnConflict(onConflict, targetName);
      oldRow = conflicts.getOldRow();
    }
    RangeVariable target = writes.createTarget(targetName, write.newRow());
    return writes.analyzeReturning(
        scope.withVariables(List.of(target)),
        writes.addIndexWrites(write, oldRow),
        insert.returning());
  }

  private QueryResult analyzeSource() {
    Query query = insert.source();
    if (query == null) {
      return new QueryResult(RowSource.SINGLE_ROW, List.of());
    }
    if (query.body() instanceof Query.Values values && query.equals(new Query(values))) {
      return analyzeValues(values);
    }
    QueryResult result = new QueryAnalyzer(scope).analyzeQuery(query);
    checkValueCount(result.outputs().stream().map(Output::position).toList());
    targetColumns.subList(0, result.outputs().size()).forEach(this::checkAssignable);
    return result;
  }

  private void checkAssignable(int columnIndex) {
    if (insert.overriding() == DataStatement.Overriding.NONE) {
      writes.checkAssignable(columnIndex, "cannot insert a non-DEFAULT value into column \"%s\"");
    }
  }

  private void checkValueCount(List<Integer> valuePositions) {
    int valueCount = valuePositions.size();
    if (valueCount > targetColumns.size()) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          "INSERT has more expressions than target columns",
          valuePositions.get(targetColumns.size()));
    }
    if (valueCount < insert.columns().size()) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          "INSERT has more target columns than expressions",
          insert.columns().get(valueCount).position());
    }
  }

  /** Unlike in a VALUES query, each value converts directly to the type of its target column. */
  private QueryResult analyzeValues(Query.Values values) {
    QueryAnalyzer.checkRowLengths(values);
    List<ValueExpression> firstRow = values.rows().getFirst();
    checkValueCount(firstRow.stream().map(AnalysisErrors::getStartPosition).toList());
    List<Column> columns = new ArrayList<>();
    List<Output> outputs = new ArrayList<>();
    for (ColumnDescriptor target :
        WritePlanner.selectByIndex(
            writes.getTable().columns(), targetColumns.subList(0, firstRow.size()))) {
      columns.add(context.createColumn(target.name(), target.type()));
      outputs.add(
          new Output(
              target.name(), new ColumnReference(columns.getLast()), AnalysisErrors.NO_POSITION));
    }
    // Of several rows with one key, ON CONFLICT DO NOTHING keeps the first.
    boolean needsRowIndex = insert.onConflict() != null && values.rows().size() > 1;
    if (needsRowIndex) {
      columns.add(context.createColumn("row_index", DataType.BIGINT));
    }
    ExpressionAnalyzer expressions = new ExpressionAnalyzer(scope.withClause(Clause.VALUES));
    List<List<Expression>> rows = new ArrayList<>();
    for (List<ValueExpression> sourceRow : values.rows()) {
      List<Expression> row = new ArrayList<>();
      for (ValueExpression value : sourceRow) {
        if (!(value instanceof ValueExpression.DefaultValue)) {
          checkAssignable(targetColumns.get(row.size()));
        }
        row.add(writes.analyzeAssignedValue(expressions, value, targetColumns.get(row.size())));
      }
      if (needsRowIndex) {
        row.add(new Constant(DataType.BIGINT, (long) rows.size()));
      }
      rows.add(List.copyOf(row));
    }
    if (rows.size() == 1
        && rows.getFirst().stream()
            .anyMatch(value -> Expressions.callsFunction(value, SequenceCalls.NAMES::contains))) {
      // As in PostgreSQL, a single row and its defaults are evaluated in the order of the columns.
      return new QueryResult(
          RowSource.SINGLE_ROW,
          IntStream.range(0, outputs.size())
              .mapToObj(index -> outputs.get(index).withExpression(rows.getFirst().get(index)))
              .toList());
    }
    return new QueryResult(
        QueryAnalyzer.createValuesPlan(context, List.copyOf(columns), List.copyOf(rows)),
        outputs,
        needsRowIndex ? List.of(new SortKey(columns.getLast(), false, false)) : List.of());
  }
}

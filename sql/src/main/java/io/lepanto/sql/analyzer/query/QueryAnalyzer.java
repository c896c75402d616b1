package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.ColumnLimits;
import io.lepanto.sql.analyzer.scope.CommonTable;
import io.lepanto.sql.analyzer.scope.Ordering;
import io.lepanto.sql.analyzer.scope.Output;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.RangeVariable;
import io.lepanto.sql.analyzer.scope.RangeVariable.Field;
import io.lepanto.sql.analyzer.scope.RowSource;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.scope.Trees;
import io.lepanto.sql.analyzer.typing.Coercer;
import io.lepanto.sql.analyzer.typing.Operand;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.SortItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.NullLiteral;
import io.lepanto.sql.parser.SyntaxLimits;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Analyzes a query: its WITH clause, set operations, VALUES, ORDER BY and LIMIT. */
public final class QueryAnalyzer {
  /** The scope that encloses the query. */
  private final Scope scope;

  private final AnalysisContext context;
  private final Coercer coercer;

  public QueryAnalyzer(Scope scope) {
    this.scope = scope;
    context = scope.getContext();
    coercer = context.getCoercer();
  }

  public QueryResult analyzeQuery(Query query) {
    return analyzeQuery(query, null);
  }

  /** {@code recursion} is not null for the definition of an element of WITH RECURSIVE. */
  private QueryResult analyzeQuery(Query query, @Nullable RecursionAnalyzer recursion) {
    return context.analyzeNested(
        () ->
            analyzeWith(
                query.with(), inner -> new QueryAnalyzer(inner).analyzeBody(query, recursion)));
  }

  /** Analyzes a WITH clause, and then runs {@code bodyAnalysis} in the scope that it defines. */
  public QueryResult analyzeWith(
      List<Query.CommonTable> with, Function<Scope, QueryResult> bodyAnalysis) {
    Scope bodyScope = scope;
    Set<String> names = new HashSet<>();
    List<CommonTable> tables = new ArrayList<>();
    for (Query.CommonTable element : with) {
      String subject = "WITH query name \"" + element.name().name() + "\"";
      if (!names.add(element.name().name())) {
        throw createError(
            SqlState.DUPLICATE_ALIAS,
            subject + " specified more than once",
            element.name().position());
      }
      if (names.size() > SyntaxLimits.MAX_DEPTH) {
        throw SyntaxLimits.createDepthError();
      }
      QueryResult definition =
          element.isRecursive()
              ? new QueryAnalyzer(
                      RecursionAnalyzer.declareNames(
                          bodyScope, with.subList(tables.size(), with.size())))
                  .analyzeQuery(element.query(), new RecursionAnalyzer(context, element))
              : new QueryAnalyzer(bodyScope).analyzeQuery(element.query());
      List<String> columnNames =
          FromClauseAnalyzer.renameColumns(definition.getNames(), element.columns(), subject);
      tables.add(
          new CommonTable(
              context, definition.createPlan(context), columnNames, element.isMaterialized()));
      bodyScope = bodyScope.withCommonTable(element.name().name(), tables.getLast());
    }
    QueryResult result = bodyAnalysis.apply(bodyScope);
    for (CommonTable table : tables.reversed()) {
      result = result.withInput(table.bindScans(result.input()));
    }
    return result;
  }

  private QueryResult analyzeBody(Query query, @Nullable RecursionAnalyzer recursion) {
    if (query.locking() != null && !(query.body() instanceof Query.Select)) {
      throw createError(
          SqlState.FEATURE_NOT_SUPPORTED,
          query.locking().clause() + " is not allowed with VALUES, UNION, INTERSECT or EXCEPT");
    }
    QueryResult result =
        switch (query.body()) {
          case Query.Select select -> SelectAnalyzer.analyzeSelect(scope, select, query);
          case Query.Values values -> sortResult(analyzeValues(values), query.orderBy());
          case Query.SetOperation operation ->
              sortResult(analyzeSetOperation(operation, recursion), query.orderBy());
        };
    Expression count = analyzeRowCount(query.limit(), Clause.LIMIT);
    Expression offset = analyzeRowCount(query.offset(), Clause.OFFSET);
    if (count != null || offset != null) {
      result = result.withInput(new PlanNode.Limit(result.input(), count, offset));
    }
    ProjectionBuilder projection = new ProjectionBuilder(context, result.input());
    List<Output> outputs = result.outputs().stream().map(projection::addOutput).toList();
    return new QueryResult(projection.buildPlan(), outputs, result.ordering());
  }

  private @Nullable Expression analyzeRowCount(@Nullable ValueExpression rowCount, Clause clause) {
    if (rowCount == null || rowCount instanceof NullLiteral) {
      return null;
    }
    Operand operand =
        new ExpressionAnalyzer(scope.createChild().withClause(clause)).analyzeOperand(rowCount);
    return coercer.coerceArgument(operand, DataType.BIGINT, clause.getDescription());
  }

  /** Applies an ORDER BY that can name only the result columns. */
  private QueryResult sortResult(QueryResult result, List<SortItem> orderBy) {
    if (orderBy.isEmpty()) {
      return result;
    }
    List<Field> fields =
        result.outputs().stream()
            .map(
                output ->
                    new Field(output.name(), ((ColumnReference) output.expression()).column()))
            .toList();
    Scope resultScope =
        scope.createChild().withVariables(List.of(new RangeVariable(null, fields, true)));
    OutputList outputs = new OutputList(resultScope, result.outputs());
    List<Ordering> orderings = new ArrayList<>();
    for (SortItem item : orderBy) {
      int index = outputs.resolveSortItem(item.expression(), "ORDER BY");
      if (!outputs.isVisible(index)) {
        throw createError(
                SqlState.FEATURE_NOT_SUPPORTED,
                "invalid UNION/INTERSECT/EXCEPT ORDER BY clause",
                AnalysisErrors.getStartPosition(item.expression()))
            .withField(
                ErrorField.DETAIL,
                "Only result column names can be used, not expressions or functions.");
      }
      orderings.add(Ordering.createForItem(item, outputs.getExpression(index)));
    }
    List<SortKey> keys = new ProjectionBuilder(context, result.input()).addSortKeys(orderings);
    return new QueryResult(new PlanNode.Sort(result.input(), keys), result.outputs(), keys);
  }

  private QueryResult analyzeValues(Query.Values values) {
    checkRowLengths(values);
    ExpressionAnalyzer expressions =
        new ExpressionAnalyzer(scope.createChild().withClause(Clause.VALUES));
    List<List<Operand>> rows = values.rows().stream().map(expressions::analyzeOperands).toList();
    List<Column> columns = new ArrayList<>();
    List<Output> outputs = new ArrayList<>();
    for (Operand first : rows.getFirst()) {
      int index = columns.size();
      DataType type =
          Coercer.chooseCommonType(rows.stream().map(row -> row.get(index)).toList(), "VALUES");
      Column column = context.createColumn(OutputNames.getValuesColumnName(index), type);
      columns.add(column);
      outputs.add(new Output(column.name(), new ColumnReference(column), first.position()));
    }
    List<List<Expression>> typedRows = rows.stream().map(row -> coerceRow(row, columns)).toList();
    return new QueryResult(createValuesPlan(context, List.copyOf(columns), typedRows), outputs);
  }

  private List<Expression> coerceRow(List<Operand> row, List<Column> columns) {
    return IntStream.range(0, row.size())
        .mapToObj(index -> coercer.coerce(row.get(index), columns.get(index).type()))
        .toList();
  }

  public static void checkRowLengths(Query.Values values) {
    for (List<ValueExpression> row : values.rows()) {
      ColumnLimits.checkOutputCount(row.size());
      if (row.size() != values.rows().getFirst().size()) {
        throw createError(
            SqlState.SYNTAX_ERROR,
            "VALUES lists must all be the same length",
            AnalysisErrors.getStartPosition(row.getFirst()));
      }
    }
  }

  /** Returns the plan of literal rows. Rows with subqueries or outer columns become projections. */
  public static PlanNode createValuesPlan(
      AnalysisContext context, List<Column> columns, List<List<Expression>> rows) {
    if (rows.stream().flatMap(List::stream).allMatch(Trees::isSelfContained)) {
      return new PlanNode.Values(columns, rows);
    }
    if (rows.size() == 1) {
      return new PlanNode.Project(RowSource.SINGLE_ROW, columns, rows.getFirst());
    }
    return new PlanNode.UnionAll(
        rows.stream()
            .<PlanNode>map(
                row ->
                    new PlanNode.Project(RowSource.SINGLE_ROW, context.copyColumns(columns), row))
            .toList(),
        columns);
  }

  private QueryResult analyzeSetOperation(
      Query.SetOperation operation, @Nullable RecursionAnalyzer recursion) {
    String operator = operation.operator().name();
    QueryResult left = analyzeQuery(operation.left());
    Scope rightScope =
        recursion != null && operation.operator() == Query.SetOperator.UNION
            ? recursion.declareWorkingTable(scope, left)
            : scope;
    QueryResult right = new QueryAnalyzer(rightScope).analyzeQuery(operation.right());
    List<Output> leftOutputs = left.outputs();
    List<Output> rightOutputs = right.outputs();
    if (leftOutputs.isEmpty() && rightOutputs.isEmpty()) {
      throw DatabaseException.createUnsupported(operator + " of queries without columns");
    }
    if (leftOutputs.size() != rightOutputs.size()) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          "each " + operator + " query must have the same number of columns",
          rightOutputs.isEmpty() ? AnalysisErrors.NO_POSITION : rightOutputs.getFirst().position());
    }
    List<Column> columns =
        IntStream.range(0, leftOutputs.size())
            .mapToObj(
                index -> {
                  List<Operand> values =
                      List.of(
                          leftOutputs.get(index).toOperand(), rightOutputs.get(index).toOperand());
                  return context.createColumn(
                      leftOutputs.get(index).name(), Coercer.chooseCommonType(values, operator));
                })
            .toList();
    if (recursion != null && recursion.readsWorkingTable()) {
      List<Column> workingColumns = recursion.checkColumns(columns);
      return QueryResult.createForPlan(
          recursion.createPlan(
              convertOperand(left, workingColumns),
              convertOperand(right, workingColumns),
              operation.isAll()),
          leftOutputs);
    }
    PlanNode leftPlan = convertOperand(left, columns);
    PlanNode rightPlan = convertOperand(right, columns);
    PlanNode plan;
    if (operation.operator() == Query.SetOperator.UNION) {
      PlanNode union = new PlanNode.UnionAll(List.of(leftPlan, rightPlan), columns);
      plan = operation.isAll() ? union : new PlanNode.Aggregate(union, columns, List.of());
    } else {
      plan =
          new PlanNode.SetOperation(
              PlanNode.SetOperator.valueOf(operator),
              operation.isAll(),
              leftPlan,
              rightPlan,
              columns);
    }
    return QueryResult.createForPlan(plan, leftOutputs);
  }

  private PlanNode convertOperand(QueryResult operand, List<Column> columns) {
    List<Output> converted = new ArrayList<>();
    for (Output output : operand.outputs()) {
      DataType type = columns.get(converted.size()).type();
      converted.add(output.withExpression(coercer.coerce(output.toOperand(), type)));
    }
    return operand.withOutputs(converted).createPlan(context);
  }
}

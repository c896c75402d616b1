package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.query.ExpressionAnalyzer;
import io.lepanto.sql.analyzer.query.QueryAnalyzer;
import io.lepanto.sql.analyzer.result.AnalyzedCopy;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.analyzer.result.AnalyzedStatement.Command;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.typing.Coercer;
import io.lepanto.sql.analyzer.typing.OverloadResolver;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.SelectItem;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.ast.ValueExpression.ColumnName;
import io.lepanto.sql.ast.ValueExpression.Wildcard;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.security.Privilege;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/**
 * Resolves the names and types of a syntax tree by PostgreSQL's rules, and builds its logical plan.
 * An instance is immutable, so all sessions can share one.
 */
public final class Analyzer {
  private final OverloadResolver overloads;

  /** Creates an analyzer that resolves functions and operators against {@code signatures}. */
  public Analyzer(Collection<FunctionSignature> signatures) {
    overloads = new OverloadResolver(signatures);
  }

  /**
   * Analyzes a query or a write.
   *
   * @param parameterTypes the types that the client declared. The type of a parameter that is
   *     {@link DataType#UNKNOWN} or beyond the end of the list is inferred from its context.
   */
  public AnalyzedStatement analyzeStatement(
      DataStatement statement, Catalog catalog, List<DataType> parameterTypes) {
    AnalysisContext context =
        new AnalysisContext(catalog, overloads, new Coercer(parameterTypes, true));
    return analyzeStatement(statement, context);
  }

  private static AnalyzedStatement analyzeStatement(
      DataStatement statement, AnalysisContext context) {
    QueryAnalyzer queries = new QueryAnalyzer(Scope.createRoot(context, null));
    return switch (statement) {
      case Query query -> context.createStatement(Command.SELECT, queries.analyzeQuery(query));
      case DataStatement.Insert insert ->
          context.createStatement(
              Command.INSERT,
              queries.analyzeWith(
                  insert.with(), scope -> new InsertAnalyzer(scope, insert).analyzeInsert()));
      case DataStatement.Update update ->
          context.createStatement(
              Command.UPDATE,
              queries.analyzeWith(
                  update.with(), scope -> UpdateAnalyzer.analyzeUpdate(scope, update)));
      case DataStatement.Delete delete ->
          context.createStatement(
              Command.DELETE,
              queries.analyzeWith(
                  delete.with(), scope -> UpdateAnalyzer.analyzeDelete(scope, delete)));
    };
  }

  /** Analyzes the arguments of EXECUTE into a plan of one row that has {@code parameterTypes}. */
  public PlanNode.Values analyzeArguments(
      Statement.Execute execute, Catalog catalog, List<DataType> parameterTypes) {
    if (execute.arguments().size() != parameterTypes.size()) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          "wrong number of parameters for prepared statement \"%s\": expected=%d, actual=%d"
              .formatted(execute.name(), parameterTypes.size(), execute.arguments().size()));
    }
    AnalysisContext context = createUtilityContext(catalog);
    ExpressionAnalyzer expressions =
        new ExpressionAnalyzer(Scope.createRoot(context, null).withClause(Clause.VALUES));
    List<Expression> row = new ArrayList<>();
    for (DataType type : parameterTypes) {
      row.add(
          context
              .getCoercer()
              .coerceArgument(
                  expressions.analyzeOperand(execute.arguments().get(row.size())),
                  type,
                  "EXECUTE"));
    }
    return new PlanNode.Values(
        parameterTypes.stream().map(type -> context.createColumn("argument", type)).toList(),
        List.of(row));
  }

  /** Analyzes the table, columns and query of a COPY, but not its options. */
  public AnalyzedCopy analyzeCopy(Statement.Copy copy, Catalog catalog) {
    AnalysisContext context = createUtilityContext(catalog);
    RelationName table = copy.table();
    if (table != null && copy.isFrom()) {
      return analyzeCopyFrom(
          new WritePlanner(context, context.getWritableTable(table)), copy.columns(), context);
    }
    DataStatement query =
        table == null
            ? Objects.requireNonNull(copy.query())
            : createCopyQuery(table, copy.columns());
    AnalyzedStatement statement = analyzeStatement(query, context);
    if (!statement.returnsRows()) {
      throw createError(SqlState.FEATURE_NOT_SUPPORTED, "COPY query must have a RETURNING clause");
    }
    return new AnalyzedCopy(statement, statement.columnNames(), statement.listColumnTypes());
  }

  private static Query createCopyQuery(RelationName table, List<Identifier> columns) {
    List<SelectItem> items =
        columns.isEmpty()
            ? List.of(new SelectItem(new Wildcard(List.of(), table.position()), null))
            : columns.stream()
                .map(
                    column ->
                        new SelectItem(
                            new ColumnName(List.of(), column.name(), column.position()), null))
                .toList();
    return new Query(Query.Select.createTableQuery(items, table));
  }

  private static AnalyzedCopy analyzeCopyFrom(
      WritePlanner writes, List<Identifier> names, AnalysisContext context) {
    List<Column> columns = new ArrayList<>();
    Map<Integer, Expression> values = new HashMap<>();
    for (int index : writes.resolveColumnList(names)) {
      ColumnDescriptor target = writes.getTable().columns().get(index);
      columns.add(context.createColumn(target.name(), target.type()));
      values.put(index, new ColumnReference(columns.getLast()));
    }
    List<Column> inputColumns = new ArrayList<>(columns);
    inputColumns.add(context.createColumn("line_number", DataType.BIGINT));
    writes.requirePrivilege(Privilege.INSERT, values.keySet());
    PlanNode input = new PlanNode.GatewayInput(AnalyzedCopy.INPUT_NAME, List.copyOf(inputColumns));
    return new AnalyzedCopy(
        writes.createCopyInsert(input, values),
        columns.stream().map(Column::name).toList(),
        columns.stream().map(Column::type).toList());
  }

  /**
   * Analyzes DDL.
   *
   * @param idGenerator yields ids that the cluster has never used, for tables and versions
   * @param defaultEvaluator turns the default of an added column, unless that is volatile, into the
   *     constant for existing rows. Any other result makes the statement copy the table.
   */
  public AnalyzedDefinition analyzeDefinition(
      DefinitionStatement statement,
      Catalog catalog,
      LongSupplier idGenerator,
      UnaryOperator<Expression> defaultEvaluator) {
    return new DefinitionAnalyzer(createUtilityContext(catalog), idGenerator, defaultEvaluator)
        .analyzeDefinition(statement);
  }

  /** Analyzes DDL without evaluating defaults. */
  public AnalyzedDefinition analyzeDefinition(
      DefinitionStatement statement, Catalog catalog, LongSupplier idGenerator) {
    return analyzeDefinition(statement, catalog, idGenerator, UnaryOperator.identity());
  }

  /** {@code nameFormatter} returns the SQL that names a relation of {@code catalog}. */
  public StoredSqlPrinter createPrinter(Catalog catalog, Function<Relation, String> nameFormatter) {
    return new StoredSqlPrinter(createUtilityContext(catalog), nameFormatter);
  }

  private AnalysisContext createUtilityContext(Catalog catalog) {
    return new AnalysisContext(catalog, overloads, new Coercer(List.of(), false));
  }
}

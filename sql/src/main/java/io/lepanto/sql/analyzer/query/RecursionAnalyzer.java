package io.lepanto.sql.analyzer.query;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.CommonTable;
import io.lepanto.sql.analyzer.scope.Output;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.typing.Coercer;
import io.lepanto.sql.analyzer.typing.TypeRules;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.parser.SyntaxLimits;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Analyzes the reference of one element of WITH RECURSIVE to itself, its working table. */
final class RecursionAnalyzer {
  private final AnalysisContext context;
  private final Query.CommonTable element;
  private List<Column> columns = List.of();
  private @Nullable CommonTable workingTable;

  RecursionAnalyzer(AnalysisContext context, Query.CommonTable element) {
    this.context = context;
    this.element = element;
  }

  /** Returns the scope of the first of {@code elements}, in which all their names hide tables. */
  static Scope declareNames(Scope outerScope, List<Query.CommonTable> elements) {
    if (elements.size() > SyntaxLimits.MAX_DEPTH) {
      throw SyntaxLimits.createDepthError();
    }
    AnalysisContext context = outerScope.getContext();
    CommonTable later =
        CommonTable.createUnreadable(
            context,
            () -> DatabaseException.createUnsupported("a reference to a later WITH query"));
    Scope scope = outerScope;
    for (Query.CommonTable element : elements) {
      scope = scope.withCommonTable(element.name().name(), later);
    }
    Query.CommonTable first = elements.getFirst();
    return scope.withCommonTable(
        first.name().name(),
        CommonTable.createUnreadable(
            context, () -> createError(first, "outside the second operand of its UNION")));
  }

  /** Returns the scope of the recursive term. */
  Scope declareWorkingTable(Scope scope, QueryResult initial) {
    columns = initial.outputs().stream().map(this::createColumn).toList();
    String name = element.name().name();
    List<String> names =
        FromClauseAnalyzer.renameColumns(
            initial.getNames(), element.columns(), "WITH query name \"" + name + "\"");
    workingTable = new CommonTable(context, new PlanNode.Values(columns, List.of()), names, false);
    return scope.withCommonTable(name, workingTable);
  }

  private Column createColumn(Output output) {
    DataType type = Coercer.chooseCommonType(List.of(output.toOperand()), "UNION");
    return context.createColumn(output.name(), TypeRules.getUnconstrainedType(type));
  }

  boolean readsWorkingTable() {
    return workingTable != null && workingTable.getScanCount() > 0;
  }

  /** Returns the columns of the working table, or fails if the union needs other types. */
  List<Column> checkColumns(List<Column> unionColumns) {
    for (int index = 0; index < columns.size(); index++) {
      DataType initialType = TypeRules.getBaseType(columns.get(index).type());
      DataType unionType = TypeRules.getBaseType(unionColumns.get(index).type());
      if (!initialType.equals(unionType)) {
        throw AnalysisErrors.createError(
            SqlState.DATATYPE_MISMATCH,
            "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall"
                .formatted(element.name().name(), index + 1, initialType, unionType),
            element.name().position());
      }
    }
    return columns;
  }

  PlanNode createPlan(PlanNode initial, PlanNode step, boolean isAll) {
    CommonTable table = Objects.requireNonNull(workingTable);
    Query query = element.query();
    if (table.getScanCount() > 1) {
      throw createError(element, "more than once");
    } else if (!findScan(step, table.getId())) {
      throw createError(element, "within a subquery");
    } else if (!query.orderBy().isEmpty() || query.limit() != null || query.offset() != null) {
      throw DatabaseException.createUnsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
    }
    return new PlanNode.RecursiveUnion(
        table.getId(),
        initial,
        step,
        columns,
        isAll ? List.of() : Expressions.createReferences(columns));
  }

  /** Returns whether {@code node} reads the working table, and fails if it must not. */
  private boolean findScan(PlanNode node, int cteId) {
    List<PlanNode> inputs = node.getInputs();
    for (int index = 0; index < inputs.size(); index++) {
      if (findScan(inputs.get(index), cteId)) {
        if (needsAllRows(node, index == 0)) {
          throw createError(element, "under an aggregate, an outer join, INTERSECT ALL or EXCEPT");
        }
        return true;
      }
    }
    return node instanceof PlanNode.CteScan scan && scan.cteId() == cteId;
  }

  private static boolean needsAllRows(PlanNode node, boolean isLeftInput) {
    return switch (node) {
      case PlanNode.Aggregate aggregate -> !aggregate.aggregates().isEmpty();
      case PlanNode.Join join ->
          join.type() == JoinType.FULL
              || join.type() == (isLeftInput ? JoinType.RIGHT : JoinType.LEFT);
      case PlanNode.SetOperation operation ->
          operation.isAll()
              || (operation.operator() == PlanNode.SetOperator.EXCEPT && !isLeftInput);
      default -> false;
    };
  }

  private static DatabaseException createError(Query.CommonTable element, String location) {
    return AnalysisErrors.createError(
        SqlState.INVALID_RECURSION,
        "recursive reference to query \"%s\" must not appear %s"
            .formatted(element.name().name(), location),
        element.name().position());
  }
}

package io.lepanto.sql.explain;

import static io.lepanto.sql.explain.ExpressionPrinter.formatColumn;
import static io.lepanto.sql.explain.ExpressionPrinter.formatExpression;
import static io.lepanto.sql.explain.ExpressionPrinter.formatList;

import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats a plan as the indented lines of EXPLAIN. */
public final class PlanPrinter {
  private static final String CHILD_MARKER = "-> ";

  private final boolean isVerbose;
  private final Function<PlanNode, List<String>> annotator;
  private final List<String> lines = new ArrayList<>();

  private PlanPrinter(boolean isVerbose, Function<PlanNode, List<String>> annotator) {
    this.isVerbose = isVerbose;
    this.annotator = annotator;
  }

  /**
   * Returns the lines of {@code plan}.
   *
   * @param isVerbose whether to list the output columns of every node
   * @param annotator gives extra lines for a node, such as its measured row count
   */
  public static List<String> formatPlan(
      Plan plan, boolean isVerbose, Function<PlanNode, List<String>> annotator) {
    PlanPrinter printer = new PlanPrinter(isVerbose, annotator);
    int parameterNumber = plan.parameterTypes().size();
    for (PlanNode initPlan : plan.initPlans()) {
      printer.lines.add("InitPlan $" + ++parameterNumber);
      printer.addNode(initPlan, "  " + CHILD_MARKER);
    }
    printer.addNode(plan.root(), "");
    return List.copyOf(printer.lines);
  }

  private void addNode(PlanNode node, String prefix) {
    lines.add(prefix + describeNode(node));
    String indent = " ".repeat(prefix.length() + 2);
    if (node instanceof PlanNode.Scan scan && scan.filter() != null) {
      lines.add(indent + "Filter: " + formatExpression(scan.filter()));
    }
    if (node instanceof PlanNode.Join join && join.condition() != null) {
      lines.add(indent + "Join Filter: " + formatExpression(join.condition()));
    }
    if (isVerbose) {
      lines.add(indent + "Output: " + formatColumns(node.getOutputs()));
    }
    annotator.apply(node).forEach(line -> lines.add(indent + line));
    node.getInputs().forEach(input -> addNode(input, indent + CHILD_MARKER));
  }

  private static String describeNode(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan ->
          "Scan " + describeTable(scan.table()) + " (" + formatColumns(scan.columns()) + ")";
      case PlanNode.Values values -> "Values (rows=" + values.rows().size() + ")";
      case PlanNode.TableFunction call ->
          "Function Scan "
              + call.function().name()
              + "("
              + formatList(call.arguments(), ExpressionPrinter::formatExpression)
              + ")";
      case PlanNode.GatewayInput input -> "Gateway Input " + input.name();
      case PlanNode.CteScan scan ->
          "CTE Scan " + scan.cteId() + " (" + formatColumns(scan.columns()) + ")";
      case PlanNode.With with -> "With CTE " + with.cteId();
      case PlanNode.Filter filter -> "Filter " + formatExpression(filter.condition());
      case PlanNode.Project project ->
          "Project ("
              + formatList(
                  IntStream.range(0, project.columns().size()).boxed().toList(),
                  index -> describeProjection(project, index))
              + ")";
      case PlanNode.Join join -> describeJoin(join);
      case PlanNode.Aggregate aggregate ->
          "Aggregate"
              + formatClause("", aggregate.aggregates(), PlanPrinter::describeAggregate)
              + formatClause(
                  "GROUP BY ", aggregate.groupColumns(), ExpressionPrinter::formatColumn);
      case PlanNode.Expand expand -> "Expand (copies=" + expand.projections().size() + ")";
      case PlanNode.Window window ->
          "Window"
              + formatClause(
                  "",
                  window.calls(),
                  call ->
                      describeCall(call.output(), call.function(), formatColumns(call.arguments())))
              + formatClause("PARTITION BY ", window.partitionBy(), ExpressionPrinter::formatColumn)
              + formatClause("ORDER BY ", window.orderBy(), PlanPrinter::describeSortKey);
      case PlanNode.RecursiveUnion union ->
          "Recursive Union%s as CTE %d"
              .formatted(union.distinctKeys().isEmpty() ? " All" : "", union.cteId());
      case PlanNode.UnionAll _ -> "Union All";
      case PlanNode.SetOperation operation ->
          operation.operator() + (operation.isAll() ? " ALL" : "");
      case PlanNode.Sort sort -> "Sort " + formatList(sort.keys(), PlanPrinter::describeSortKey);
      case PlanNode.Limit limit ->
          "Limit "
              + (limit.count() == null ? "ALL" : formatExpression(limit.count()))
              + (limit.offset() == null ? "" : " OFFSET " + formatExpression(limit.offset()));
      case PlanNode.Write write ->
          (write.oldKey().isEmpty() ? "Insert" : write.newRow().isEmpty() ? "Delete" : "Update")
              + " on "
              + describeTable(write.table())
              + write.referenceChecks().stream()
                  .map(check -> ", check " + check.description().constraintName())
                  .collect(Collectors.joining());
    };
  }

  private static String formatColumns(List<Column> columns) {
    return formatList(columns, ExpressionPrinter::formatColumn);
  }

  private static <T> String formatClause(
      String keywords, List<T> elements, Function<T, String> formatter) {
    return elements.isEmpty() ? "" : " " + keywords + formatList(elements, formatter);
  }

  private static String describeTable(TableDescriptor table) {
    return table.isIndex() ? "index " + table.primaryKeyName() : table.name();
  }

  private static String describeProjection(PlanNode.Project project, int index) {
    Column column = project.columns().get(index);
    Expression expression = project.expressions().get(index);
    return formatColumn(column)
        + (expression.equals(new ColumnReference(column))
            ? ""
            : " := " + formatExpression(expression));
  }

  private static String describeJoin(PlanNode.Join join) {
    return (join.keys().isEmpty() ? "Nested Loop Join " : "Hash Join ")
        + join.type()
        + formatClause(
            "ON ",
            join.keys(),
            key ->
                formatColumn(key.left())
                    + (key.nullsAreEqual() ? " IS NOT DISTINCT FROM " : " = ")
                    + formatColumn(key.right()))
        + (join.mark() == null ? "" : " AS " + formatColumn(join.mark()));
  }

  private static String describeAggregate(AggregateCall call) {
    String arguments =
        (call.isDistinct() ? "DISTINCT " : "")
            + formatColumns(call.arguments())
            + formatClause("ORDER BY ", call.orderBy(), PlanPrinter::describeSortKey);
    return describeCall(call.output(), call.function(), arguments)
        + (call.filter() == null ? "" : " FILTER " + formatColumn(call.filter()));
  }

  private static String describeCall(Column output, FunctionSignature function, String arguments) {
    return formatColumn(output) + " := " + function.name() + "(" + arguments + ")";
  }

  private static String describeSortKey(SortKey key) {
    String nullOrder =
        key.nullsFirst() == key.isDescending()
            ? ""
            : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST";
    return formatColumn(key.column()) + (key.isDescending() ? " DESC" : "") + nullOrder;
  }
}

package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.CteScan;
import io.lepanto.sql.plan.PlanNode.Expand;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.GatewayInput;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import io.lepanto.sql.plan.PlanNode.Limit;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.RecursiveUnion;
import io.lepanto.sql.plan.PlanNode.Scan;
import io.lepanto.sql.plan.PlanNode.SetOperation;
import io.lepanto.sql.plan.PlanNode.Sort;
import io.lepanto.sql.plan.PlanNode.TableFunction;
import io.lepanto.sql.plan.PlanNode.Unary;
import io.lepanto.sql.plan.PlanNode.UnionAll;
import io.lepanto.sql.plan.PlanNode.Values;
import io.lepanto.sql.plan.PlanNode.Window;
import io.lepanto.sql.plan.PlanNode.With;
import io.lepanto.sql.plan.PlanNode.Write;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.SortKey;
import io.lepanto.sql.plan.WindowCall;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes the columns, aggregates, window calls and outer joins that nothing reads. The input of an
 * operator that stores or exchanges rows, and the output of a join, are narrowed to exactly what is
 * needed.
 */
final class ColumnPruner {
  /** For each WITH query, the indexes of the columns that some scan reads. */
  private final Map<Integer, Set<Integer>> usedCteColumns = new HashMap<>();

  private ColumnPruner() {}

  static PlanNode pruneColumns(PlanNode root) {
    return new ColumnPruner().pruneExactly(root, root.getOutputs());
  }

  private PlanNode pruneExactly(PlanNode node, List<Column> columns) {
    return Plans.selectColumns(pruneNode(node, Set.copyOf(columns)), columns);
  }

  /** Returns a plan that emits those outputs of {@code node} that are in {@code required}. */
  private PlanNode pruneNarrowly(PlanNode node, Set<Column> required) {
    return pruneExactly(node, Plans.selectMatching(node.getOutputs(), required::contains));
  }

  private static Set<Column> addColumns(Set<Column> required, Collection<Column> more) {
    return Set.copyOf(Plans.concatenate(required, more));
  }

  private static <T> List<T> selectIndexes(List<T> elements, Collection<Integer> indexes) {
    return indexes.stream().map(elements::get).toList();
  }

  /**
   * Returns a plan that emits at least the outputs of {@code node} that are in {@code required}.
   */
  private PlanNode pruneNode(PlanNode node, Set<Column> required) {
    List<Column> outputs = node.getOutputs();
    List<Integer> indexes =
        IntStream.range(0, outputs.size())
            .filter(index -> required.contains(outputs.get(index)) || isVolatileOutput(node, index))
            .boxed()
            .toList();
    List<Column> columns = selectIndexes(outputs, indexes);
    Function<List<List<Expression>>, List<List<Expression>>> pruneRows =
        rows -> rows.stream().map(row -> selectIndexes(row, indexes)).toList();
    return switch (node) {
      case TableFunction _, GatewayInput _, SetOperation _ -> node;
      case Scan scan -> new Scan(scan.table(), scan.tableColumns(), columns, scan.filter());
      case Values values -> new Values(columns, pruneRows.apply(values.rows()));
      case CteScan scan -> {
        usedCteColumns.computeIfAbsent(scan.cteId(), _ -> new TreeSet<>()).addAll(indexes);
        yield new Project(scan, columns, Expressions.createReferences(columns));
      }
      case RecursiveUnion _ ->
          PlanTrees.mapInputs(node, input -> pruneExactly(input, input.getOutputs()));
      case With with -> pruneWith(with, required);
      case Project project ->
          pruneExpressionInput(
              new Project(project.input(), columns, selectIndexes(project.expressions(), indexes)),
              Set.of());
      case Expand expand ->
          pruneExpressionInput(
              new Expand(expand.input(), columns, pruneRows.apply(expand.projections())), Set.of());
      case Filter filter -> pruneExpressionInput(filter, required);
      case Limit limit ->
          PlanTrees.replaceInput(
              limit,
              limit.input() instanceof Sort
                  ? pruneNode(limit.input(), required)
                  : pruneNarrowly(limit.input(), required));
      case Sort sort ->
          new Sort(
              pruneNarrowly(sort.input(), addColumns(required, listSortColumns(sort.keys()))),
              sort.keys());
      case Write write ->
          PlanTrees.replaceInput(
              write,
              pruneNode(
                  write.input(),
                  addColumns(
                      addColumns(
                          required,
                          write.referenceChecks().stream()
                              .flatMap(check -> check.listInputs().stream())
                              .toList()),
                      Plans.concatenate(write.oldKey(), write.listInsertedColumns()))));
      case Aggregate aggregate -> pruneAggregate(aggregate, required);
      case Window window -> pruneWindow(window, required);
      case Join join -> Plans.selectColumns(pruneJoin(join, required), columns);
      case UnionAll union ->
          new UnionAll(
              union.inputs().stream()
                  .map(input -> pruneExactly(input, selectIndexes(input.getOutputs(), indexes)))
                  .toList(),
              columns);
    };
  }

  /** A volatile function may be called for its side effect. */
  private static boolean isVolatileOutput(PlanNode node, int index) {
    return node instanceof Project project
        && Expressions.isVolatile(project.expressions().get(index));
  }

  private PlanNode pruneExpressionInput(Unary node, Set<Column> passedThrough) {
    Set<Column> required =
        addColumns(passedThrough, Expressions.listColumns(PlanTrees.getExpressions(node)));
    return PlanTrees.replaceInput(node, pruneNode(node.input(), required));
  }

  private static List<Column> listSortColumns(List<SortKey> keys) {
    return keys.stream().map(SortKey::column).toList();
  }

  private PlanNode pruneWith(With with, Set<Column> required) {
    PlanNode body = pruneNode(with.body(), required);
    Set<Integer> indexes = usedCteColumns.remove(with.cteId());
    if (indexes == null) {
      return body;
    }
    return new With(
        with.cteId(),
        pruneExactly(with.definition(), selectIndexes(with.definition().getOutputs(), indexes)),
        Plans.rewriteBottomUp(
            body,
            node ->
                node instanceof CteScan scan && scan.cteId() == with.cteId()
                    ? new CteScan(scan.cteId(), selectIndexes(scan.columns(), indexes))
                    : node));
  }

  private PlanNode pruneAggregate(Aggregate aggregate, Set<Column> required) {
    List<AggregateCall> calls =
        Plans.selectMatching(aggregate.aggregates(), call -> required.contains(call.output()));
    if (calls.isEmpty() && aggregate.groupColumns().isEmpty()) {
      return new Values(List.of(), List.of(List.of()));
    }
    Set<Column> inputs = new HashSet<>(aggregate.groupColumns());
    calls.forEach(call -> inputs.addAll(call.listInputs()));
    return new Aggregate(pruneNode(aggregate.input(), inputs), aggregate.groupColumns(), calls);
  }

  private PlanNode pruneWindow(Window window, Set<Column> required) {
    List<WindowCall> calls =
        Plans.selectMatching(window.calls(), call -> required.contains(call.output()));
    if (calls.isEmpty()) {
      return pruneNode(window.input(), required);
    }
    Set<Column> inputs = new HashSet<>(required);
    inputs.addAll(window.partitionBy());
    inputs.addAll(listSortColumns(window.orderBy()));
    for (WindowCall call : calls) {
      inputs.addAll(call.arguments());
      Stream.of(call.filter(), call.frame().start().operand(), call.frame().end().operand())
          .filter(Objects::nonNull)
          .forEach(inputs::add);
    }
    return new Window(
        pruneNarrowly(window.input(), inputs), window.partitionBy(), window.orderBy(), calls);
  }

  /** Returns the input of which {@code join} emits each row exactly once, or null. */
  private static @Nullable PlanNode findPreservedInput(Join join) {
    return switch (join.type()) {
      case SINGLE, MARK -> join.left();
      case LEFT ->
          PlanProperties.isUnique(join.keys().stream().map(JoinKey::right).toList(), join.right())
              ? join.left()
              : null;
      case RIGHT ->
          PlanProperties.isUnique(join.keys().stream().map(JoinKey::left).toList(), join.left())
              ? join.right()
              : null;
      default -> null;
    };
  }

  private PlanNode pruneJoin(Join join, Set<Column> required) {
    PlanNode preserved = findPreservedInput(join);
    if (preserved != null
        && Set.copyOf(preserved.getOutputs())
            .containsAll(Plans.selectMatching(join.getOutputs(), required::contains))) {
      return pruneNode(preserved, required);
    }
    Set<Column> inputs = new HashSet<>(required);
    inputs.addAll(Expressions.listColumns(PlanTrees.getExpressions(join)));
    join.keys().forEach(key -> inputs.addAll(List.of(key.left(), key.right())));
    if (join.type() == JoinType.LATERAL) {
      inputs.addAll(Expressions.listColumns(PlanTrees.getExpressions(join.right())));
      inputs.addAll(join.right().getOutputs());
    }
    return PlanTrees.mapInputs(join, input -> pruneNarrowly(input, inputs));
  }
}

package io.lepanto.dataflow.executor;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.PlanNodes;
import io.lepanto.operator.Columns;
import io.lepanto.operator.expression.RowEvaluator;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.analyzer.query.SequenceCalls;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes currval and lastval see the value that their own row has drawn, and not that of a later
 * row.
 */
final class SequenceOrder {
  private static final Set<String> READER_NAMES = Set.of("currval", "lastval");
  private static final Set<String> WRITER_NAMES = Set.of("nextval", "setval");

  private SequenceOrder() {}

  /** Fails with 0A000 if one operator reads what another one draws for several rows. */
  static void checkPlan(Plan plan) {
    List<PlanNode> nodes = PlanNodes.listNodes(plan);
    if (plan.initPlans().isEmpty()
        && nodes.stream()
            .allMatch(
                node ->
                    node instanceof PlanNode.Project
                        || node instanceof PlanNode.Write
                        || (node instanceof PlanNode.Values values && values.rows().size() == 1))) {
      return;
    }
    List<Call> earlierCalls = new ArrayList<>();
    for (PlanNode node : nodes) {
      List<Call> calls = listCalls(node);
      if (observesAny(calls, earlierCalls) || observesAny(earlierCalls, calls)) {
        throw DatabaseException.createUnsupported(
            "currval or lastval of a sequence that another clause of the statement advances");
      }
      earlierCalls.addAll(calls);
    }
  }

  static boolean needsRowOrder(PlanNode.Project node) {
    List<Call> calls = listCalls(node);
    return observesAny(calls, calls);
  }

  /** Returns a projection that finishes each row before any driver of the task starts another. */
  static UnaryOperator<RowBatch> compileProjection(
      PlanNode.Project node, List<Column> layout, StatementContext context) {
    List<RowEvaluator> evaluators =
        node.expressions().stream().map(value -> RowEvaluator.compile(value, layout)).toList();
    RowBatch output = RowBatch.create(Columns.getRepresentations(node.columns()));
    Object taskLock = Objects.requireNonNull(context.sequences());
    return batch -> {
      output.clear();
      for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
        List<@Nullable Object> row = batch.getRow(rowIndex);
        List<@Nullable Object> values = new ArrayList<>();
        synchronized (taskLock) {
          evaluators.forEach(evaluator -> values.add(evaluator.evaluate(row, context)));
        }
        output.appendValues(values);
      }
      return output;
    };
  }

  private static boolean observesAny(List<Call> readers, List<Call> writers) {
    return readers.stream()
        .filter(reader -> READER_NAMES.contains(reader.function().name()))
        .anyMatch(
            reader ->
                writers.stream()
                    .anyMatch(
                        writer ->
                            WRITER_NAMES.contains(writer.function().name())
                                && mayShareSequence(reader, writer)));
  }

  private static boolean mayShareSequence(Call reader, Call writer) {
    return reader.arguments().isEmpty()
        || !(reader.arguments().getFirst() instanceof Expression.Constant name
            && writer.arguments().getFirst() instanceof Expression.Constant otherName)
        || name.equals(otherName);
  }

  private static List<Call> listCalls(PlanNode node) {
    return PlanTrees.getExpressions(node).stream()
        .flatMap(SequenceOrder::streamCalls)
        .distinct()
        .toList();
  }

  private static Stream<Call> streamCalls(Expression expression) {
    return Stream.concat(
        expression instanceof Call call && SequenceCalls.NAMES.contains(call.function().name())
            ? Stream.of(call)
            : Stream.empty(),
        ExpressionTrees.getOperands(expression).stream().flatMap(SequenceOrder::streamCalls));
  }
}

package io.lepanto.sql.optimizer;

import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.OrderedPlan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Limit;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.Sort;
import io.lepanto.sql.plan.PlanNode.Window;
import io.lepanto.sql.plan.PlanNode.With;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.SortKey;
import io.lepanto.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Keeps the order of a subquery where an operator above observes it, and drops it elsewhere. */
final class RowOrders {
  /** Window functions that count rows, and disregard both their frame and ties. */
  private static final Set<String> POSITION_FUNCTIONS =
      Set.of("row_number", "ntile", "lag", "lead");

  private static final Set<String> FRAME_VALUE_FUNCTIONS =
      Set.of("first_value", "last_value", "nth_value");

  private RowOrders() {}

  /** Removes the sorts whose order nothing observes. */
  static PlanNode removeSorts(PlanNode node, boolean isOrderObserved) {
    if (node instanceof Sort sort && !isOrderObserved) {
      return removeSorts(sort.input(), false);
    } else if (node instanceof With with) {
      return new With(
          with.cteId(),
          removeSorts(with.definition(), false),
          removeSorts(with.body(), isOrderObserved));
    }
    boolean observesInputOrder =
        switch (node) {
          case Filter _ -> isOrderObserved;
          case Project project ->
              isOrderObserved || project.expressions().stream().anyMatch(Expressions::callsNextval);
          case Join join -> isOrderObserved && join.type() == JoinType.LATERAL;
          case Limit _ -> true;
          case Window window -> window.partitionBy().isEmpty() && window.orderBy().isEmpty();
          case Aggregate aggregate ->
              aggregate.aggregates().stream().anyMatch(AggregateCall::observesInputOrder);
          default -> false;
        };
    return PlanTrees.mapInputs(node, input -> removeSorts(input, observesInputOrder));
  }

  /** Makes a window that moves or sorts its rows break ties by the order of its input. */
  static PlanNode rewriteNode(PlanNode node) {
    return node instanceof Window window
            && !(window.partitionBy().isEmpty() && window.orderBy().isEmpty())
        ? breakTiesByInputOrder(window)
        : node;
  }

  /** Moves the calls that depend on the order of tied rows to a window with more sort keys. */
  static PlanNode breakTiesByInputOrder(Window window) {
    OrderedPlan input = OrderedPlan.exposeKeys(window.input());
    List<Column> usedKeys =
        Plans.concatenate(
            window.partitionBy(), window.orderBy().stream().map(SortKey::column).toList());
    List<SortKey> extraKeys =
        Plans.selectMatching(input.keys(), key -> !usedKeys.contains(key.column()));
    List<WindowCall> movedCalls = new ArrayList<>();
    List<WindowCall> otherCalls = new ArrayList<>();
    for (WindowCall call : window.calls()) {
      // Without sort keys all rows are peers, so a RANGE frame is the whole partition.
      WindowCall.Frame frame =
          window.orderBy().isEmpty() && call.frame().unit() == WindowCall.FrameUnit.RANGE
              ? WindowCall.WHOLE_PARTITION
              : call.frame();
      boolean readsFrameInOrder =
          FRAME_VALUE_FUNCTIONS.contains(call.function().name())
              || AggregateCall.isOrderSensitive(call.function())
              || (call.function().kind() == FunctionSignature.Kind.AGGREGATE
                  && !frame.equals(WindowCall.WHOLE_PARTITION));
      if (POSITION_FUNCTIONS.contains(call.function().name())
          || (readsFrameInOrder && frame.unit() == WindowCall.FrameUnit.ROWS)) {
        movedCalls.add(
            new WindowCall(call.output(), call.function(), call.arguments(), call.filter(), frame));
      } else {
        otherCalls.add(call);
      }
    }
    if (extraKeys.isEmpty() || movedCalls.isEmpty()) {
      return window;
    }
    PlanNode plan =
        new Window(
            input.plan(),
            window.partitionBy(),
            Plans.concatenate(window.orderBy(), extraKeys),
            List.copyOf(movedCalls));
    if (!otherCalls.isEmpty()) {
      plan = new Window(plan, window.partitionBy(), window.orderBy(), List.copyOf(otherCalls));
    }
    return Plans.selectColumns(plan, window.getOutputs());
  }

  /** Gives the calls that depend on the order of their input an ORDER BY. */
  static Aggregate orderCallsByInput(Aggregate aggregate) {
    OrderedPlan input = OrderedPlan.exposeKeys(aggregate.input());
    return new Aggregate(
        input.plan(),
        aggregate.groupColumns(),
        aggregate.aggregates().stream()
            .map(call -> call.observesInputOrder() ? call.withOrderBy(input.keys()) : call)
            .toList());
  }
}

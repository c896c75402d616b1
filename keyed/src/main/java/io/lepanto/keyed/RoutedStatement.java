package io.lepanto.keyed;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.operator.function.StatementContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An invocation with the gateway's rows computed and assigned to fragments.
 *
 * @param shares has one element, for {@link #ANY_FRAGMENT}, if every fragment has the tables
 * @param cost the number of rows, plus one for each kilobyte of their values and the parameters
 */
record RoutedStatement(Invocation invocation, Share[] shares, long cost) {
  /** The rows that one fragment receives. */
  record Share(int fragmentId, List<List<@Nullable Object>> rows) {}

  static final int ANY_FRAGMENT = -1;

  /** The largest total cost of the statements in one call, which bounds its time and size. */
  static final int MAX_COST = 2 * Program.MAX_ROW_COUNT;

  static final int BYTES_PER_COST = 1024;

  /** Returns null if the parameters need dataflow. Errors of the gateway's expressions pass. */
  static @Nullable RoutedStatement route(Invocation invocation) {
    try (var _ = WorkMeter.openBudget(WorkMeter.EVENT_LOOP_BUDGET_UNITS)) {
      return computeRoute(invocation);
    } catch (WorkMeter.BudgetExceededException _) {
      return null;
    }
  }

  private static @Nullable RoutedStatement computeRoute(Invocation invocation) {
    GatewayInput input = invocation.statement().getInput();
    KeyedStatement.Traits traits = invocation.statement().getTraits();
    StatementContext context = invocation.context();
    List<List<@Nullable Object>> rows = input.computeRows(context);
    long byteCount = 0;
    for (List<@Nullable Object> row : rows) {
      byteCount += Rows.countBytes(row);
    }
    long cost =
        rows.size() + Math.max(byteCount, Rows.countBytes(context.parameters())) / BYTES_PER_COST;
    if (rows.isEmpty() || rows.size() > Program.MAX_ROW_COUNT || cost > MAX_COST) {
      return null;
    }
    Share[] shares;
    if (traits.needsAllFragments()) {
      shares = new Share[context.fragmentCount()];
      Arrays.setAll(shares, fragmentId -> new Share(fragmentId, rows));
    } else if (!input.hasDistributionKey()) {
      shares = new Share[] {new Share(ANY_FRAGMENT, rows)};
    } else {
      shares = divideRows(rows, input, context);
      if (shares[0].fragmentId() < 0 || (shares.length > 1 && !traits.isSplittable())) {
        return null;
      }
    }
    return new RoutedStatement(invocation, shares, cost);
  }

  /** Returns shares in order of fragment. Rows whose keys disagree have the fragment -1. */
  private static Share[] divideRows(
      List<List<@Nullable Object>> rows, GatewayInput input, StatementContext context) {
    int[] fragmentIds = new int[rows.size()];
    boolean isOneFragment = true;
    for (int index = 0; index < fragmentIds.length; index++) {
      fragmentIds[index] = input.findFragment(rows.get(index), context);
      isOneFragment &= fragmentIds[index] == fragmentIds[0];
    }
    if (isOneFragment) {
      return new Share[] {new Share(fragmentIds[0], rows)};
    }
    Map<Integer, Share> shares = new TreeMap<>();
    for (int index = 0; index < fragmentIds.length; index++) {
      shares
          .computeIfAbsent(fragmentIds[index], id -> new Share(id, new ArrayList<>()))
          .rows()
          .add(rows.get(index));
    }
    return shares.values().toArray(Share[]::new);
  }

  KeyedStatement getStatement() {
    return invocation.statement();
  }
}

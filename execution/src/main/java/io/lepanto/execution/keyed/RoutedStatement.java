package io.lepanto.execution.keyed;

import io.lepanto.execution.function.StatementContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An invocation with the gateway's rows computed and assigned to fragments.
 *
 * @param rowsByFragment has the single key {@link #ANY_FRAGMENT} if every fragment has the tables
 * @param cost the number of rows, plus one for each kilobyte of their values and the parameters
 */
record RoutedStatement(
    Invocation invocation, Map<Integer, List<List<@Nullable Object>>> rowsByFragment, long cost) {
  static final int ANY_FRAGMENT = -1;

  /** The largest total cost of the statements in one call, which bounds its time and size. */
  static final int MAX_COST = 2 * Program.MAX_ROW_COUNT;

  private static final int BYTES_PER_COST = 1024;

  /** Returns null if the parameters need dataflow. Errors of the gateway's expressions pass. */
  static @Nullable RoutedStatement route(Invocation invocation) {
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
    Map<Integer, List<List<@Nullable Object>>> rowsByFragment = new TreeMap<>();
    if (traits.needsAllFragments()) {
      for (int fragmentId = 0; fragmentId < context.fragmentCount(); fragmentId++) {
        rowsByFragment.put(fragmentId, rows);
      }
    } else if (!input.hasDistributionKey()) {
      rowsByFragment.put(ANY_FRAGMENT, rows);
    } else {
      for (List<@Nullable Object> row : rows) {
        int fragmentId = input.findFragment(row, context);
        if (fragmentId < 0) {
          return null;
        }
        rowsByFragment.computeIfAbsent(fragmentId, _ -> new ArrayList<>()).add(row);
      }
      if (rowsByFragment.size() > 1 && !traits.isSplittable()) {
        return null;
      }
    }
    return new RoutedStatement(invocation, rowsByFragment, cost);
  }

  KeyedStatement getStatement() {
    return invocation.statement();
  }
}

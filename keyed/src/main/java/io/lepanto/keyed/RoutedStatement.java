package io.lepanto.keyed;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.operator.function.StatementContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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
  /** The rows that one fragment receives for {@code statement}, which may be an index write. */
  record Share(int fragmentId, KeyedStatement statement, List<List<@Nullable Object>> rows) {}

  static final int ANY_FRAGMENT = -1;

  /** The largest total cost of the statements in one call, which bounds its time and size. */
  static final int MAX_COST = 2 * Program.MAX_ROW_COUNT;

  static final int BYTES_PER_COST = 1024;

  /** Returns null if the parameters need dataflow. Errors of the gateway's expressions pass. */
  static @Nullable RoutedStatement route(Invocation invocation) {
    return invocation.isScanForbidden() ? null : route(invocation, null);
  }

  /** Routes the {@code inputRows} of a later stage, or else the rows that the gateway computes. */
  static @Nullable RoutedStatement route(
      Invocation invocation, @Nullable List<List<@Nullable Object>> inputRows) {
    try (var _ = WorkMeter.openBudget(WorkMeter.EVENT_LOOP_BUDGET_UNITS)) {
      if (inputRows != null) {
        return computeRoute(invocation, Rows.addOrdinals(inputRows));
      }
      List<List<@Nullable Object>> rows =
          invocation
              .statement()
              .getInput()
              .computeRows(invocation.context(), invocation.sequenceValues());
      return rows.isEmpty() ? null : computeRoute(invocation, rows);
    } catch (WorkMeter.BudgetExceededException _) {
      return null;
    }
  }

  /** Returns the shares of the statement's index writes for {@code rows}. */
  static List<Share> routeIndexWrites(Invocation invocation, List<List<@Nullable Object>> rows) {
    List<Share> shares = new ArrayList<>();
    for (Stages.IndexWrite write : invocation.statement().getStages().indexWrites()) {
      List<List<@Nullable Object>> entries = new ArrayList<>(rows.size());
      for (List<@Nullable Object> row : rows) {
        List<@Nullable Object> entry = Rows.selectValues(row, write.sourceIndexes());
        if (!entry.subList(0, write.keyLength()).contains(null)) {
          entries.add(entry);
        }
      }
      if (!entries.isEmpty()) {
        Collections.addAll(
            shares, divideRows(Rows.addOrdinals(entries), write.statement(), invocation.context()));
      }
    }
    return shares;
  }

  private static @Nullable RoutedStatement computeRoute(
      Invocation invocation, List<List<@Nullable Object>> rows) {
    KeyedStatement statement = invocation.statement();
    KeyedStatement.Traits traits = statement.getTraits();
    StatementContext context = invocation.context();
    long byteCount = 0;
    for (List<@Nullable Object> row : rows) {
      byteCount += Rows.countBytes(row);
    }
    long cost =
        rows.size() + Math.max(byteCount, Rows.countBytes(context.parameters())) / BYTES_PER_COST;
    if (rows.size() > Program.MAX_ROW_COUNT || cost > MAX_COST) {
      return null;
    }
    Share[] shares;
    if (traits.needsAllFragments() || traits.readsAllFragments()) {
      shares = new Share[context.fragmentCount()];
      Arrays.setAll(shares, fragmentId -> new Share(fragmentId, statement, rows));
    } else if (rows.isEmpty() || !statement.getInput().hasDistributionKey()) {
      shares = new Share[] {new Share(ANY_FRAGMENT, statement, rows)};
    } else {
      shares = divideRows(rows, statement, context);
      if (shares[0].fragmentId() < 0 || (shares.length > 1 && !traits.isSplittable())) {
        return null;
      }
    }
    Stages stages = statement.getStages();
    if (stages.writesIndexesAtOnce() && !stages.indexWrites().isEmpty()) {
      List<Share> allShares = routeIndexWrites(invocation, rows);
      allShares.addAll(0, Arrays.asList(shares));
      shares = allShares.toArray(Share[]::new);
    }
    return new RoutedStatement(invocation, shares, cost);
  }

  /** Returns shares in order of fragment. Rows whose keys disagree have the fragment -1. */
  private static Share[] divideRows(
      List<List<@Nullable Object>> rows, KeyedStatement statement, StatementContext context) {
    int[] fragmentIds = new int[rows.size()];
    boolean isOneFragment = true;
    for (int index = 0; index < fragmentIds.length; index++) {
      fragmentIds[index] = statement.getInput().findFragment(rows.get(index), context);
      isOneFragment &= fragmentIds[index] == fragmentIds[0];
    }
    if (isOneFragment) {
      return new Share[] {new Share(fragmentIds[0], statement, rows)};
    }
    Map<Integer, Share> shares = new TreeMap<>();
    for (int index = 0; index < fragmentIds.length; index++) {
      shares
          .computeIfAbsent(fragmentIds[index], id -> new Share(id, statement, new ArrayList<>()))
          .rows()
          .add(rows.get(index));
    }
    return shares.values().toArray(Share[]::new);
  }

  KeyedStatement getStatement() {
    return invocation.statement();
  }
}

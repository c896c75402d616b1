package io.lepanto.keyed;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.table.ValueRange;
import io.lepanto.operator.expression.LimitBounds;
import io.lepanto.operator.expression.RowEvaluator;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Program.Lookup} as a nested-loop join. */
final class LookupStep implements CompiledStep {
  private static final int WORK_UNITS_PER_PAIR = 64;
  private static final int READ_GROWTH_FACTOR = 8;

  private final Program.Lookup lookup;

  /** Whether each read of a range descends. */
  private final List<Boolean> directions;

  private final List<RowEvaluator> prefix;
  private final @Nullable RowEvaluator low;
  private final @Nullable RowEvaluator high;
  private final RowEvaluator residual;
  private final int[] columnIndexes;
  private final int markIndex;

  LookupStep(Program.Lookup lookup, List<Column> layout) {
    this.lookup = lookup;
    TopRows topRows = lookup.topRows();
    directions =
        topRows != null && topRows.needsBothEnds()
            ? List.of(false, true)
            : List.of(topRows != null && topRows.isDescending());
    KeyAccess access = lookup.access();
    prefix = access.prefix().stream().map(value -> RowEvaluator.compile(value, layout)).toList();
    low = access.low() == null ? null : RowEvaluator.compile(access.low().value(), layout);
    high = access.high() == null ? null : RowEvaluator.compile(access.high().value(), layout);
    List<Expression> conjuncts = access.residual();
    Expression condition =
        switch (conjuncts.size()) {
          case 0 -> Expression.Constant.TRUE;
          case 1 -> conjuncts.getFirst();
          default -> new Expression.And(conjuncts);
        };
    residual = RowEvaluator.compile(condition, layout);
    columnIndexes = Rows.findIndexes(layout, lookup.columns());
    markIndex = lookup.mark() == null ? -1 : layout.indexOf(lookup.mark());
  }

  @Override
  public List<List<@Nullable Object>> apply(List<List<@Nullable Object>> rows, FragmentRun run) {
    List<List<@Nullable Object>> output = new ArrayList<>(rows.size());
    Map<RangeRead, List<List<@Nullable Object>>> earlierReads = new HashMap<>(0);
    for (List<@Nullable Object> row : rows) {
      JoinSteps.emitRows(
          lookup.type(), row, findMatches(row, run, earlierReads), markIndex, output);
    }
    return output;
  }

  private List<List<@Nullable Object>> findMatches(
      List<@Nullable Object> row,
      FragmentRun run,
      Map<RangeRead, List<List<@Nullable Object>>> earlierReads) {
    List<Object> values = new ArrayList<>(prefix.size());
    for (RowEvaluator evaluator : prefix) {
      Object value = evaluator.evaluate(row, run.getContext());
      if (value == null) {
        return List.of();
      }
      values.add(value);
    }
    KeyAccess access = lookup.access();
    if (access.isPoint(lookup.schema())) {
      return joinRows(row, run.readRow(lookup, values), run);
    }
    Object lowValue = low == null ? null : low.evaluate(row, run.getContext());
    Object highValue = high == null ? null : high.evaluate(row, run.getContext());
    if ((low != null && lowValue == null) || (high != null && highValue == null)) {
      return List.of();
    }
    ValueRange range =
        new ValueRange(lowValue, isInclusive(access.low()), highValue, isInclusive(access.high()));
    int neededCount = countNeededRows(run);
    List<List<@Nullable Object>> allMatches = new ArrayList<>();
    for (boolean isDescending : directions) {
      // The residual may reject rows, so it reads more until it has enough matches.
      for (int rowCount = neededCount; rowCount > 0; rowCount *= READ_GROWTH_FACTOR) {
        List<List<@Nullable Object>> tableRows =
            earlierReads.computeIfAbsent(
                new RangeRead(values, range, isDescending, rowCount),
                read -> read.readRows(run, lookup));
        List<List<@Nullable Object>> matches = joinRows(row, tableRows, run);
        if (tableRows.size() < rowCount || matches.size() >= neededCount) {
          allMatches.addAll(matches);
          break;
        }
      }
    }
    return allMatches;
  }

  private int countNeededRows(FragmentRun run) {
    TopRows topRows = lookup.topRows();
    int excessiveCount = Program.MAX_ROW_COUNT + 1;
    if (topRows == null) {
      return excessiveCount;
    }
    LimitBounds bounds = LimitBounds.evaluate(topRows.limit(), run.getContext());
    long rowCount =
        Math.min(bounds.offset(), excessiveCount) + Math.min(bounds.count(), excessiveCount);
    return (int) Math.min(rowCount, excessiveCount);
  }

  private List<List<@Nullable Object>> joinRows(
      List<@Nullable Object> row, List<List<@Nullable Object>> tableRows, FragmentRun run) {
    WorkMeter.addWork((long) tableRows.size() * WORK_UNITS_PER_PAIR);
    List<List<@Nullable Object>> matches = new ArrayList<>(1);
    for (List<@Nullable Object> tableRow : tableRows) {
      List<@Nullable Object> joined = Rows.copyRow(row);
      for (int index = 0; index < columnIndexes.length; index++) {
        joined.set(columnIndexes[index], tableRow.get(index));
      }
      if (residual.isTrue(joined, run.getContext())) {
        matches.add(joined);
      }
    }
    return matches;
  }

  private static boolean isInclusive(KeyAccess.@Nullable Bound bound) {
    return bound != null && bound.isInclusive();
  }
}

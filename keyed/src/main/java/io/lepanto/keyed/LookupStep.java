package io.lepanto.keyed;

import io.lepanto.common.table.ValueRange;
import io.lepanto.operator.expression.RowEvaluator;
import io.lepanto.operator.function.DeferredError;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.JoinType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Program.Lookup} as a nested-loop join. */
final class LookupStep implements CompiledStep {
  private final Program.Lookup lookup;
  private final List<RowEvaluator> prefix;
  private final @Nullable RowEvaluator low;
  private final @Nullable RowEvaluator high;
  private final RowEvaluator residual;
  private final int[] columnIndexes;
  private final int markIndex;

  LookupStep(Program.Lookup lookup, List<Column> layout) {
    this.lookup = lookup;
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
    JoinType type = lookup.type();
    List<List<@Nullable Object>> output = new ArrayList<>(rows.size());
    for (List<@Nullable Object> row : rows) {
      int matchCount = 0;
      for (List<@Nullable Object> tableRow : readRows(row, run)) {
        List<@Nullable Object> joined = Rows.copyRow(row);
        for (int index = 0; index < columnIndexes.length; index++) {
          joined.set(columnIndexes[index], tableRow.get(index));
        }
        if (residual.isTrue(joined, run.getContext())) {
          matchCount++;
          if (type.emitsRightColumns()) {
            output.add(joined);
          }
        }
      }
      if (type == JoinType.SINGLE && matchCount > 1) {
        throw DeferredError.createCardinalityError();
      } else if (type == JoinType.MARK) {
        row.set(markIndex, matchCount > 0 ? 1L : 0L);
        output.add(row);
      } else if (matchCount == 0 ? type.keepsUnmatchedLeftRows() : type == JoinType.SEMI) {
        output.add(row);
      }
    }
    return output;
  }

  private List<List<@Nullable Object>> readRows(List<@Nullable Object> row, FragmentRun run) {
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
      return run.readRows(lookup, values, null);
    }
    Object lowValue = low == null ? null : low.evaluate(row, run.getContext());
    Object highValue = high == null ? null : high.evaluate(row, run.getContext());
    if ((low != null && lowValue == null) || (high != null && highValue == null)) {
      return List.of();
    }
    return run.readRows(
        lookup,
        values,
        new ValueRange(lowValue, isInclusive(access.low()), highValue, isInclusive(access.high())));
  }

  private static boolean isInclusive(KeyAccess.@Nullable Bound bound) {
    return bound != null && bound.isInclusive();
  }
}

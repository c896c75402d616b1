package io.lepanto.keyed;

import io.lepanto.common.type.DataType;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.aggregate.AggregateFunctions;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Program.Aggregate}. The first row of each group receives the group's results. */
final class AggregateStep implements CompiledStep {
  private final Program.Aggregate aggregate;
  private final List<Column> layout;
  private final Comparator<List<@Nullable Object>> groupOrder;

  AggregateStep(Program.Aggregate aggregate, List<Column> layout) {
    this.aggregate = aggregate;
    this.layout = layout;
    groupOrder = Rows.createEquivalence(layout, aggregate.partitionColumns());
  }

  @Override
  public List<List<@Nullable Object>> apply(List<List<@Nullable Object>> rows, FragmentRun run) {
    Map<List<@Nullable Object>, List<List<@Nullable Object>>> groups = new TreeMap<>(groupOrder);
    if (aggregate.partitionColumns().isEmpty()) {
      groups.put(Rows.createRow(layout.size(), 0), rows);
    } else {
      for (List<@Nullable Object> row : rows) {
        groups.computeIfAbsent(row, _ -> new ArrayList<>()).add(row);
      }
    }
    for (var group : groups.entrySet()) {
      for (AggregateCall call : aggregate.calls()) {
        group.getKey().set(layout.indexOf(call.output()), computeResult(call, group.getValue()));
      }
    }
    return new ArrayList<>(groups.keySet());
  }

  private @Nullable Object computeResult(AggregateCall call, List<List<@Nullable Object>> group) {
    List<List<@Nullable Object>> rows = new ArrayList<>(group);
    rows.sort(Rows.createOrder(layout, call.orderBy()));
    List<DataType> types = call.arguments().stream().map(Column::type).toList();
    RowBatch arguments = RowBatch.create(types.stream().map(DataType::getRepresentation).toList());
    int[] argumentIndexes = Rows.findIndexes(layout, call.arguments());
    int filterIndex = call.filter() == null ? -1 : layout.indexOf(call.filter());
    Set<List<@Nullable Object>> seenRows =
        new TreeSet<>(Rows.createEquivalence(layout, call.arguments()));
    for (List<@Nullable Object> row : rows) {
      boolean passesFilter = filterIndex < 0 || Objects.equals(row.get(filterIndex), 1L);
      if (passesFilter && (!call.isDistinct() || seenRows.add(row))) {
        arguments.appendValues(Rows.selectValues(row, argumentIndexes));
      }
    }
    return AggregateFunctions.aggregateRows(call.function(), types, arguments);
  }
}

package io.lepanto.keyed;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.TimeZones;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.operator.expression.LimitBounds;
import io.lepanto.operator.expression.RowEvaluator;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.operator.table.TableFunctions;
import io.lepanto.operator.write.RowValidator;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.transaction.LockMode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The executable form of a {@link Program.Step}. It belongs to the event loop. */
@FunctionalInterface
interface CompiledStep {
  /** Returns the step's output. It may modify and return {@code rows} and each of them. */
  List<List<@Nullable Object>> apply(List<List<@Nullable Object>> rows, FragmentRun run);

  static CompiledStep compile(Program.Step step, List<Column> layout) {
    return switch (step) {
      case Program.Compute compute -> {
        RowEvaluator evaluator = RowEvaluator.compile(compute.expression(), layout);
        yield compileAssignment(layout.indexOf(compute.column()), evaluator);
      }
      case Program.ComputeByOrdinal compute -> {
        List<RowEvaluator> evaluators =
            compute.expressions().stream().map(cell -> RowEvaluator.compile(cell, layout)).toList();
        yield compileAssignment(
            layout.indexOf(compute.column()),
            (List<@Nullable Object> row, StatementContext context) ->
                evaluators.get(Rows.getOrdinal(row)).evaluate(row, context));
      }
      case Program.Filter filter -> {
        RowEvaluator condition = RowEvaluator.compile(filter.condition(), layout);
        yield (List<List<@Nullable Object>> rows, FragmentRun run) -> {
          rows.removeIf((List<@Nullable Object> row) -> !condition.isTrue(row, run.getContext()));
          return rows;
        };
      }
      case Program.Verify verify -> {
        RowEvaluator condition = RowEvaluator.compile(verify.condition(), layout);
        yield (List<List<@Nullable Object>> rows, FragmentRun run) -> {
          for (List<@Nullable Object> row : rows) {
            if (!condition.isTrue(row, run.getContext())) {
              throw new WorkMeter.BudgetExceededException();
            }
          }
          return rows;
        };
      }
      case Program.Lookup lookup -> new LookupStep(lookup, layout);
      case Program.Generate generate -> compileGenerate(generate.function(), layout);
      case Program.BeginJoin join -> JoinSteps.compileBegin(join, layout);
      case Program.EndJoin join -> JoinSteps.compileEnd(join, layout);
      case Program.RowNumber number -> compileRowNumber(number, layout);
      case Program.Write write -> new WriteStep(write.write(), layout);
      case Program.CheckReference check ->
          compileReferenceCheck(check, Rows.findIndexes(layout, check.columns()));
      case Program.Sort sort -> compileSort(Rows.createOrder(layout, sort.keys()));
      case Program.Aggregate aggregate -> new AggregateStep(aggregate, layout);
      case Program.Limit limit ->
          (List<List<@Nullable Object>> rows, FragmentRun run) -> {
            LimitBounds bounds = LimitBounds.evaluate(limit.limit(), run.getContext());
            int start = (int) Math.min(bounds.offset(), rows.size());
            return rows.subList(start, start + (int) Math.min(bounds.count(), rows.size() - start));
          };
    };
  }

  private static CompiledStep compileAssignment(int columnIndex, RowEvaluator evaluator) {
    return (List<List<@Nullable Object>> rows, FragmentRun run) -> {
      for (List<@Nullable Object> row : rows) {
        row.set(columnIndex, evaluator.evaluate(row, run.getContext()));
      }
      return rows;
    };
  }

  private static CompiledStep compileGenerate(
      PlanNode.TableFunction function, List<Column> layout) {
    List<RowEvaluator> evaluators =
        function.arguments().stream()
            .map(argument -> RowEvaluator.compile(argument, layout))
            .toList();
    int columnIndex = layout.indexOf(function.columns().getFirst());
    return (List<List<@Nullable Object>> rows, FragmentRun run) -> {
      List<List<@Nullable Object>> output = new ArrayList<>();
      ZoneId zone = TimeZones.parseZone(run.getContext().timeZone());
      for (List<@Nullable Object> row : rows) {
        List<@Nullable Object> arguments = new ArrayList<>();
        evaluators.forEach(argument -> arguments.add(argument.evaluate(row, run.getContext())));
        WorkMeter.addWork(Rows.countBytes(arguments));
        ColumnVector values =
            TableFunctions.generateValues(function, arguments, zone, Program.MAX_ROW_COUNT + 1);
        Rows.checkRowCount(output.size() + values.getSize());
        for (int index = 0; index < values.getSize(); index++) {
          output.add(Rows.copyRow(row));
          output.getLast().set(columnIndex, values.getValue(index));
        }
      }
      return output;
    };
  }

  private static CompiledStep compileRowNumber(Program.RowNumber number, List<Column> layout) {
    Comparator<List<@Nullable Object>> partitions =
        Rows.createEquivalence(layout, number.partitionColumns());
    Comparator<List<@Nullable Object>> order =
        partitions.thenComparing(Rows.createOrder(layout, number.order()));
    int columnIndex = layout.indexOf(number.column());
    return (List<List<@Nullable Object>> rows, FragmentRun _) -> {
      List<List<@Nullable Object>> sorted = new ArrayList<>(rows);
      sorted.sort(order);
      long rowNumber = 0;
      for (int index = 0; index < sorted.size(); index++) {
        boolean isFirst =
            index == 0 || partitions.compare(sorted.get(index - 1), sorted.get(index)) != 0;
        rowNumber = isFirst ? 1 : rowNumber + 1;
        sorted.get(index).set(columnIndex, rowNumber);
      }
      return rows;
    };
  }

  private static CompiledStep compileSort(Comparator<List<@Nullable Object>> order) {
    return (List<List<@Nullable Object>> rows, FragmentRun _) -> {
      rows.sort(order);
      return rows;
    };
  }

  private static CompiledStep compileReferenceCheck(
      Program.CheckReference check, int[] columnIndexes) {
    TableSchema parent = check.parent();
    int[] keyIndexes = Arrays.copyOf(columnIndexes, parent.keyColumns().size());
    return (List<List<@Nullable Object>> rows, FragmentRun run) -> {
      ByteString previousKey = null;
      for (List<@Nullable Object> row : rows) {
        List<@Nullable Object> values = Rows.selectValues(row, keyIndexes);
        ByteString key =
            row.get(columnIndexes[columnIndexes.length - 1]) == null
                ? null
                : Rows.encodeKey(parent, values);
        if (key != null
            && !key.equals(previousKey)
            && run.getFragment().getRow(parent.tableId(), key, LockMode.SHARED) == null) {
          throw RowValidator.createMissingParentError(
              check.description(), values, run.getContext());
        }
        previousKey = key;
      }
      return rows;
    };
  }
}

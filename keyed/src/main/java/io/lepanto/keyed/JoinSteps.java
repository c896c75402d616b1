package io.lepanto.keyed;

import io.lepanto.operator.function.DeferredError;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.JoinType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The parts of a nested-loop join that do not depend on how its inner rows are found. */
final class JoinSteps {
  private JoinSteps() {}

  static CompiledStep compileBegin(Program.BeginJoin join, List<Column> layout) {
    int rowIdIndex = layout.indexOf(join.rowId());
    return (List<List<@Nullable Object>> rows, FragmentRun run) -> {
      for (List<@Nullable Object> row : rows) {
        row.set(rowIdIndex, run.generateRowId());
      }
      if (join.type() != JoinType.INNER) {
        run.getOuterRows().push(rows.stream().map(Rows::copyRow).toList());
      }
      return rows;
    };
  }

  static CompiledStep compileEnd(Program.EndJoin join, List<Column> layout) {
    int rowIdIndex = layout.indexOf(join.rowId());
    int markIndex = join.mark() == null ? -1 : layout.indexOf(join.mark());
    return (List<List<@Nullable Object>> rows, FragmentRun run) -> {
      Map<@Nullable Object, List<List<@Nullable Object>>> matchesByRowId = new HashMap<>();
      for (List<@Nullable Object> row : rows) {
        matchesByRowId.computeIfAbsent(row.get(rowIdIndex), _ -> new ArrayList<>()).add(row);
      }
      List<List<@Nullable Object>> output = new ArrayList<>();
      for (List<@Nullable Object> row : run.getOuterRows().pop()) {
        emitRows(
            join.type(),
            row,
            matchesByRowId.getOrDefault(row.get(rowIdIndex), List.of()),
            markIndex,
            output);
      }
      return output;
    };
  }

  /** Adds the result for one outer {@code row}. Each of {@code matches} also has its columns. */
  static void emitRows(
      JoinType type,
      List<@Nullable Object> row,
      List<List<@Nullable Object>> matches,
      int markIndex,
      List<List<@Nullable Object>> output) {
    if (type == JoinType.SINGLE && matches.size() > 1) {
      throw DeferredError.createCardinalityError();
    } else if (type == JoinType.MARK) {
      row.set(markIndex, matches.isEmpty() ? 0L : 1L);
      output.add(row);
    } else if (matches.isEmpty() ? type.keepsUnmatchedLeftRows() : type == JoinType.SEMI) {
      output.add(row);
    } else if (type.emitsRightColumns()) {
      output.addAll(matches);
      Rows.checkRowCount(output.size());
    }
  }
}

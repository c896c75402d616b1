package io.lepanto.execution.dataflow;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.dataflow.NodeStatistics.Counter;
import io.lepanto.execution.expression.RowFilter;
import io.lepanto.execution.function.StatementContext;
import io.lepanto.execution.operator.BatchConsumer;
import io.lepanto.execution.operator.Batches;
import io.lepanto.execution.operator.Columns;
import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.filter.RuntimeFilter;
import io.lepanto.execution.operator.join.JoinSpecification.RowPredicate;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode.Scan;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.ScanCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One thread's part of a scan. It applies the conjuncts and the runtime filters one at a time, and
 * decodes each column only for the rows that are left when it is first needed.
 */
final class ScanDriver {
  private static final int PROMOTION_RATIO = 4;

  /** A runtime filter on the table columns at {@code keyColumns}. */
  record KeyFilter(int[] keyColumns, RuntimeFilter filter) {}

  /** What all drivers of a scan share. */
  record Specification(
      Scan scan,
      List<KeyFilter> keyFilters,
      StatementContext statement,
      NodeStatistics statistics) {}

  /** A reusable batch of the table columns at {@code columnIndexes}. */
  private record ColumnGroup(int[] columnIndexes, RowBatch batch) {
    ColumnGroup(int[] columnIndexes) {
      this(columnIndexes, new RowBatch(new ColumnVector[columnIndexes.length], 0));
    }
  }

  /** A conjunct or a runtime filter, with the rows that it has tested and passed. */
  private static final class FilterStep {
    private final ColumnGroup input;
    private final RowPredicate predicate;
    private final boolean isRuntimeFilter;
    private long testedCount;
    private long passedCount;

    FilterStep(ColumnGroup input, RowPredicate predicate, boolean isRuntimeFilter) {
      this.input = input;
      this.predicate = predicate;
      this.isRuntimeFilter = isRuntimeFilter;
    }

    double getPassRate() {
      return (passedCount + 1.0) / (testedCount + 1.0);
    }
  }

  private final OperatorContext context;
  private final BatchConsumer consumer;
  private final NodeStatistics statistics;
  private final List<FilterStep> steps = new ArrayList<>();
  private final ColumnGroup output;
  private final RowBatch wholeColumns;
  private final RowBatch selectedColumns;
  private final boolean[] isWholeColumnDecoded;

  /** For each column, the row count of the selection that {@code selectedColumns} holds. */
  private final int[] decodedSelectionCounts;

  private final int[] selection = new int[RowBatch.TARGET_ROW_COUNT];
  private final int[] survivors = new int[RowBatch.TARGET_ROW_COUNT];
  private int batchRowCount;

  /** It only shrinks within a batch, so it identifies the selection. */
  private int selectedCount;

  ScanDriver(Specification specification, OperatorContext context, BatchConsumer consumer) {
    this.context = context;
    this.consumer = consumer;
    statistics = specification.statistics();
    Scan scan = specification.scan();
    for (Expression conjunct : Expressions.splitConjuncts(scan.filter())) {
      List<Column> usedColumns = Expressions.listColumns(List.of(conjunct));
      RowFilter filter = RowFilter.compile(conjunct, usedColumns);
      steps.add(
          new FilterStep(
              new ColumnGroup(Columns.findIndexes(scan.tableColumns(), usedColumns)),
              (batch, rows) -> filter.selectRows(batch, specification.statement(), rows),
              false));
    }
    for (KeyFilter keyFilter : specification.keyFilters()) {
      int[] keyIndexes = IntStream.range(0, keyFilter.keyColumns().length).toArray();
      steps.add(
          new FilterStep(
              new ColumnGroup(keyFilter.keyColumns()),
              keyFilter.filter().createProbe(keyIndexes)::selectRows,
              true));
    }
    output = new ColumnGroup(Columns.findIndexes(scan.tableColumns(), scan.columns()));
    wholeColumns = RowBatch.create(Columns.getRepresentations(scan.tableColumns()));
    selectedColumns = RowBatch.create(wholeColumns.getRepresentations());
    isWholeColumnDecoded = new boolean[wholeColumns.getColumnCount()];
    decodedSelectionCounts = new int[wholeColumns.getColumnCount()];
  }

  void scanMorsel(ScanCursor cursor, Morsel morsel) {
    long scannedCount = 0;
    long runtimeFilteredCount = 0;
    cursor.openMorsel(morsel);
    while ((batchRowCount = cursor.nextBatch()) > 0) {
      context.checkpoint();
      selectedCount = batchRowCount;
      Arrays.fill(isWholeColumnDecoded, false);
      Arrays.fill(decodedSelectionCounts, 0);
      scannedCount += batchRowCount;
      runtimeFilteredCount += applySteps(cursor);
      if (selectedCount > 0) {
        consumer.accept(readColumns(cursor, output));
      }
    }
    promoteSelectiveFilters();
    statistics.addCount(Counter.SCANNED_ROWS, scannedCount);
    statistics.addCount(Counter.RUNTIME_FILTERED_ROWS, runtimeFilteredCount);
  }

  /** Narrows the selection, and returns the number of rows that runtime filters removed. */
  private int applySteps(ScanCursor cursor) {
    int runtimeFilteredCount = 0;
    for (int stepIndex = 0; stepIndex < steps.size() && selectedCount > 0; stepIndex++) {
      FilterStep step = steps.get(stepIndex);
      RowBatch input = readColumns(cursor, step.input);
      if (selectedCount == batchRowCount) {
        selectedCount = step.predicate.selectRows(input, selection);
      } else {
        selectedCount = step.predicate.selectRows(input, survivors);
        Batches.gatherInts(selection, survivors, selectedCount, selection);
      }
      step.testedCount += input.getRowCount();
      step.passedCount += selectedCount;
      runtimeFilteredCount += step.isRuntimeFilter ? input.getRowCount() - selectedCount : 0;
    }
    return runtimeFilteredCount;
  }

  /**
   * Moves a runtime filter ahead of a step that passes far more rows. Conjuncts keep their order,
   * because one may guard the next against an error.
   */
  private void promoteSelectiveFilters() {
    for (int index = 1; index < steps.size(); index++) {
      FilterStep step = steps.get(index);
      if (step.isRuntimeFilter
          && step.getPassRate() * PROMOTION_RATIO < steps.get(index - 1).getPassRate()) {
        Collections.swap(steps, index - 1, index);
      }
    }
  }

  private RowBatch readColumns(ScanCursor cursor, ColumnGroup group) {
    for (int position = 0; position < group.columnIndexes().length; position++) {
      group.batch().setColumn(position, readColumn(cursor, group.columnIndexes()[position]));
    }
    group.batch().setRowCount(selectedCount);
    return group.batch();
  }

  private ColumnVector readColumn(ScanCursor cursor, int columnIndex) {
    ColumnVector whole = wholeColumns.getColumn(columnIndex);
    if (selectedCount == batchRowCount) {
      if (!isWholeColumnDecoded[columnIndex]) {
        cursor.readColumn(columnIndex, whole);
        isWholeColumnDecoded[columnIndex] = true;
      }
      return whole;
    }
    ColumnVector selected = selectedColumns.getColumn(columnIndex);
    if (decodedSelectionCounts[columnIndex] != selectedCount) {
      if (isWholeColumnDecoded[columnIndex]) {
        selected.gather(whole, selection, selectedCount);
      } else {
        cursor.readSelected(columnIndex, selection, selectedCount, selected);
      }
      decodedSelectionCounts[columnIndex] = selectedCount;
    }
    return selected;
  }
}

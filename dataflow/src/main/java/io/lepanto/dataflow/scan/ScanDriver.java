package io.lepanto.dataflow.scan;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.common.vector.RowView;
import io.lepanto.dataflow.profile.NodeStatistics;
import io.lepanto.dataflow.profile.NodeStatistics.Counter;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Batches;
import io.lepanto.operator.Columns;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.expression.RowFilter;
import io.lepanto.operator.filter.RuntimeFilter;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.operator.join.JoinSpecification.RowPredicate;
import io.lepanto.sql.explain.ExpressionPrinter;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode.Scan;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.ScanCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One thread's part of a scan. It applies the conjuncts and the runtime filters one at a time, and
 * passes on batches whose columns are decoded only for the rows that some operator reads.
 */
final class ScanDriver {
  private static final int PROMOTION_RATIO = 4;

  /** A runtime filter on the table columns at {@code keyColumns}. */
  record KeyFilter(int[] keyColumns, RuntimeFilter filter) {}

  /**
   * What all drivers of a scan share.
   *
   * @param countsEachFilter whether to report the rows that each step removes
   */
  record Specification(
      Scan scan,
      List<KeyFilter> keyFilters,
      StatementContext statement,
      NodeStatistics statistics,
      boolean countsEachFilter) {}

  /** A conjunct or a runtime filter, with the rows that it has tested and passed. */
  private static final class FilterStep {
    private final RowView input;
    private final RowPredicate predicate;
    private final boolean isRuntimeFilter;
    private final @Nullable String description;
    private long reportedCount;
    private long testedCount;
    private long passedCount;

    FilterStep(
        RowView input,
        RowPredicate predicate,
        boolean isRuntimeFilter,
        @Nullable String description) {
      this.input = input;
      this.description = description;
      this.predicate = predicate;
      this.isRuntimeFilter = isRuntimeFilter;
    }

    void reportRemovedRows(NodeStatistics statistics) {
      if (description != null) {
        statistics.addRemovedRows(description, testedCount - passedCount - reportedCount);
        reportedCount = testedCount - passedCount;
      }
    }

    double getPassRate() {
      return (passedCount + 1.0) / (testedCount + 1.0);
    }
  }

  private final OperatorContext context;
  private final BatchConsumer consumer;
  private final NodeStatistics statistics;
  private final List<FilterStep> steps = new ArrayList<>();
  private final List<Representation> representations;
  private final RowView output;
  private final IdentityHashMap<ScanCursor, CursorColumns> cursorColumns = new IdentityHashMap<>();
  private final int[] selection = new int[RowBatch.TARGET_ROW_COUNT];
  private final int[] survivors = new int[RowBatch.TARGET_ROW_COUNT];
  private int selectedCount;

  ScanDriver(Specification specification, OperatorContext context, BatchConsumer consumer) {
    this.context = context;
    this.consumer = consumer;
    statistics = specification.statistics();
    Scan scan = specification.scan();
    representations = Columns.getRepresentations(scan.tableColumns());
    for (Expression conjunct : Expressions.splitConjuncts(scan.filter())) {
      List<Column> usedColumns = Expressions.listColumns(List.of(conjunct));
      RowFilter filter = RowFilter.compile(conjunct, usedColumns);
      steps.add(
          new FilterStep(
              new RowView(representations, Columns.findIndexes(scan.tableColumns(), usedColumns)),
              (batch, rows) -> filter.selectRows(batch, specification.statement(), rows),
              false,
              specification.countsEachFilter()
                  ? "filter " + ExpressionPrinter.formatExpression(conjunct)
                  : null));
    }
    for (KeyFilter keyFilter : specification.keyFilters()) {
      int[] keyIndexes = IntStream.range(0, keyFilter.keyColumns().length).toArray();
      steps.add(
          new FilterStep(
              new RowView(representations, keyFilter.keyColumns()),
              keyFilter.filter().createProbe(keyIndexes)::selectRows,
              true,
              specification.countsEachFilter() ? describeKeyFilter(scan, keyFilter) : null));
    }
    output = new RowView(representations, Columns.findIndexes(scan.tableColumns(), scan.columns()));
  }

  void scanMorsel(ScanCursor cursor, Morsel morsel) {
    long scannedCount = 0;
    long runtimeFilteredCount = 0;
    cursor.openMorsel(morsel);
    CursorColumns columns =
        cursorColumns.computeIfAbsent(cursor, _ -> new CursorColumns(cursor, representations));
    for (RowBatch batch; (batch = columns.nextBatch()) != null; ) {
      context.checkpoint();
      selectedCount = batch.getRowCount();
      scannedCount += selectedCount;
      runtimeFilteredCount += applySteps(batch);
      if (selectedCount > 0) {
        consumer.accept(viewSelection(batch, output));
      }
    }
    promoteSelectiveFilters();
    steps.forEach(step -> step.reportRemovedRows(statistics));
    statistics.addCount(Counter.SCANNED_ROWS, scannedCount);
    statistics.addCount(Counter.RUNTIME_FILTERED_ROWS, runtimeFilteredCount);
  }

  private static String describeKeyFilter(Scan scan, KeyFilter keyFilter) {
    return Arrays.stream(keyFilter.keyColumns())
        .mapToObj(index -> ExpressionPrinter.formatColumn(scan.tableColumns().get(index)))
        .collect(Collectors.joining(", ", "runtime filter on ", ""));
  }

  /** Narrows the selection, and returns the number of rows that runtime filters removed. */
  private int applySteps(RowBatch batch) {
    int runtimeFilteredCount = 0;
    for (int stepIndex = 0; stepIndex < steps.size() && selectedCount > 0; stepIndex++) {
      FilterStep step = steps.get(stepIndex);
      RowBatch input = viewSelection(batch, step.input);
      if (selectedCount == batch.getRowCount()) {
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

  private RowBatch viewSelection(RowBatch batch, RowView view) {
    return view.selectRows(
        batch, selectedCount == batch.getRowCount() ? null : selection, selectedCount);
  }
}

package io.lepanto.operator.expression;

import io.lepanto.common.vector.RowBatch;
import io.lepanto.common.vector.RowView;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a batch for which a condition is true. Each operand of an AND sees only the
 * rows that the earlier ones selected. An instance belongs to one thread.
 */
public final class RowFilter {
  private final Node root;
  private final int[] usedColumns;
  private final BatchSplitter splitter;
  private int selectedCount;
  private int[] ownSelection = new int[0];
  private final List<Column> layout;
  private @Nullable RowView output;

  private RowFilter(Node root, ExpressionCompiler compiler, List<Column> layout) {
    this.layout = layout;
    this.root = root;
    usedColumns = compiler.getUsedColumns();
    splitter = new BatchSplitter(compiler.getBuffers());
  }

  /** Compiles {@code condition} for batches whose columns are {@code layout}. */
  public static RowFilter compile(Expression condition, List<Column> layout) {
    ExpressionCompiler compiler = new ExpressionCompiler(layout);
    return new RowFilter(compiler.compile(condition), compiler, layout);
  }

  /** Returns the indexes of the only columns that selecting rows reads. */
  public int[] getUsedColumns() {
    return usedColumns.clone();
  }

  /**
   * Stores the ascending indexes of the matching rows in {@code selection}, which has room for all
   * rows, and returns their count.
   */
  public int selectRows(RowBatch batch, StatementContext context, int[] selection) {
    Frame frame = new Frame(batch, context);
    selectedCount = 0;
    splitter.processParts(
        batch.getRowCount(),
        (rows, count) -> {
          int[] matches = selectedCount == 0 ? selection : new int[selection.length];
          int matchCount = root.selectRows(frame, rows, count, matches);
          if (selectedCount > 0) {
            System.arraycopy(matches, 0, selection, selectedCount, matchCount);
          }
          selectedCount += matchCount;
        });
    return selectedCount;
  }

  /**
   * Returns the matching rows, possibly as {@code batch} itself. The result is read-only, and valid
   * until the next call or until {@code batch} changes.
   */
  public RowBatch filter(RowBatch batch, StatementContext context) {
    if (ownSelection.length < batch.getRowCount()) {
      ownSelection = new int[batch.getRowCount()];
    }
    int count = selectRows(batch, context, ownSelection);
    if (count == batch.getRowCount()) {
      return batch;
    }
    if (output == null) {
      output =
          new RowView(layout.stream().map(column -> column.type().getRepresentation()).toList());
    }
    return output.selectRows(batch, ownSelection, count);
  }
}

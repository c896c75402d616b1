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
  private int[] ownSelection = new int[0];
  private final List<Column> layout;
  private @Nullable RowView output;

  private RowFilter(Node root, int[] usedColumns, List<Column> layout) {
    this.layout = layout;
    this.root = root;
    this.usedColumns = usedColumns;
  }

  /** Compiles {@code condition} for batches whose columns are {@code layout}. */
  public static RowFilter compile(Expression condition, List<Column> layout) {
    ExpressionCompiler compiler = new ExpressionCompiler(layout);
    return new RowFilter(compiler.compile(condition), compiler.getUsedColumns(), layout);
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
    int rowCount = batch.getRowCount();
    return rowCount == 0 ? 0 : root.selectRows(frame, frame.getAllRows(), rowCount, selection);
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

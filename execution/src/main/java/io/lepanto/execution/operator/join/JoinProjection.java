package io.lepanto.execution.operator.join;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.operator.Columns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assembles batches of chosen columns from probe rows and build rows. Not thread-safe. */
final class JoinProjection {
  private final int[] columns;
  private final int probeColumnCount;
  private final RowBatch buildRows;
  private final RowBatch ownedVectors;
  private final RowBatch result;

  /** The {@code columns} are combined indexes; see {@link JoinSpecification}. */
  JoinProjection(int[] columns, List<Representation> probeRepresentations, RowBatch buildRows) {
    List<Representation> combined = new ArrayList<>(probeRepresentations);
    combined.addAll(buildRows.getRepresentations());
    combined.add(Representation.LONG);
    this.columns = columns;
    this.probeColumnCount = probeRepresentations.size();
    this.buildRows = buildRows;
    ownedVectors = RowBatch.create(Columns.selectRepresentations(combined, columns));
    result = ownedVectors.selectColumns(IntStream.range(0, columns.length).toArray());
  }

  /**
   * Returns {@code count} rows, which are valid until the next call.
   *
   * @param probe null makes the probe columns NULL
   * @param probeRows null takes every row of {@code probe} without a copy
   * @param buildRowIndexes null makes the build columns NULL
   */
  RowBatch projectRows(
      @Nullable RowBatch probe,
      int @Nullable [] probeRows,
      int @Nullable [] buildRowIndexes,
      int count) {
    boolean isOneBuildRow =
        buildRowIndexes != null
            && count > 1
            && Arrays.equals(buildRowIndexes, 1, count, buildRowIndexes, 0, count - 1);
    for (int index = 0; index < columns.length; index++) {
      ColumnVector vector = ownedVectors.getColumn(index);
      int buildColumn = columns[index] - probeColumnCount;
      if (buildColumn < 0 && probe != null) {
        if (probeRows == null) {
          vector = probe.getColumn(columns[index]);
        } else {
          vector.gather(probe.getColumn(columns[index]), probeRows, count);
        }
      } else if (buildColumn >= 0 && buildRowIndexes != null) {
        ColumnVector source = buildRows.getColumn(buildColumn);
        if (isOneBuildRow) {
          vector.fill(source.getValue(buildRowIndexes[0]), count);
        } else {
          vector.gather(source, buildRowIndexes, count);
        }
      } else {
        vector.fill(null, count);
      }
      result.setColumn(index, vector);
    }
    result.setRowCount(count);
    return result;
  }

  /** Returns every row of {@code probe}, with a mark that is true where it has a match. */
  RowBatch projectMarkedRows(RowBatch probe, int[] matches) {
    int rowCount = probe.getRowCount();
    RowBatch marked = projectRows(probe, null, null, rowCount);
    for (int index = 0; index < columns.length; index++) {
      if (columns[index] == probeColumnCount + buildRows.getColumnCount()) {
        LongVector marks = (LongVector) marked.getColumn(index);
        marks.reset(rowCount);
        long[] values = marks.getValues();
        for (int row = 0; row < rowCount; row++) {
          values[row] = ~(long) matches[row] >>> 63;
        }
      }
    }
    return marked;
  }
}

package io.lepanto.operator.join;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnLoader;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.common.vector.RowView;
import io.lepanto.operator.Columns;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assembles batches of chosen columns from probe rows and build rows. A column is gathered only
 * when it is read, and only for the rows that are read. Not thread-safe.
 */
final class JoinProjection implements ColumnLoader {
  private final int[] columns;
  private final int probeColumnCount;
  private final RowBatch buildRows;
  private final RowView probeView;
  private final RowView buildView;
  private final RowBatch ownedVectors;
  private final RowBatch result;

  /** Null while the side's columns are NULL. */
  private @Nullable RowBatch probeSide;

  private @Nullable RowBatch buildSide;

  /** The build row of all rows, if they have the same. */
  private int onlyBuildRow;

  /** The {@code columns} are combined indexes; see {@link JoinSpecification}. */
  JoinProjection(int[] columns, List<Representation> probeRepresentations, RowBatch buildRows) {
    List<Representation> combined = new ArrayList<>(probeRepresentations);
    combined.addAll(buildRows.getRepresentations());
    combined.add(Representation.LONG);
    this.columns = columns;
    this.probeColumnCount = probeRepresentations.size();
    this.buildRows = buildRows;
    probeView = new RowView(probeRepresentations);
    buildView = new RowView(buildRows.getRepresentations());
    ownedVectors = RowBatch.create(Columns.selectRepresentations(combined, columns));
    result = new RowBatch(new ColumnVector[columns.length], 0);
  }

  /**
   * Returns {@code count} rows, which are valid until the next call or until an argument changes.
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
    probeSide = probe == null ? null : probeView.selectRows(probe, probeRows, count);
    buildSide =
        buildRowIndexes == null ? null : buildView.selectRows(buildRows, buildRowIndexes, count);
    onlyBuildRow = JoinTable.NO_ROW;
    result.deferColumns(this, count);
    return result;
  }

  /** Declares that all rows of the last result have this build row, so its values are constants. */
  void setOnlyBuildRow(int buildRow) {
    onlyBuildRow = buildRow;
  }

  /** Returns every row of {@code probe}, with a mark that is true where it has a match. */
  RowBatch projectMarkedRows(RowBatch probe, int[] matches) {
    int rowCount = probe.getRowCount();
    RowBatch marked = projectRows(probe, null, null, rowCount);
    for (int index = 0; index < columns.length; index++) {
      if (columns[index] == probeColumnCount + buildRows.getColumnCount()) {
        LongVector marks = (LongVector) ownedVectors.getColumn(index);
        marks.reset(rowCount);
        long[] values = marks.getValues();
        for (int row = 0; row < rowCount; row++) {
          values[row] = ~(long) matches[row] >>> 63;
        }
        marked.setColumn(index, marks);
      }
    }
    return marked;
  }

  @Override
  public ColumnVector loadColumn(int columnIndex) {
    ColumnVector vector = ownedVectors.getColumn(columnIndex);
    int buildColumn = columns[columnIndex] - probeColumnCount;
    RowBatch side = buildColumn < 0 ? probeSide : buildSide;
    if (side == null) {
      vector.fill(null, result.getRowCount());
    } else if (buildColumn >= 0
        && onlyBuildRow != JoinTable.NO_ROW
        && buildRows.getColumn(buildColumn) instanceof LongVector longs
        && !longs.isNull(onlyBuildRow)) {
      ((LongVector) vector).fillConstant(longs.getValues()[onlyBuildRow], result.getRowCount());
    } else {
      return side.getColumn(buildColumn < 0 ? columns[columnIndex] : buildColumn);
    }
    return vector;
  }

  @Override
  public boolean tryGatherColumn(int columnIndex, int[] indexes, int count, ColumnVector target) {
    int buildColumn = columns[columnIndex] - probeColumnCount;
    RowBatch side = buildColumn < 0 ? probeSide : buildSide;
    if (side != null) {
      side.gatherColumn(
          buildColumn < 0 ? columns[columnIndex] : buildColumn, indexes, count, target);
    }
    return side != null;
  }
}

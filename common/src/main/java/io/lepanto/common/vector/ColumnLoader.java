package io.lepanto.common.vector;

/** Produces the columns of a {@link RowBatch} when they are first read. */
public interface ColumnLoader {
  /** Returns every row of a column, in a vector that stays valid as long as the batch. */
  ColumnVector loadColumn(int columnIndex);

  /**
   * Like {@link ColumnVector#gather} from a column that has not been loaded. Returns false, and
   * does nothing, if loading the whole column is cheaper.
   */
  boolean tryGatherColumn(int columnIndex, int[] indexes, int count, ColumnVector target);
}

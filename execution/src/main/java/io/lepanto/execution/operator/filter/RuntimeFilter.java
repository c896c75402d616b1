package io.lepanto.execution.operator.filter;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.RowBuffer;
import java.util.List;

/** An immutable superset of the keys of a join's build side. */
@SuppressWarnings("DoNotCallSuggester") // Only the signatures exist.
public final class RuntimeFilter {
  private RuntimeFilter() {}

  /**
   * Builds a filter, or one piece, from the rows. Keys with a NULL are left out unless {@code
   * keepsNulls}.
   */
  public static RuntimeFilter build(
      OperatorContext context, RowBuffer rows, int[] keyColumns, boolean keepsNulls) {
    throw new UnsupportedOperationException();
  }

  /** Piece i has the keys with {@code Partitioning.getFragment(hash, pieces.size()) == i}. */
  public static RuntimeFilter combinePieces(List<RuntimeFilter> pieces) {
    throw new UnsupportedOperationException();
  }

  public static RuntimeFilter read(BinaryReader reader) {
    throw new UnsupportedOperationException();
  }

  public void write(BinaryWriter writer) {
    throw new UnsupportedOperationException();
  }

  /** Returns what a key column must satisfy, for zone maps: its minimum, maximum and NULLs. */
  public ColumnConstraint getConstraint(int keyIndex, int tableColumnIndex) {
    throw new UnsupportedOperationException();
  }

  /** Returns a probe for one driver. */
  public RuntimeFilterProbe createProbe(int[] keyColumns) {
    throw new UnsupportedOperationException();
  }
}

package io.lepanto.operator.hash;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import java.util.List;

/** Compares keys, which are batches of key columns. NULL equals NULL. */
public final class Keys {
  private Keys() {}

  /** Returns whether a key of these columns is its own word in a {@link WordIndex}. */
  public static boolean isSingleLong(List<Representation> representations) {
    return representations.equals(List.of(Representation.LONG));
  }

  public static boolean areEqual(RowBatch left, int leftRow, RowBatch right, int rightRow) {
    for (int column = 0; column < left.getColumnCount(); column++) {
      if (!left.getColumn(column).isNotDistinct(leftRow, right.getColumn(column), rightRow)) {
        return false;
      }
    }
    return true;
  }
}

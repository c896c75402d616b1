package io.lepanto.operator.table;

import io.lepanto.common.vector.ColumnVector;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The remaining values of one call of a set-returning function. */
@FunctionalInterface
interface ValueGenerator {
  /** Appends up to {@code limit} values, and fewer only if no more remain. */
  void appendValues(ColumnVector target, int limit);

  static ValueGenerator fromIterator(Iterator<? extends @Nullable Object> values) {
    return (target, limit) -> {
      for (int count = 0; count < limit && values.hasNext(); count++) {
        target.appendValue(values.next());
      }
    };
  }
}

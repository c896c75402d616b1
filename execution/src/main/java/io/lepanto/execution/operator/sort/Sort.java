package io.lepanto.execution.operator.sort;

import io.lepanto.common.type.Representation;
import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.RowSource;
import java.util.List;

/** Sorting. Each method consumes its input and returns an ordered source. */
@SuppressWarnings("DoNotCallSuggester") // Only the signatures exist.
public final class Sort {
  private Sort() {}

  public static RowSource sortRows(
      OperatorContext context,
      List<Representation> representations,
      List<SortColumn> ordering,
      RowSource input) {
    throw new UnsupportedOperationException();
  }

  public static RowSource selectTopRows(
      OperatorContext context,
      List<Representation> representations,
      List<SortColumn> ordering,
      long count,
      RowSource input) {
    throw new UnsupportedOperationException();
  }
}

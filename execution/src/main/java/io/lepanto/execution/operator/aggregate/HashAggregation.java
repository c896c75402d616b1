package io.lepanto.execution.operator.aggregate;

import io.lepanto.common.type.Representation;
import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.RowSource;
import java.util.List;

/** Grouping and aggregation. A state row has the group columns and then intermediate states. */
@SuppressWarnings("DoNotCallSuggester") // Only the signatures exist.
public final class HashAggregation {
  public HashAggregation(OperatorContext context, AggregationSpecification specification) {}

  public List<Representation> getStateRepresentations() {
    throw new UnsupportedOperationException();
  }

  /** Consumes raw rows and returns the results. */
  public RowSource aggregateSingle(RowSource input) {
    throw new UnsupportedOperationException();
  }

  /** Lazily streams state rows for raw rows. */
  public RowSource aggregatePartial(RowSource input) {
    throw new UnsupportedOperationException();
  }

  /** Consumes state rows and returns the results. */
  public RowSource aggregateFinal(RowSource states) {
    throw new UnsupportedOperationException();
  }
}

package io.lepanto.execution.operator.join;

import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.RowBuffer;
import io.lepanto.execution.operator.RowSource;

/** Joins a streamed probe side with a materialized build side. */
@SuppressWarnings("DoNotCallSuggester") // Only the signatures exist.
public final class HashJoin {
  private HashJoin() {}

  /** Returns the lazily evaluated join. The caller closes {@code build} after producing it. */
  public static RowSource join(
      OperatorContext context, JoinSpecification specification, RowBuffer build, RowSource probe) {
    throw new UnsupportedOperationException();
  }
}

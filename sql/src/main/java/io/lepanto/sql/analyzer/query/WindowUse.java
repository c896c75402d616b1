package io.lepanto.sql.analyzer.query;

import io.lepanto.sql.analyzer.scope.Ordering;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.WindowCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call with an OVER clause, whose operands have not been projected yet. */
public record WindowUse(
    FunctionSignature function,
    List<Expression> arguments,
    @Nullable Expression filter,
    Definition window,
    WindowCall.FrameUnit unit,
    Bound start,
    Bound end) {

  /** The partitioning and order. Calls that agree on them share a plan node. */
  public record Definition(List<Expression> partitionBy, List<Ordering> orderBy) {}

  /** One end of the frame, with the operand that {@link WindowCall.Bound} describes. */
  record Bound(WindowCall.BoundKind kind, @Nullable Expression operand) {}
}

package io.lepanto.sql.optimizer;

import io.lepanto.sql.plan.Expression;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions at planning time, with the executor's own functions. */
@FunctionalInterface
public interface ConstantEvaluator {
  /**
   * Returns the scalar value of {@code expression}, which has only constants and immutable
   * functions, or throws its {@code DatabaseException}.
   */
  @Nullable Object evaluateConstant(Expression expression);
}

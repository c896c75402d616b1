package io.lepanto.sql.optimizer;

import io.lepanto.sql.analyzer.AnalyzedStatement;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Plan;
import java.util.Collection;
import java.util.List;

/** Rewrites an analyzed statement into an executable plan. All sessions can share an instance. */
@SuppressWarnings("UnusedVariable") // The passes are not connected yet.
public final class Optimizer {
  public Optimizer(
      Collection<FunctionSignature> signatures,
      ConstantEvaluator evaluator,
      StatisticsProvider statistics) {}

  /** Returns a plan whose outputs correspond to those of the statement by position. */
  public Plan optimizeStatement(AnalyzedStatement statement) {
    return new Plan(statement.parameterTypes(), List.of(), statement.root());
  }
}

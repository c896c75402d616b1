package io.lepanto.execution.operator;

import io.lepanto.execution.operator.aggregate.AggregateFunctions;
import io.lepanto.sql.function.FunctionSignature;
import java.util.List;

/** The functions that operators implement, for the analyzer. */
public final class OperatorFunctions {
  private OperatorFunctions() {}

  /** Returns every aggregate, window and table function. */
  public static List<FunctionSignature> getSignatures() {
    return AggregateFunctions.getSignatures();
  }
}

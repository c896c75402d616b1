package io.lepanto.execution.operator.aggregate;

import io.lepanto.sql.function.FunctionSignature;
import java.util.List;

/** The registry of aggregate functions. */
public final class AggregateFunctions {
  private AggregateFunctions() {}

  public static List<FunctionSignature> getSignatures() {
    return List.of();
  }
}

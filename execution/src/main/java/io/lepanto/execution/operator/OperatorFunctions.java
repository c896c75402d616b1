package io.lepanto.execution.operator;

import io.lepanto.execution.operator.aggregate.AggregateFunctions;
import io.lepanto.execution.operator.table.TableFunctions;
import io.lepanto.execution.operator.window.WindowFunctions;
import io.lepanto.sql.function.FunctionSignature;
import java.util.List;
import java.util.stream.Stream;

/** The functions that operators implement, for the analyzer. */
public final class OperatorFunctions {
  private OperatorFunctions() {}

  /** Returns every aggregate, window and table function. */
  public static List<FunctionSignature> getSignatures() {
    return Stream.of(
            AggregateFunctions.getSignatures(),
            WindowFunctions.getSignatures(),
            TableFunctions.getSignatures())
        .flatMap(List::stream)
        .toList();
  }
}

package io.lepanto.sql.function;

import io.lepanto.common.type.DataType;
import java.util.List;

/**
 * One overload of a function or operator. The execution module declares each signature beside its
 * implementation and injects the list into the analyzer, which casts arguments to these types.
 *
 * @param name lower case; an operator's name is its symbol
 * @param argumentTypes {@link DataType#UNKNOWN} accepts an argument of any type without a cast
 * @param resultType {@link DataType#UNKNOWN} means the type of the first such argument
 * @param isVariadic whether the last argument may repeat
 */
public record FunctionSignature(
    String name,
    Kind kind,
    List<DataType> argumentTypes,
    DataType resultType,
    boolean isVariadic,
    Volatility volatility) {

  /** Where a function may appear. An aggregate may also have an OVER clause. */
  public enum Kind {
    SCALAR,
    AGGREGATE,
    WINDOW,
    TABLE
  }

  /** When equal arguments give equal results. */
  public enum Volatility {
    /** Always. */
    IMMUTABLE,
    /** Within one statement. */
    STABLE,
    /** Never. */
    VOLATILE
  }
}

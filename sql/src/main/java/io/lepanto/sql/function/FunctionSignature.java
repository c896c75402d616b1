package io.lepanto.sql.function;

import io.lepanto.common.type.DataType;
import java.util.List;

/**
 * One overload of a function or operator. The execution module declares each signature beside its
 * implementation and injects the list into the analyzer, which casts arguments to these types.
 *
 * @param name lower case; an operator's name is its symbol
 * @param argumentTypes {@link DataType#UNKNOWN} accepts any type, and an array of it any array. If
 *     the result or an argument is such an array, or the result is UNKNOWN, then the analyzer casts
 *     these arguments to one common element type, and otherwise it casts none of them.
 * @param resultType {@link DataType#UNKNOWN}, or an array of it, stands for that common type
 * @param isVariadic whether the last argument may repeat
 */
public record FunctionSignature(
    String name,
    Kind kind,
    List<DataType> argumentTypes,
    DataType resultType,
    boolean isVariadic,
    Volatility volatility) {

  /** Returns whether {@code name} is the symbol of an operator. */
  public static boolean isOperatorName(String name) {
    return !Character.isJavaIdentifierStart(name.charAt(0));
  }

  public boolean isOperator() {
    return isOperatorName(name);
  }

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

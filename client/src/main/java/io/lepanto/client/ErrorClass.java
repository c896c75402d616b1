package io.lepanto.client;

import java.sql.SQLException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a SQLSTATE says about the transaction that failed with it. */
public enum ErrorClass {
  /** Aborted by a conflict; a retry on the same node may succeed. */
  CONFLICT,
  /** Not applied, because the node or a fragment cannot serve now. */
  UNAVAILABLE,
  /** The transaction may or may not have committed. */
  OUTCOME_UNKNOWN,
  /** Not applied, and a retry would fail in the same way. */
  REJECTION;

  private static final Pattern OVERLOAD = Pattern.compile("(fragment|node) \\d+ is overloaded");
  private static final Pattern NODE_OVERLOAD = Pattern.compile("node \\d+ is overloaded");

  /** Returns whether {@code error} refuses load, so that a prompt retry would add to the cause. */
  static boolean isOverload(@Nullable SQLException error) {
    return isRefusal(error, OVERLOAD);
  }

  /** Returns whether {@code error} refuses load that another gateway might accept. */
  static boolean isNodeOverload(@Nullable SQLException error) {
    return isRefusal(error, NODE_OVERLOAD);
  }

  private static boolean isRefusal(@Nullable SQLException error, Pattern messagePattern) {
    return error != null
        && classifyError(error) == UNAVAILABLE
        && messagePattern.matcher(String.valueOf(error.getMessage())).find();
  }

  public static ErrorClass classifyError(SQLException error) {
    String sqlState = error.getSQLState();
    if (sqlState == null || sqlState.length() != 5) {
      return OUTCOME_UNKNOWN;
    }
    return switch (sqlState) {
      case "40001", "40P01" -> CONFLICT;
      case "57P03", "53300" -> UNAVAILABLE;
      case "40003", "57P01", "57P02" -> OUTCOME_UNKNOWN;
      case "08P01" -> REJECTION;
      default -> sqlState.startsWith("08") ? OUTCOME_UNKNOWN : REJECTION;
    };
  }
}

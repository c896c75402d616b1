package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;

/** The limits that bound the memory and the stack depth which one SQL text can demand. */
public final class SyntaxLimits {
  /** The longest SQL text, in UTF-16 code units. */
  public static final int MAX_TEXT_LENGTH = 16 << 20;

  /** The largest number of tokens in one SQL text. */
  public static final int MAX_TOKEN_COUNT = 1_000_000;

  /**
   * The greatest height of a syntax tree. Each link in a chain of operators, joins or set
   * operations adds a level; a list, or a chain of AND or OR, is one level.
   */
  public static final int MAX_DEPTH = 300;

  /** The deepest nesting of parentheses, subqueries and operands, which costs far more stack. */
  public static final int MAX_NESTING = 120;

  /** The highest parameter number, which is also the limit of the wire protocol. */
  public static final int MAX_PARAMETER_NUMBER = 65_535;

  /** The length in UTF-8 bytes to which identifiers are truncated, as in PostgreSQL. */
  public static final int MAX_IDENTIFIER_BYTES = 63;

  private SyntaxLimits() {}

  /** Returns the error for a statement that is nested deeper than {@link #MAX_DEPTH}. */
  public static DatabaseException createDepthError() {
    return new DatabaseException(
        SqlState.STATEMENT_TOO_COMPLEX,
        "statement is nested too deeply: maxNesting=%d, maxDepth=%d"
            .formatted(MAX_NESTING, MAX_DEPTH));
  }
}

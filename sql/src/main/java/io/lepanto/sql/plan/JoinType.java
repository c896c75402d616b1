package io.lepanto.sql.plan;

/** What a join emits. The left input is probed against a table built from the right input. */
public enum JoinType {
  INNER,
  LEFT,
  RIGHT,
  FULL,
  /** The left rows that have a match. */
  SEMI,
  /** The left rows that have no match. */
  ANTI,
  /** The right rows that have a match. */
  RIGHT_SEMI,
  /** The right rows that have no match. */
  RIGHT_ANTI,
  /** Like LEFT, but a second match of one left row fails with 21000. */
  SINGLE,
  /** Every left row, with a mark column that is true if it has a match and otherwise false. */
  MARK,
  /**
   * Each left row with each row of its own call of the right input, which is a table function whose
   * arguments are left columns. It has neither keys nor a condition.
   */
  LATERAL;

  public boolean emitsLeftColumns() {
    return this != RIGHT_SEMI && this != RIGHT_ANTI;
  }

  public boolean emitsRightColumns() {
    return this != SEMI && this != ANTI && this != MARK;
  }

  /** Returns whether a left row without a match affects the result. */
  public boolean keepsUnmatchedLeftRows() {
    return this == LEFT || this == FULL || this == ANTI || this == SINGLE || this == MARK;
  }

  /** Returns whether the result depends on which right rows had a match. */
  public boolean tracksRightMatches() {
    return this == RIGHT || this == FULL || this == RIGHT_SEMI || this == RIGHT_ANTI;
  }
}

package io.lepanto.sql.analyzer.scope;

/** The clauses in which an expression can occur, and the constructs that each permits. */
public enum Clause {
  SELECT_LIST("SELECT"),
  ORDER_BY("ORDER BY"),
  HAVING("HAVING"),
  WINDOW_DEFINITION("window definitions"),
  FROM("FROM clause of their own query level"),
  FROM_FUNCTION("functions in FROM"),
  JOIN_CONDITION("JOIN conditions"),
  WHERE("WHERE"),
  GROUP_BY("GROUP BY"),
  FILTER("FILTER"),
  LIMIT("LIMIT"),
  OFFSET("OFFSET"),
  VALUES("VALUES"),
  UPDATE("UPDATE"),
  RETURNING("RETURNING"),
  CHECK("check constraints"),
  DEFAULT("DEFAULT expressions");

  private final String description;

  Clause(String description) {
    this.description = description;
  }

  /** Returns the phrase that completes "... are not allowed in". */
  public String getDescription() {
    return description;
  }

  public boolean allowsAggregates() {
    return allowsWindows() || this == HAVING || this == WINDOW_DEFINITION;
  }

  public boolean allowsWindows() {
    return this == SELECT_LIST || this == ORDER_BY;
  }

  public boolean allowsSubqueries() {
    return this != CHECK && this != DEFAULT;
  }
}

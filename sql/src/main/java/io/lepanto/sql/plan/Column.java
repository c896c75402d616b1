package io.lepanto.sql.plan;

import io.lepanto.common.type.DataType;

/**
 * A value that a plan node produces for each row.
 *
 * @param id unique within a plan; exactly one node defines it
 * @param name for EXPLAIN only
 */
public record Column(int id, String name, DataType type) {
  /** The memory of a column with its share of the plan. Views can multiply both without bound. */
  public static final int PLAN_BYTES = 256;
}

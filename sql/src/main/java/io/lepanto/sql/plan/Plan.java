package io.lepanto.sql.plan;

import io.lepanto.common.type.DataType;
import java.util.List;

/**
 * An optimized statement.
 *
 * @param parameterTypes the types of the bind parameters
 * @param initPlans uncorrelated scalar subqueries, which run in order before {@code root}. The
 *     value of init plan i is parameter {@code parameterTypes.size() + i}: NULL for no row, and
 *     error 21000 for several. Later plans may scan the WITH query at the root of an init plan.
 */
public record Plan(List<DataType> parameterTypes, List<PlanNode> initPlans, PlanNode root) {}

/**
 * The plans that the analyzer, the optimizer and execution share: {@link PlanNode} and {@link
 * Expression}.
 */
package io.lepanto.sql.plan;

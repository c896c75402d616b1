/** The walk of the plan that every task runs, starting at {@link PlanExecutor}. */
package io.lepanto.dataflow.executor;

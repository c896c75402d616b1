/**
 * Rewrites a logical plan in the passes that {@link Optimizer} lists. Execution chooses the
 * distribution of joins at run time.
 */
package io.lepanto.sql.optimizer;

/**
 * The state of an analysis: the names that a {@link Scope} makes visible, partial plans, and the
 * {@link AnalysisContext} of the statement.
 */
package io.lepanto.sql.analyzer.scope;

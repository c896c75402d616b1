/**
 * The outcomes of an analysis: an {@link AnalyzedStatement}, an {@link AnalyzedDefinition}, an
 * {@link AnalyzedCopy} or an error.
 */
package io.lepanto.sql.analyzer.result;

/**
 * The analysis of queries and expressions, which are mutually recursive: {@link QueryAnalyzer} and
 * {@link ExpressionAnalyzer}.
 */
package io.lepanto.sql.analyzer.query;

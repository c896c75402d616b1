/**
 * Resolves and type-checks a syntax tree into a logical plan or a catalog change. {@link Analyzer}
 * is the entry point, and this package handles writes, DDL and access control. Its subpackages
 * depend on each other in this order: query, scope, typing, result.
 */
package io.lepanto.sql.analyzer;

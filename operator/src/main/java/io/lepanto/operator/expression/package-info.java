/**
 * Compiles the expressions of a plan into trees that evaluate a batch at a time, starting at {@link
 * ExpressionCompiler}.
 */
package io.lepanto.operator.expression;

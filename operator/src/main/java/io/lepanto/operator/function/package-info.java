/** The scalar functions, operators and casts, listed in {@link FunctionRegistry}. */
package io.lepanto.operator.function;

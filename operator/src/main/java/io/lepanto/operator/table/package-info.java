/** Set-returning functions, such as {@code generate_series}. */
package io.lepanto.operator.table;

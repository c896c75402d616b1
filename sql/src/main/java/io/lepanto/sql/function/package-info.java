/** The signatures through which the analyzer knows the functions that execution implements. */
package io.lepanto.sql.function;

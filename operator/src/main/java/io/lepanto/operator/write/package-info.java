/** Checks the rows of a write against the table's constraints, and describes a row that fails. */
package io.lepanto.operator.write;

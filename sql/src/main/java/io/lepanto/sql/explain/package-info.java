/** Prints plans and expressions for EXPLAIN. */
package io.lepanto.sql.explain;

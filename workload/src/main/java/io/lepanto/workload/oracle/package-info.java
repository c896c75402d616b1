/** Computes the expected answers of the report, from the generator or with DuckDB. */
package io.lepanto.workload.oracle;

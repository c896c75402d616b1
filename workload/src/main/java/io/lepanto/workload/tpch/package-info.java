/** TPC-H: its data, its queries and the comparison with DuckDB. */
package io.lepanto.workload.tpch;

/** Measurements of a running query, for EXPLAIN ANALYZE and monitoring. */
package io.lepanto.dataflow.profile;

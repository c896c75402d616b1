/** Starts, watches and repeats the tasks of a query, starting at {@link QueryCoordinator}. */
package io.lepanto.dataflow.scheduler;

/** The state, threads and resources of one node's part of a query. */
package io.lepanto.dataflow.task;

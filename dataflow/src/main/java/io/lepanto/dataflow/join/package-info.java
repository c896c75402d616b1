/** Distributed joins: the choice of a strategy, runtime filters and hot keys. */
package io.lepanto.dataflow.join;

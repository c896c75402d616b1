/**
 * Collects the state of all nodes for the monitoring tables and the console, starting at {@link
 * ClusterMonitor}.
 */
package io.lepanto.catalog.monitor;

/** Samples this node's state and resource use for the cluster monitor. */
package io.lepanto.server.monitor;

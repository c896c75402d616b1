/**
 * The node process. {@link NodeMain} reads a {@link NodeConfiguration} and starts a {@link Node},
 * which assembles all layers and warms them up.
 */
package io.lepanto.server;

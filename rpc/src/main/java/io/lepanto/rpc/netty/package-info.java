/**
 * The real network and event loop, on Netty: connections, frames and the handshake between nodes.
 */
package io.lepanto.rpc.netty;

/** Typed messages and requests between nodes: {@link Rpc}, over the injected network. */
package io.lepanto.rpc;

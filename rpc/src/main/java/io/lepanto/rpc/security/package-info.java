/** The TLS contexts and certificates of a node, and the limit on unauthenticated connections. */
package io.lepanto.rpc.security;

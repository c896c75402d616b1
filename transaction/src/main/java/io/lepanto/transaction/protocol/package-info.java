/**
 * What gateways and replicas share: their {@link Messages}, the routing to primaries, and the
 * hybrid logical clock.
 */
package io.lepanto.transaction.protocol;

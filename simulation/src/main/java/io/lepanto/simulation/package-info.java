/**
 * A seeded, single-threaded clock, disk and network with fault injection, starting at {@link
 * Simulation}. Only tests use it.
 */
package io.lepanto.simulation;

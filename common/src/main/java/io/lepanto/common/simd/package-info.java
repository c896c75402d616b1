/**
 * Kernels over primitive arrays. They use the Vector API if the JVM has it, and scalar loops
 * otherwise.
 */
package io.lepanto.common.simd;

/** Window functions within one node, starting at {@link Window}. */
package io.lepanto.operator.window;

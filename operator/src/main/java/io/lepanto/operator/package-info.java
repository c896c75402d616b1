/**
 * What the operators in the subpackages share: {@link BatchConsumer}, through which rows are
 * pushed, and row buffers that can spill. Operators run within one node.
 */
package io.lepanto.operator;

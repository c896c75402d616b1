/** The {@link HashJoin} of one node, for all join types. */
package io.lepanto.operator.join;

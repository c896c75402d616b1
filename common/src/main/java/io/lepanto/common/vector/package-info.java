/** Column vectors, and the {@link RowBatch} in which rows move between operators. */
package io.lepanto.common.vector;

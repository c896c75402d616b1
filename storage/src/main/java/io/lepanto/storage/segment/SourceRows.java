package io.lepanto.storage.segment;

import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * Rows on their way to a {@link SegmentWriter}.
 *
 * @param columns all columns of the writer's schema
 * @param keys the encoded key of each row
 * @param timestamps the commit timestamp of each row, or null if they are not committed yet
 * @param valueFiles the run that the rows come from, if any
 * @param isReference for each column of byte strings that is read from {@code valueFiles}, which
 *     values are unresolved references; otherwise null
 */
public record SourceRows(
    RowBatch columns,
    BytesVector keys,
    @Nullable LongVector timestamps,
    @Nullable ValueFileResolver valueFiles,
    boolean[] @Nullable [] isReference) {

  boolean holdsReference(int column, int row) {
    boolean[] flags = isReference[column];
    return flags != null && flags[row];
  }
}

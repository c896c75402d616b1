package io.lepanto.storage.segment;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.StagedChunk;
import java.util.List;

/** Sorts and encodes the bulk writes of one table and fragment on a query thread. */
public class StagedSegmentBuilder {
  public StagedSegmentBuilder(TableSchema schema) {}

  /** Copies the rows of {@code rows}, which has all columns, at {@code indexes[start, +count)}. */
  public void addInserts(RowBatch rows, int[] indexes, int start, int count) {}

  /** Like {@link #addInserts}, for a batch that has only the key columns, in key order. */
  public void addDeletes(RowBatch keys, int[] indexes, int start, int count) {}

  /** Returns the bytes buffered since the last {@link #buildSegments}. Aim for 8 to 32 MB. */
  public long getBufferedBytes() {
    return 0;
  }

  /** Returns up to two encoded segments, for {@link StagedChunk#splitSegment}, and resets this. */
  public List<byte[]> buildSegments() {
    throw DatabaseException.createUnsupported("storage");
  }
}

package io.lepanto.storage.table;

import io.lepanto.common.type.ByteString;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.segment.SegmentReader;

/** The keys of a staged deletion segment, all deleted at one timestamp. */
public final class SegmentTombstones implements Tombstones {
  private final Segment segment;
  private final long timestamp;
  private final long generation;

  SegmentTombstones(Segment segment, long timestamp, long generation) {
    this.segment = segment;
    this.timestamp = timestamp;
    this.generation = generation;
  }

  public Segment getSegment() {
    return segment;
  }

  @Override
  public long getGeneration() {
    return generation;
  }

  @Override
  public int getCount() {
    return segment.getRowCount();
  }

  @Override
  public long findTimestamp(SegmentReader reader, ByteString key) {
    boolean isDeleted = reader.getKeySeeker().containsKey(segment, KeyRange.createForPrefix(key));
    return isDeleted ? timestamp : GroupDeletes.NEVER;
  }

  @Override
  public void visitBatches(SegmentReader reader, int from, int to, BatchVisitor visitor) {
    BytesVector keys = new BytesVector();
    LongVector timestamps = new LongVector();
    for (int group = 0; group < segment.getFooter().groups().size(); group++) {
      reader.readKeys(segment, group, keys);
      timestamps.fill(timestamp, keys.getSize());
      visitor.visitBatch(keys, timestamps);
    }
  }
}

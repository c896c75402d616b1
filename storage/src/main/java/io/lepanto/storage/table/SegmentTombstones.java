package io.lepanto.storage.table;

import io.lepanto.common.type.ByteString;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.segment.SegmentReader;
import java.util.List;
import java.util.Map;

/** The deleted keys of a {@link StagedStatement}, all deleted at one timestamp. */
public final class SegmentTombstones extends Tombstones {
  private final StagedStatement statement;
  private final long timestamp;

  SegmentTombstones(StagedStatement statement, long timestamp, long generation) {
    super(generation);
    this.statement = statement;
    this.timestamp = timestamp;
  }

  public List<Segment> getSegments() {
    return statement.getDeletions();
  }

  /** Saturates, which is harmless because these tombstones are only resolved together. */
  @Override
  public int getCount() {
    return (int) Math.min(statement.getDeletedKeyCount(), Integer.MAX_VALUE);
  }

  @Override
  public long findTimestamp(SegmentReader reader, ByteString key, Run run, int group, int row) {
    MatchedRows matched = statement.findMatches(run);
    if (matched != null) {
      GroupDeletes deletes = matched.deletesByGroup().getOrDefault(group, GroupDeletes.NONE);
      return deletes.findTimestamp(row) == GroupDeletes.NEVER ? GroupDeletes.NEVER : timestamp;
    }
    KeyRange range = KeyRange.createForPrefix(key);
    for (Segment segment : getSegments()) {
      if (reader.getKeySeeker().containsKey(segment, range)) {
        return timestamp;
      }
    }
    return GroupDeletes.NEVER;
  }

  @Override
  Map<Run, MatchedRows> matchRuns(List<Run> runs, int from, int to, BlockAccess access) {
    Map<Run, MatchedRows> matches = statement.matchRuns(runs, access);
    matches.replaceAll((_, matched) -> matched.withTimestamp(timestamp));
    return matches;
  }
}

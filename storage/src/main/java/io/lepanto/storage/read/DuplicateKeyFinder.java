package io.lepanto.storage.read;

import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.KeyEncoder;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.segment.SegmentKind;
import io.lepanto.storage.segment.SegmentReader;
import io.lepanto.storage.table.DeleteResolver;
import io.lepanto.storage.table.GroupDeletes;
import io.lepanto.storage.table.ResolvedRun;
import io.lepanto.storage.table.Run;
import io.lepanto.storage.table.SegmentRun;
import io.lepanto.storage.table.TableState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that the visible rows of staged segments have unique keys within their table. */
final class DuplicateKeyFinder {
  private final List<ResolvedRun> runs;
  private final long timestamp;
  private final SegmentReader keyReader = new SegmentReader(BlockAccess.SCAN);
  private final SegmentReader runReader = new SegmentReader(BlockAccess.SCAN);
  private final PointReader timestampReader = new PointReader(BlockAccess.SCAN);
  private final BytesVector keys = new BytesVector();
  private int duplicateRow = -1;

  /** Prepares to check {@code table}, which is overlaid with the staged segments. Blocks. */
  DuplicateKeyFinder(TableState table, long timestamp) {
    this.timestamp = timestamp;
    runs =
        DeleteResolver.resolveRuns(
            ResolvedRun.captureRuns(table.runs()), table.tombstones(), BlockAccess.SCAN);
  }

  /** Returns the key values of a duplicate in {@code segment}, or null if it has none. */
  @Nullable List<Object> findDuplicate(Segment segment) {
    if (segment.getFooter().isDeletion()) {
      return null;
    }
    ResolvedRun staged = null;
    List<ResolvedRun> others = new ArrayList<>();
    for (ResolvedRun resolved : runs) {
      Segment other = resolved.run() instanceof SegmentRun run ? run.getSegment() : null;
      if (segment.equals(other)) {
        staged = resolved;
      } else if (other == null
          ? resolved.run().getVersionCount() > 0
          : other.mayOverlapSegment(segment)) {
        others.add(resolved);
      }
    }
    if (staged == null) {
      throw new IllegalArgumentException(
          "the view's write set lacks " + segment.getFile().getPath());
    }
    boolean isUnique = segment.getFooter().kind() == SegmentKind.UNIQUE_ROWS;
    for (int group = 0; group < segment.getFooter().groups().size(); group++) {
      KeyRange range = segment.getGroup(group).getKeyRange();
      List<ResolvedRun> overlapping =
          others.stream().filter(other -> other.run().mayOverlapRange(range)).toList();
      if (isUnique && overlapping.isEmpty()) {
        continue;
      }
      RowBatch keyColumns = keyReader.readKeys(segment, group, keys);
      GroupDeletes deletes = staged.getDeletes(group);
      // A tombstone deletes all rows of a key, so either row tells whether both are visible.
      for (int row = 0; !isUnique && row < keys.getSize(); row++) {
        boolean repeatsKey =
            row > 0
                ? keys.compareValues(row - 1, keys, row) == 0
                : group > 0
                    && KeyEncoder.compareKeys(keys, 0, segment.getGroup(group - 1).lastKey()) == 0;
        if (repeatsKey && deletes.findTimestamp(row) > timestamp) {
          duplicateRow = row;
        }
      }
      for (ResolvedRun other : overlapping) {
        matchRun(other, deletes);
      }
      if (duplicateRow >= 0) {
        return KeyEncoder.getKeyValues(keyColumns, duplicateRow);
      }
    }
    return null;
  }

  private void matchRun(ResolvedRun other, GroupDeletes stagedDeletes) {
    Run run = other.run();
    run.matchKeys(
        runReader,
        keys,
        (keyIndex, group, row) -> {
          if (duplicateRow < 0
              && stagedDeletes.findTimestamp(keyIndex) > timestamp
              && run.findDeleteTimestamp(other.deletes(), group, row) > timestamp
              && timestampReader.readTimestamp(run, group, row) <= timestamp) {
            duplicateRow = keyIndex;
          }
        });
  }
}

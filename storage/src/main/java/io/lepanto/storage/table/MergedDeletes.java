package io.lepanto.storage.table;

import io.lepanto.storage.segment.RowGroup;
import io.lepanto.storage.segment.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The deleted versions that a merge keeps. The output's row groups are known only at the end, so
 * until then they are compressed in windows of a fixed number of rows.
 */
final class MergedDeletes {
  private static final int WINDOW_ROW_COUNT = RowGroup.MAX_ROW_COUNT;

  private final List<GroupDeletes> windows = new ArrayList<>();
  private int[] rows = new int[0];
  private long[] timestamps = new long[0];
  private int count;

  /** Adds the row at {@code position} of the output. Positions must ascend. */
  void addRow(long position, long timestamp) {
    while (windows.size() < position / WINDOW_ROW_COUNT) {
      windows.add(takeBuffer());
    }
    appendToBuffer((int) (position % WINDOW_ROW_COUNT), timestamp);
  }

  /** Returns the deletions of each row group of the finished output. */
  List<GroupDeletes> splitByGroup(Segment segment) {
    windows.add(takeBuffer());
    List<GroupDeletes> groups = new ArrayList<>();
    int position = 0;
    for (RowGroup group : segment.getFooter().groups()) {
      for (int row = 0;
          row < group.rowCount() && position / WINDOW_ROW_COUNT < windows.size();
          row++, position++) {
        long timestamp =
            windows.get(position / WINDOW_ROW_COUNT).findTimestamp(position % WINDOW_ROW_COUNT);
        if (timestamp != GroupDeletes.NEVER) {
          appendToBuffer(row, timestamp);
        }
      }
      groups.add(takeBuffer());
    }
    return groups;
  }

  private void appendToBuffer(int row, long timestamp) {
    if (count == rows.length) {
      rows = Arrays.copyOf(rows, Math.max(1, 2 * count));
      timestamps = Arrays.copyOf(timestamps, rows.length);
    }
    rows[count] = row;
    timestamps[count++] = timestamp;
  }

  private GroupDeletes takeBuffer() {
    GroupDeletes deletes = GroupDeletes.compress(rows, timestamps, count);
    count = 0;
    return deletes;
  }
}

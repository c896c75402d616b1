package io.lepanto.storage.table;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.table.TableSchema;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.ColumnStatistics;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.segment.KeySeeker;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.segment.SegmentReader;
import io.lepanto.storage.segment.ZoneMap;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/** A {@link Segment} as part of a table. */
public final class SegmentRun extends Run {
  /** The commit timestamp of a segment that stores one for each row. */
  public static final long STORED_TIMESTAMPS = 0;

  private final Segment segment;
  private final long commitTimestamp;

  /** Wraps {@code segment}, whose rows all get {@code commitTimestamp} unless they store theirs. */
  public SegmentRun(
      Segment segment, long commitTimestamp, long generation, List<GroupDeletes> deletes) {
    super(generation, deletes);
    this.segment = segment;
    this.commitTimestamp = commitTimestamp;
    recordRetainedBytes();
  }

  /** Returns the initial deletions of a segment that has none. */
  public static List<GroupDeletes> createEmptyDeletes(Segment segment) {
    return Collections.nCopies(segment.getFooter().groups().size(), GroupDeletes.NONE);
  }

  public Segment getSegment() {
    return segment;
  }

  public long getCommitTimestamp() {
    return commitTimestamp;
  }

  @Override
  public TableSchema getSchema() {
    return segment.getSchema();
  }

  @Override
  public Collection<DataFile> getValueFiles() {
    return segment.getValueFiles();
  }

  @Override
  public int getFirstGroup(int slice) {
    return segment.getFirstGroup(slice);
  }

  @Override
  public int getRowCount(int group) {
    return segment.getGroup(group).rowCount();
  }

  @Override
  public int getVersionCount() {
    return segment.getRowCount();
  }

  @Override
  public long estimateRowCount() {
    return segment.getRowCount() - getDeleteVector().countDeletedRows(GroupDeletes.NEVER);
  }

  @Override
  public long getMaximumTimestamp(int group) {
    return commitTimestamp == STORED_TIMESTAMPS
        ? (Long) requireNonNull(getZoneMap(group, segment.getColumnCount()).maximum())
        : commitTimestamp;
  }

  @Override
  public void readTimestamps(
      SegmentReader reader, int group, RowSelection rows, LongVector output) {
    if (commitTimestamp == STORED_TIMESTAMPS) {
      reader.readColumn(segment, group, segment.getColumnCount(), rows, output);
    } else {
      output.fill(commitTimestamp, rows.getCount());
    }
  }

  @Override
  public GroupDeletes getDeletes(DeleteVector vector, int group) {
    return vector.groups().get(group);
  }

  @Override
  public long findDeleteTimestamp(DeleteVector vector, int group, int row) {
    return vector.groups().get(group).findTimestamp(row);
  }

  @Override
  public void visitRange(
      SegmentReader reader, KeyRange range, long timestamp, KeySeeker.RangeVisitor visitor) {
    if (commitTimestamp <= timestamp) {
      reader.getKeySeeker().visitRange(segment, range, visitor);
    }
  }

  @Override
  public void visitKey(
      SegmentReader reader, KeyRange range, long timestamp, KeySeeker.RangeVisitor visitor) {
    long keyWord = Segment.computeKeyWord(range.low());
    if (keyWord >= segment.getMinimumKeyWord() && keyWord <= segment.getMaximumKeyWord()) {
      visitRange(reader, range, timestamp, visitor);
    }
  }

  @Override
  public boolean mayOverlapRange(KeyRange range) {
    return segment.mayOverlapRange(range);
  }

  @Override
  public void matchKeys(SegmentReader reader, BytesVector keys, KeySeeker.MatchVisitor visitor) {
    reader.getKeySeeker().matchKeys(segment, keys, visitor);
  }

  @Override
  public List<ColumnStatistics> computeStatistics() {
    return segment.getFooter().statistics();
  }

  @Override
  public boolean mayMatch(ColumnPredicate predicate) {
    int column = predicate.getColumnIndex();
    if (!predicate.isLongColumn() || column >= segment.getColumnCount()) {
      return true;
    }
    ColumnStatistics statistics = segment.getFooter().statistics().get(column);
    return predicate.mayMatch(
        new ZoneMap(
            statistics.minimum(), statistics.maximum(), Long.signum(statistics.nullCount()), true));
  }

  @Override
  ZoneMap getZoneMap(int group, int column) {
    return segment.getGroup(group).zoneMaps()[column];
  }

  @Override
  void recordRetainedBytes() {
    long byteCount = segment.getFooterBytes();
    for (GroupDeletes group : getDeleteVector().groups()) {
      byteCount += group.getRetainedBytes();
    }
    segment.getFile().setMetadataBytes(byteCount);
  }

  @Override
  void readStoredColumn(
      SegmentReader reader, int group, int column, RowSelection rows, ColumnVector output) {
    reader.readColumn(segment, group, column, rows, output);
  }
}

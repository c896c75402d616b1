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
import io.lepanto.storage.segment.SegmentReader;
import io.lepanto.storage.segment.ZoneMap;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A set of row versions of one table, in row groups that never span slices. A version is visible
 * from its commit timestamp until its deletion timestamp. Runs are numbered by generation, and the
 * {@link Tombstones} of every later generation apply to them. Any thread may read a run.
 */
public abstract sealed class Run permits Memtable, SegmentRun {
  private final long generation;
  private final AtomicReference<DeleteVector> deletes;

  Run(long generation, List<GroupDeletes> initialDeletes) {
    this.generation = generation;
    deletes = new AtomicReference<>(DeleteVector.create(initialDeletes, generation));
  }

  public final long getGeneration() {
    return generation;
  }

  /** Returns the most recent vector that any thread has computed. */
  public final DeleteVector getDeleteVector() {
    return requireNonNull(deletes.get());
  }

  final void publishDeleteVector(DeleteVector vector) {
    deletes.updateAndGet(
        current ->
            current.precedes(vector.generation(), vector.tombstoneCount()) ? vector : current);
    recordRetainedBytes();
  }

  /** Accounts for the heap that the run needs with its current delete vector. */
  void recordRetainedBytes() {}

  /** Reads rows of a column of {@code schema}, which may be newer than the run's. */
  public final void readColumn(
      SegmentReader reader,
      TableSchema schema,
      int group,
      int column,
      RowSelection rows,
      ColumnVector output) {
    if (column < getSchema().columns().size()) {
      readStoredColumn(reader, group, column, rows, output);
    } else {
      output.fill(schema.columns().get(column).missingValue(), rows.getCount());
    }
  }

  /** Returns false only if no row of {@code group} satisfies {@code predicate}. */
  public final boolean mayMatch(TableSchema schema, int group, ColumnPredicate predicate) {
    int column = predicate.getColumnIndex();
    return column < getSchema().columns().size()
        ? predicate.mayMatch(getZoneMap(group, column))
        : predicate.allowsValue(schema.columns().get(column).missingValue());
  }

  /** Returns false only if no row of any group satisfies {@code predicate}. It reads no group. */
  public boolean mayMatch(ColumnPredicate predicate) {
    return true;
  }

  /** Returns the schema with which the rows were written. */
  public abstract TableSchema getSchema();

  /** Returns the index of the first group of {@code slice} or a later slice, or the group count. */
  public abstract int getFirstGroup(int slice);

  /** Returns a bound from the zone map of {@code group}, or null if it has none. */
  public final @Nullable Object findBound(int group, int column, boolean isUpper) {
    if (column >= getSchema().columns().size()) {
      return null;
    }
    ZoneMap zoneMap = getZoneMap(group, column);
    return isUpper ? zoneMap.maximum() : zoneMap.minimum();
  }

  /** Returns the files that hold the wide values which the rows refer to. */
  public abstract Collection<DataFile> getValueFiles();

  public abstract int getRowCount(int group);

  /** Returns the number of versions, deleted or not. */
  public abstract int getVersionCount();

  /** Returns the approximate number of rows that are not deleted. */
  public abstract long estimateRowCount();

  public abstract long getMaximumTimestamp(int group);

  public abstract void readTimestamps(
      SegmentReader reader, int group, RowSelection rows, LongVector output);

  /** Returns all deletions of a group, given those of {@code vector}. */
  public abstract GroupDeletes getDeletes(DeleteVector vector, int group);

  /** Returns when one row was deleted, or {@link GroupDeletes#NEVER}. */
  public abstract long findDeleteTimestamp(DeleteVector vector, int group, int row);

  /** Visits, for each key in {@code range}, at least its newest version as of {@code timestamp}. */
  public abstract void visitRange(
      SegmentReader reader, KeyRange range, long timestamp, KeySeeker.RangeVisitor visitor);

  /** Like {@link #visitRange}, for a range that holds only the key {@code range.low()}. */
  public abstract void visitKey(
      SegmentReader reader, KeyRange range, long timestamp, KeySeeker.RangeVisitor visitor);

  /** Returns false only if no version has a key in {@code range}. Does not block. */
  public abstract boolean mayOverlapRange(KeyRange range);

  /** Visits, group by group, all versions of {@code keys}, which ascend within one slice. */
  public abstract void matchKeys(
      SegmentReader reader, BytesVector keys, KeySeeker.MatchVisitor visitor);

  /** Returns statistics of the columns of {@link #getSchema}, without reading the disk. */
  public abstract List<ColumnStatistics> computeStatistics();

  abstract ZoneMap getZoneMap(int group, int column);

  abstract void readStoredColumn(
      SegmentReader reader, int group, int column, RowSelection rows, ColumnVector output);
}

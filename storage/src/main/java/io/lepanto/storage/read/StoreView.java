package io.lepanto.storage.read;

import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.TableSchema.ColumnSchema;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.ColumnStatistics;
import io.lepanto.storage.DistinctSketch;
import io.lepanto.storage.DuplicateKey;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.MorselQueue;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.ScanCursor;
import io.lepanto.storage.StagedSegment;
import io.lepanto.storage.StoredRow;
import io.lepanto.storage.TableStatistics;
import io.lepanto.storage.TableWrites;
import io.lepanto.storage.WriteSet;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.KeySeeker;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.segment.SegmentReader;
import io.lepanto.storage.table.ColumnPredicate;
import io.lepanto.storage.table.Run;
import io.lepanto.storage.table.StagedStatement;
import io.lepanto.storage.table.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The {@link ReadView} of a {@link StoreState}. */
public final class StoreView implements ReadView {
  private final StoreState state;
  private final long timestamp;
  private final WriteSet ownWrites;
  private final LongAdder scannedBytes;
  private final AtomicReference<@Nullable Runnable> releaseAction;
  private final Map<Long, TableState> overlaidTables = new ConcurrentHashMap<>();

  /**
   * Creates a view that takes ownership of {@code ownWrites}.
   *
   * @param releaseAction runs once, on the thread that closes the view
   */
  public StoreView(
      StoreState state,
      long timestamp,
      WriteSet ownWrites,
      LongAdder scannedBytes,
      Runnable releaseAction) {
    this.state = state;
    this.timestamp = timestamp;
    this.ownWrites = ownWrites;
    this.scannedBytes = scannedBytes;
    this.releaseAction = new AtomicReference<>(releaseAction);
  }

  @Override
  public TableSchema getSchema(long tableId) {
    return state.getTable(tableId, timestamp, ownWrites.findTable(tableId)).schema();
  }

  @Override
  public List<Morsel> planScan(long tableId, int sliceMask, ScanConstraint constraint) {
    VersionFilter filter = new VersionFilter(timestamp, VersionFilter.SNAPSHOT);
    return TableScan.planMorsels(getOverlaidTable(tableId), sliceMask, constraint, filter);
  }

  @Override
  public MorselQueue openQueue(List<Morsel> morsels) {
    return new ReadAheadQueue(morsels);
  }

  @Override
  public ScanCursor createCursor() {
    return new MorselCursor(scannedBytes);
  }

  @Override
  public long estimateRowCount(long tableId) {
    return getOverlaidTable(tableId).estimateRowCount();
  }

  @Override
  public TableStatistics computeStatistics(long tableId) {
    TableState table = getOverlaidTable(tableId);
    List<ColumnSchema> columns = table.schema().columns();
    ColumnStatistics empty = new ColumnStatistics(null, null, 0, DistinctSketch.createRegisters());
    List<ColumnStatistics> merged = new ArrayList<>(Collections.nCopies(columns.size(), empty));
    for (Run run : table.runs()) {
      List<ColumnStatistics> stored = run.computeStatistics();
      for (int column = 0; column < columns.size(); column++) {
        ColumnStatistics added =
            column < stored.size()
                ? stored.get(column)
                : describeConstant(columns.get(column).missingValue(), run.getVersionCount());
        merged.set(column, merged.get(column).merge(added));
      }
    }
    return new TableStatistics(table.estimateRowCount(), merged);
  }

  @Override
  public boolean hasChangesAfter(long tableId, ScanConstraint constraint, long changesAfter) {
    state.checkReadable(changesAfter);
    TableState table = findCommittedTable(tableId);
    if (table == null) {
      TableWrites writes = ownWrites.findTable(tableId);
      return writes == null || writes.getSchema() == null;
    }
    return table.dropTimestamp() <= timestamp
        || hasMatchingRow(table, constraint, new VersionFilter(timestamp, changesAfter));
  }

  @Override
  public @Nullable DuplicateKey findDuplicateKey(List<Long> stagedIds) {
    Map<Long, DuplicateKeyFinder> findersByTable = new TreeMap<>();
    for (long stagedId : stagedIds) {
      Segment segment = state.getStagedSegment(stagedId);
      long tableId = segment.getSchema().tableId();
      if (state.findTable(tableId, timestamp, ownWrites.findTable(tableId)) == null) {
        continue;
      }
      List<Object> keyValues =
          findersByTable
              .computeIfAbsent(
                  tableId, _ -> new DuplicateKeyFinder(getOverlaidTable(tableId), timestamp))
              .findDuplicate(segment);
      if (keyValues != null) {
        return new DuplicateKey(tableId, keyValues);
      }
    }
    return null;
  }

  @Override
  public @Nullable StagedSegment findStagedSegment(long stagedId) {
    Segment segment = state.stagedSegments().get(stagedId);
    return segment == null ? null : new ViewedSegment(segment);
  }

  @Override
  public void close() {
    Runnable action = releaseAction.getAndSet(null);
    if (action != null) {
      action.run();
    }
  }

  private TableState getOverlaidTable(long tableId) {
    return overlaidTables.computeIfAbsent(
        tableId, _ -> state.overlayTable(tableId, timestamp, ownWrites.findTable(tableId), null));
  }

  /** Returns a table, dropped or not, without own rows but with the columns that own writes add. */
  private @Nullable TableState findCommittedTable(long tableId) {
    TableState table = state.tables().get(tableId);
    TableWrites writes = ownWrites.findTable(tableId);
    TableSchema ownSchema = writes == null ? null : writes.getSchema();
    return table == null || ownSchema == null ? table : table.withSchema(ownSchema);
  }

  private static ColumnStatistics describeConstant(@Nullable Object value, long rowCount) {
    byte[] registers = DistinctSketch.createRegisters();
    if (value != null) {
      DistinctSketch.addHash(registers, Hashing.absorbValue(DistinctSketch.SEED, value));
    }
    return new ColumnStatistics(value, value, value == null ? rowCount : 0, registers);
  }

  /** A column that an uncommitted transaction has added to {@code table} matches in every row. */
  private boolean hasMatchingRow(TableState table, ScanConstraint scanned, VersionFilter filter) {
    ScanConstraint constraint = scanned.restrictToLeadingColumns(table.schema().columns().size());
    List<Morsel> morsels =
        TableScan.planMorsels(table, Partitioning.ALL_SLICES, constraint, filter);
    if (morsels.isEmpty()) {
      return false;
    }
    List<ColumnPredicate> predicates =
        ColumnPredicate.compileConstraint(table.schema(), constraint);
    RowBatch vectors = RowBatch.create(table.schema().getRepresentations());
    ScanCursor cursor = createCursor();
    int[] selection = new int[RowBatch.TARGET_ROW_COUNT];
    for (Morsel morsel : morsels) {
      cursor.openMorsel(morsel);
      for (int count = cursor.nextBatch(); count > 0; count = cursor.nextBatch()) {
        Arrays.setAll(selection, index -> index);
        int matchCount = count;
        for (ColumnPredicate predicate : predicates) {
          ColumnVector values = vectors.getColumn(predicate.getColumnIndex());
          cursor.readSelected(predicate.getColumnIndex(), selection, matchCount, values);
          matchCount = 0;
          for (int index = 0; index < values.getSize(); index++) {
            selection[matchCount] = selection[index];
            matchCount += predicate.allowsRow(values, index) ? 1 : 0;
          }
        }
        if (matchCount > 0) {
          return true;
        }
      }
    }
    return false;
  }

  private final class ViewedSegment implements StagedSegment {
    private final Segment segment;

    ViewedSegment(Segment segment) {
      this.segment = segment;
    }

    @Override
    public long getTableId() {
      return segment.getSchema().tableId();
    }

    @Override
    public int getRowCount() {
      return segment.getRowCount();
    }

    @Override
    public boolean mayContainKey(KeyRange range) {
      return segment.mayOverlapRange(range);
    }

    @Override
    public boolean containsKey(KeyRange range) {
      return mayContainKey(range)
          && new SegmentReader(BlockAccess.FOREGROUND).getKeySeeker().containsKey(segment, range);
    }

    @Override
    public boolean sharesKey(StagedSegment other) {
      Segment otherSegment = ((ViewedSegment) other).segment;
      if (getTableId() != other.getTableId() || !segment.mayOverlapSegment(otherSegment)) {
        return false;
      }
      SegmentReader reader = new SegmentReader(BlockAccess.SCAN);
      KeySeeker seeker = new SegmentReader(BlockAccess.SCAN).getKeySeeker();
      BytesVector keys = new BytesVector();
      AtomicBoolean isShared = new AtomicBoolean();
      for (int group = 0; group < segment.getFooter().groups().size() && !isShared.get(); group++) {
        reader.readKeys(segment, group, keys);
        seeker.matchKeys(otherSegment, keys, (_, _, _) -> isShared.set(true));
      }
      return isShared.get();
    }

    /** Applies the segment to a private copy of its table, and scans the changes that it makes. */
    @Override
    public boolean affectsRow(ScanConstraint constraint) {
      TableState committed = findCommittedTable(getTableId());
      TableState table =
          committed == null ? TableState.createEmpty(segment.getSchema()) : committed;
      long marker = StoredRow.UNCOMMITTED;
      return hasMatchingRow(
          table.createPrivateCopy().addSegments(new StagedStatement(List.of(segment)), marker),
          constraint,
          new VersionFilter(marker, marker - 1));
    }
  }
}

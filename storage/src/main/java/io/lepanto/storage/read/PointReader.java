package io.lepanto.storage.read;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.ReadResult;
import io.lepanto.storage.StoredRow;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.KeySeeker;
import io.lepanto.storage.segment.SegmentReader;
import io.lepanto.storage.table.DeleteVector;
import io.lepanto.storage.table.Memtable;
import io.lepanto.storage.table.Run;
import io.lepanto.storage.table.SegmentRun;
import io.lepanto.storage.table.TableState;
import io.lepanto.storage.table.Tombstones;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one key or key range from all runs of a table. It belongs to one thread. */
public final class PointReader {
  private final SegmentReader reader;
  private final SegmentReader tombstoneReader;
  private final RowCache rowCache = new RowCache();
  private final int[] singleRow = new int[1];
  private final RowSelection selection = new RowSelection();
  private final LongVector timestamps = new LongVector();
  private final RowBatch vectors = RowBatch.create(List.of(Representation.values()));

  /**
   * What to read.
   *
   * @param isSingleKey whether {@code range} holds only the key {@code range.low()}
   */
  public record Request(
      KeyRange range, boolean isSingleKey, int maxRowCount, long timestamp, boolean needsValues) {}

  private record Version(Run run, int group, int row, long commitTimestamp) {}

  public PointReader(BlockAccess access) {
    reader = new SegmentReader(access);
    tombstoneReader = new SegmentReader(access);
    selection.selectRows(singleRow, 1);
  }

  /** Fails with 54000 if the values of several rows take more than {@code limitBytes}. */
  public ReadResult.Rows readRows(TableState table, Request request, long limitBytes) {
    reader.beginPointRead();
    tombstoneReader.beginPointRead();
    Search search = new Search(table, request);
    boolean usesCache = request.isSingleKey() && request.needsValues();
    RowCache.Entry cached =
        usesCache ? rowCache.findRow(table.schema(), request.range().low()) : null;
    for (int index = table.runs().size() - 1; index >= 0; index--) {
      Run run = table.runs().get(index);
      if (cached != null && run.equals(cached.run()) && search.isVisible(cached)) {
        return new ReadResult.Rows(List.of(cached.stored()), cached.stored().commitTimestamp());
      }
      search.visitRun(run);
      if (request.isSingleKey() && !search.versions.isEmpty()) {
        break;
      }
    }
    List<StoredRow> rows = new ArrayList<>(search.versions.size());
    long byteCount = 0;
    for (Map.Entry<ByteString, Version> entry : search.versions.entrySet()) {
      if (byteCount > limitBytes) {
        throw new DatabaseException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a read by key range returns too much: rowCount=%d, limitBytes=%d"
                .formatted(search.versions.size(), limitBytes));
      }
      ByteString key = entry.getKey();
      Version version = entry.getValue();
      List<@Nullable Object> values =
          request.needsValues() ? readValues(table.schema(), version) : List.of();
      StoredRow stored = new StoredRow(key, values, version.commitTimestamp());
      rows.add(stored);
      byteCount += RowCache.measureValues(stored);
      if (usesCache && version.run() instanceof SegmentRun run) {
        rowCache.addRow(
            new RowCache.Entry(table.schema(), run, version.group(), version.row(), stored));
      }
    }
    return new ReadResult.Rows(rows, search.lastChangeTimestamp);
  }

  /** Drops every block and row that it holds, so that the next read goes through the cache. */
  public void forgetBlocks() {
    reader.forgetBlocks();
    tombstoneReader.forgetBlocks();
    rowCache.clear();
  }

  long readTimestamp(Run run, int group, int row) {
    singleRow[0] = row;
    run.readTimestamps(reader, group, selection, timestamps);
    return timestamps.getValues()[0];
  }

  private List<@Nullable Object> readValues(TableSchema schema, Version version) {
    List<@Nullable Object> values = new ArrayList<>(schema.columns().size());
    singleRow[0] = version.row();
    for (int column = 0; column < schema.columns().size(); column++) {
      if (version.run() instanceof Memtable memtable
          && column < memtable.getSchema().columns().size()) {
        values.add(memtable.getValue(reader, version.group(), column, version.row()));
      } else {
        ColumnVector vector =
            vectors.getColumn(schema.columns().get(column).representation().ordinal());
        version.run().readColumn(reader, schema, version.group(), column, selection, vector);
        if (vector instanceof BytesVector strings && !strings.isNull(0)) {
          WorkMeter.checkBeforeCopy(strings.getLengths()[0]);
        }
        values.add(vector.getValue(0));
      }
    }
    return Collections.unmodifiableList(values);
  }

  /** Collects the visible versions with the first keys. */
  private final class Search implements KeySeeker.RangeVisitor {
    private final TableState table;
    private final Request request;
    private final Comparator<ByteString> order;
    private final NavigableMap<ByteString, Version> versions;
    private long lastChangeTimestamp;
    private @Nullable Run currentRun;

    Search(TableState table, Request request) {
      this.table = table;
      this.request = request;
      order = request.range().getOrder();
      versions = new TreeMap<>(order);
    }

    boolean isVisible(RowCache.Entry entry) {
      StoredRow stored = entry.stored();
      return stored.commitTimestamp() <= request.timestamp()
          && findDeleteTimestamp(entry.run(), stored.key(), entry.group(), entry.row())
              > request.timestamp();
    }

    void visitRun(Run run) {
      currentRun = run;
      if (request.isSingleKey()) {
        run.visitKey(reader, request.range(), request.timestamp(), this);
      } else {
        run.visitRange(reader, request.range(), request.timestamp(), this);
      }
    }

    @Override
    public boolean visitRow(ByteString key, int group, int row) {
      if (versions.size() == request.maxRowCount() && order.compare(key, versions.lastKey()) >= 0) {
        return false;
      }
      Run run = requireNonNull(currentRun);
      long commitTimestamp = readTimestamp(run, group, row);
      if (commitTimestamp > request.timestamp()) {
        return true;
      }
      long deleteTimestamp = findDeleteTimestamp(run, key, group, row);
      lastChangeTimestamp = Math.max(lastChangeTimestamp, commitTimestamp);
      if (deleteTimestamp <= request.timestamp()) {
        lastChangeTimestamp = Math.max(lastChangeTimestamp, deleteTimestamp);
        return true;
      }
      versions.putIfAbsent(key, new Version(run, group, row, commitTimestamp));
      if (versions.size() > request.maxRowCount()) {
        versions.pollLastEntry();
      }
      return !request.isSingleKey();
    }

    /** Returns when a version was deleted if that is visible, and otherwise any later timestamp. */
    private long findDeleteTimestamp(Run run, ByteString key, int group, int row) {
      DeleteVector vector = run.getDeleteVector();
      long timestamp = run.findDeleteTimestamp(vector, group, row);
      for (Tombstones source : table.tombstones()) {
        if (timestamp > request.timestamp()
            && vector.precedes(source.getGeneration(), source.getCount())) {
          timestamp = source.findTimestamp(tombstoneReader, key, run, group, row);
        }
      }
      return timestamp;
    }
  }
}

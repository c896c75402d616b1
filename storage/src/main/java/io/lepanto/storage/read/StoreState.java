package io.lepanto.storage.read;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.TableSchema;
import io.lepanto.storage.KeyRange;
import io.lepanto.storage.StoredRow;
import io.lepanto.storage.TableWrites;
import io.lepanto.storage.WriteLayer;
import io.lepanto.storage.WriteSet;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.table.StagedStatement;
import io.lepanto.storage.table.TableState;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The tables and complete staged segments of a store at one moment. Their maps are never modified.
 *
 * @param statements a concurrent cache for {@link #getStatement}
 * @param horizon the smallest readable timestamp
 */
public record StoreState(
    NavigableMap<Long, TableState> tables,
    NavigableMap<Long, Segment> stagedSegments,
    Map<List<Long>, StagedStatement> statements,
    long horizon) {
  public static StoreState createEmpty() {
    return new StoreState(new TreeMap<>(), new TreeMap<>(), new ConcurrentHashMap<>(), 0);
  }

  public StoreState withTables(NavigableMap<Long, TableState> newTables) {
    return new StoreState(newTables, stagedSegments, statements, horizon);
  }

  /** Also forgets the statements that have been committed or discarded. */
  public StoreState withStagedSegments(NavigableMap<Long, Segment> newSegments) {
    Map<List<Long>, StagedStatement> remaining = new ConcurrentHashMap<>(statements);
    remaining.keySet().removeIf(ids -> !newSegments.keySet().containsAll(ids));
    return new StoreState(tables, newSegments, remaining, horizon);
  }

  public StoreState withHorizon(long newHorizon) {
    return new StoreState(tables, stagedSegments, statements, newHorizon);
  }

  /** Returns the statement that consists of {@code stagedIds}, the same for every reader. */
  public StagedStatement getStatement(List<Long> stagedIds) {
    return statements.computeIfAbsent(
        stagedIds,
        _ -> new StagedStatement(stagedIds.stream().map(this::getStagedSegment).toList()));
  }

  /**
   * Creates the statements of {@code writes} on the event loop, so that later states inherit them.
   */
  public void registerStatements(WriteSet writes) {
    for (TableWrites table : writes.getTables()) {
      for (WriteLayer layer : table.getLayers()) {
        if (layer instanceof WriteLayer.StagedSegments(List<Long> ids)
            && stagedSegments.keySet().containsAll(ids)) {
          getStatement(ids);
        }
      }
    }
  }

  /** Fails with 72000 if {@code timestamp} is below the horizon. */
  public void checkReadable(long timestamp) {
    if (timestamp < horizon) {
      throw new DatabaseException(
          SqlState.SNAPSHOT_TOO_OLD,
          "snapshot too old: timestamp=%d, horizon=%d".formatted(timestamp, horizon));
    }
  }

  /** Returns a staged segment, or fails with 40001 if an abort has discarded it. */
  public Segment getStagedSegment(long stagedId) {
    Segment segment = stagedSegments.get(stagedId);
    if (segment == null) {
      throw new DatabaseException(
          SqlState.SERIALIZATION_FAILURE,
          "staged segment is missing or incomplete: stagedId=" + stagedId);
    }
    return segment;
  }

  /** Returns a table with only the schema changes of {@code ownWrites} applied, if it exists. */
  public @Nullable TableState findTable(
      long tableId, long timestamp, @Nullable TableWrites ownWrites) {
    TableState table = tables.get(tableId);
    if (ownWrites != null) {
      TableSchema schema = ownWrites.getSchema();
      if (schema != null) {
        table = table == null ? TableState.createEmpty(schema) : table.withSchema(schema);
      }
      if (ownWrites.isDropped()) {
        return null;
      }
    }
    return table == null || table.dropTimestamp() <= timestamp ? null : table;
  }

  /** Like {@link #findTable}, but fails with 42P01 instead of returning null. */
  public TableState getTable(long tableId, long timestamp, @Nullable TableWrites ownWrites) {
    TableState table = findTable(tableId, timestamp, ownWrites);
    if (table == null) {
      throw new DatabaseException(
          SqlState.UNDEFINED_TABLE,
          "table does not exist: tableId=%d, timestamp=%d".formatted(tableId, timestamp));
    }
    return table;
  }

  /**
   * Returns a table overlaid with {@code ownWrites}, which may be null.
   *
   * @param range the only keys that will be read, or null for all
   */
  public TableState overlayTable(
      long tableId, long timestamp, @Nullable TableWrites ownWrites, @Nullable KeyRange range) {
    TableState table = getTable(tableId, timestamp, ownWrites);
    if (ownWrites == null) {
      return table;
    }
    table = table.createPrivateCopy();
    for (WriteLayer layer : ownWrites.getLayers()) {
      WriteLayer applied = layer;
      if (range != null && layer instanceof WriteLayer.BufferedRows rows) {
        var writes = rows.writes().subMap(range.low(), true, range.high(), false);
        if (writes.isEmpty()) {
          continue;
        }
        applied = new WriteLayer.BufferedRows(writes);
      }
      table = table.applyLayer(applied, StoredRow.UNCOMMITTED, this::getStatement);
    }
    return table;
  }
}

package io.lepanto.storage;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.wal.EntryLocation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's uncommitted writes to one fragment. Later writes override earlier ones. Keys are
 * those of {@link RowKeys}. A row lists a scalar for each column of the schema at that time, and
 * must not be modified afterwards. Not thread-safe.
 *
 * <pre>
 * writeSet = version:u8 count:varint table*
 * table    = tableId:varint flags:u8 schema? count:varint layer*
 * layer    = 00 count:varint row* | 01 count:varint stagedId:i64*
 * row      = key:bytes flags:u8 (count:varint byteCount:i32 value*)?
 * </pre>
 */
public final class WriteSet {
  private static final int ROW_OVERHEAD_BYTES = 96;
  private static final int VALUE_OVERHEAD_BYTES = 24;

  private final NavigableMap<Long, TableWrites> tables = new TreeMap<>();
  private long bufferedBytes;

  /** Adds a row whose key the caller knows to be absent. It is cheaper than {@link #putRow}. */
  public void insertRow(long tableId, ByteString key, List<@Nullable Object> values) {
    addWrite(tableId, key, new RowWrite(false, values));
  }

  /** Adds a row, replacing the one that has {@code key}, if any. */
  public void putRow(long tableId, ByteString key, List<@Nullable Object> values) {
    addWrite(tableId, key, new RowWrite(true, values));
  }

  /** Deletes the row that has {@code key}, if any. */
  public void deleteRow(long tableId, ByteString key) {
    addWrite(tableId, key, new RowWrite(true, null));
  }

  /**
   * Adds one statement's complete staged segments of a table. Their deletions precede their
   * insertions. Inserted keys must be absent; {@link ReadView#findDuplicateKey} checks that.
   */
  public void addStagedSegments(long tableId, List<Long> stagedIds) {
    getOrCreateTable(tableId).addSegments(stagedIds);
  }

  /** Creates a table, or alters an existing one by appending columns. */
  public void putSchema(TableSchema schema) {
    getOrCreateTable(schema.tableId()).setSchema(schema);
  }

  public void dropTable(long tableId) {
    getOrCreateTable(tableId).markDropped();
  }

  /** Appends the writes of {@code later}, such as those of a statement that has ended. */
  public void appendWrites(WriteSet later) {
    for (TableWrites source : later.getTables()) {
      long tableId = source.getTableId();
      TableSchema schema = source.getSchema();
      if (schema != null) {
        putSchema(schema);
      }
      for (WriteLayer layer : source.getLayers()) {
        switch (layer) {
          case WriteLayer.StagedSegments(List<Long> ids) -> addStagedSegments(tableId, ids);
          case WriteLayer.BufferedRows rows ->
              rows.writes().forEach((key, write) -> addWrite(tableId, key, write));
        }
      }
      if (source.isDropped()) {
        dropTable(tableId);
      }
    }
  }

  /**
   * Like {@link #appendWrites}, and returns the action that undoes it. Such actions must run in the
   * reverse order of their creation.
   */
  public Runnable appendWritesWithUndo(WriteSet later) {
    long previousBytes = bufferedBytes;
    List<Runnable> undoActions = new ArrayList<>();
    for (TableWrites source : later.getTables()) {
      long tableId = source.getTableId();
      TableWrites table = tables.get(tableId);
      undoActions.add(table == null ? () -> tables.remove(tableId) : table.prepareUndo(source));
    }
    appendWrites(later);
    return () -> {
      undoActions.forEach(Runnable::run);
      bufferedBytes = previousBytes;
    };
  }

  /** Returns a copy that later writes to this set do not affect. */
  public WriteSet copy() {
    WriteSet copy = new WriteSet();
    tables.forEach((tableId, table) -> copy.tables.put(tableId, table.copy()));
    copy.bufferedBytes = bufferedBytes;
    return copy;
  }

  public boolean isEmpty() {
    return tables.isEmpty();
  }

  /** Returns the approximate heap bytes of the rows added to this object; 0 after decoding. */
  public long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Returns the writes of each table, in order of table id. */
  public Collection<TableWrites> getTables() {
    return tables.values();
  }

  public @Nullable TableWrites findTable(long tableId) {
    return tables.get(tableId);
  }

  /** Returns the staged segments of all tables, which an abort must discard. */
  public List<Long> getStagedIds() {
    List<Long> stagedIds = new ArrayList<>();
    for (TableWrites table : tables.values()) {
      for (WriteLayer layer : table.getLayers()) {
        if (layer instanceof WriteLayer.StagedSegments segments) {
          stagedIds.addAll(segments.stagedIds());
        }
      }
    }
    return stagedIds;
  }

  public void write(BinaryWriter writer) {
    writer.writeByte(DiskFormat.WRITE_SET.getActiveVersion());
    writer.writeVarInt(tables.size());
    for (TableWrites table : tables.values()) {
      table.write(writer);
    }
  }

  /**
   * Decodes a write set, whose rows keep referring to the buffer of {@code reader}.
   *
   * @param location where that buffer lies in the log, if it is the payload of an entry
   */
  public static WriteSet read(BinaryReader reader, @Nullable EntryLocation location) {
    DiskFormat.WRITE_SET.checkVersion(reader.readByte());
    WriteSet writes = new WriteSet();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      TableWrites table = TableWrites.read(reader, location);
      writes.tables.put(table.getTableId(), table);
    }
    return writes;
  }

  private void addWrite(long tableId, ByteString key, RowWrite write) {
    getOrCreateTable(tableId).addWrite(key, write);
    bufferedBytes += ROW_OVERHEAD_BYTES + key.getLength();
    if (write.values() != null) {
      for (Object value : write.values()) {
        bufferedBytes += VALUE_OVERHEAD_BYTES;
        bufferedBytes += value instanceof ByteString string ? string.getLength() : 0;
      }
    }
  }

  private TableWrites getOrCreateTable(long tableId) {
    return tables.computeIfAbsent(tableId, TableWrites::new);
  }
}

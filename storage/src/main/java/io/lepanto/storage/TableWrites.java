package io.lepanto.storage;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.wal.EntryLocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of a {@link WriteSet} that concerns one table. */
public final class TableWrites {
  private static final int HAS_SCHEMA = 1;
  private static final int IS_DROPPED = 2;
  private static final int REPLACES_ROW = 1;
  private static final int HAS_VALUES = 2;

  private final long tableId;
  private final List<WriteLayer> layers = new ArrayList<>(1);
  private @Nullable TableSchema schema;
  private boolean isDropped;

  TableWrites(long tableId) {
    this.tableId = tableId;
  }

  public long getTableId() {
    return tableId;
  }

  /** Returns the schema that the transaction creates or alters the table to, if any. */
  public @Nullable TableSchema getSchema() {
    return schema;
  }

  public boolean isDropped() {
    return isDropped;
  }

  /** Returns the layers, oldest first, for reading. Later writes modify only the last one. */
  public List<WriteLayer> getLayers() {
    return layers;
  }

  TableWrites copy() {
    TableWrites copy = new TableWrites(tableId);
    copy.schema = schema;
    copy.isDropped = isDropped;
    copy.layers.addAll(layers);
    copy.unshareLastLayer();
    return copy;
  }

  /** Returns the action that restores the current state once {@code later} has been appended. */
  Runnable prepareUndo(TableWrites later) {
    TableSchema previousSchema = schema;
    boolean wasDropped = isDropped;
    int layerCount = layers.size();
    Map<ByteString, @Nullable RowWrite> previousWrites = new HashMap<>();
    if (layerCount > 0
        && layers.getLast() instanceof WriteLayer.BufferedRows rows
        && !later.layers.isEmpty()
        && later.layers.getFirst() instanceof WriteLayer.BufferedRows laterRows) {
      laterRows.writes().keySet().forEach(key -> previousWrites.put(key, rows.writes().get(key)));
    }
    return () -> {
      schema = previousSchema;
      isDropped = wasDropped;
      if (layers.size() > layerCount) {
        layers.subList(layerCount, layers.size()).clear();
        unshareLastLayer();
      }
      if (layerCount > 0 && layers.getLast() instanceof WriteLayer.BufferedRows rows) {
        previousWrites.forEach((key, write) -> rows.writes().compute(key, (_, _) -> write));
      }
    };
  }

  /** Copies of this object share every layer but the last. */
  private void unshareLastLayer() {
    if (!layers.isEmpty() && layers.getLast() instanceof WriteLayer.BufferedRows rows) {
      layers.set(layers.size() - 1, new WriteLayer.BufferedRows(new TreeMap<>(rows.writes())));
    }
  }

  void setSchema(TableSchema newSchema) {
    schema = newSchema;
  }

  void markDropped() {
    isDropped = true;
  }

  void addSegments(List<Long> stagedIds) {
    layers.add(new WriteLayer.StagedSegments(List.copyOf(stagedIds)));
  }

  void addWrite(ByteString key, RowWrite write) {
    if (layers.isEmpty() || layers.getLast() instanceof WriteLayer.StagedSegments) {
      layers.add(new WriteLayer.BufferedRows(new TreeMap<>()));
    }
    ((WriteLayer.BufferedRows) layers.getLast())
        .writes()
        .merge(key, write, (earlier, later) -> new RowWrite(earlier.replacesRow(), later.values()));
  }

  void write(BinaryWriter writer) {
    writer.writeVarLong(tableId);
    writer.writeByte((schema == null ? 0 : HAS_SCHEMA) | (isDropped ? IS_DROPPED : 0));
    if (schema != null) {
      SchemaCodec.writeSchema(writer, schema);
    }
    writer.writeVarInt(layers.size());
    for (WriteLayer layer : layers) {
      writer.writeBoolean(layer instanceof WriteLayer.StagedSegments);
      switch (layer) {
        case WriteLayer.StagedSegments(List<Long> stagedIds) -> {
          writer.writeVarInt(stagedIds.size());
          stagedIds.forEach(writer::writeLong);
        }
        case WriteLayer.BufferedRows rows -> {
          writer.writeVarInt(rows.writes().size());
          rows.writes().forEach((key, write) -> writeRow(writer, key, write));
        }
      }
    }
  }

  private static void writeRow(BinaryWriter writer, ByteString key, RowWrite write) {
    List<@Nullable Object> values = write.values();
    writer.writeBytes(key.getBytes());
    writer.writeByte((write.replacesRow() ? REPLACES_ROW : 0) | (values == null ? 0 : HAS_VALUES));
    if (values != null) {
      EncodedRow.writeRow(writer, values);
    }
  }

  static TableWrites read(BinaryReader reader, @Nullable EntryLocation location) {
    TableWrites table = new TableWrites(reader.readVarLong());
    int flags = reader.readByte();
    table.isDropped = (flags & IS_DROPPED) != 0;
    table.schema = (flags & HAS_SCHEMA) == 0 ? null : SchemaCodec.readSchema(reader);
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      boolean isStaged = reader.readBoolean();
      int count = reader.readVarInt();
      if (isStaged) {
        table.addSegments(Stream.generate(reader::readLong).limit(count).toList());
      } else {
        for (int index = 0; index < count; index++) {
          table.addWrite(ByteString.wrap(reader.readBytes()), readRow(reader, location));
        }
      }
    }
    return table;
  }

  private static RowWrite readRow(BinaryReader reader, @Nullable EntryLocation location) {
    int flags = reader.readByte();
    return new RowWrite(
        (flags & REPLACES_ROW) != 0,
        (flags & HAS_VALUES) == 0 ? null : new EncodedRow(reader, location));
  }
}

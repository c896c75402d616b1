package io.lepanto.storage.segment;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.table.TableSchema;
import io.lepanto.storage.ColumnStatistics;
import io.lepanto.storage.SchemaCodec;
import io.lepanto.storage.encoding.LittleEndian;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.file.FileFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The metadata at the end of a segment file, which stays in memory.
 *
 * <pre>
 * file   = (wideValue | block)* footer footerLength:i32
 * footer = envelope of: schema kind:u8 count:varint rowGroup* statistics* count:varint use*
 * use    = fileId:i64 byteCount:varint
 * </pre>
 *
 * @param wideValueBytes the bytes of wide values that the rows refer to, by the id of their file
 */
public record SegmentFooter(
    TableSchema schema,
    SegmentKind kind,
    List<RowGroup> groups,
    List<ColumnStatistics> statistics,
    NavigableMap<Long, Long> wideValueBytes) {

  private static final int KEY_OVERHEAD_BYTES = 36;

  /** The location, zone map and cache ticket of one block. */
  private static final int BLOCK_METADATA_BYTES = 128;

  public boolean isDeletion() {
    return kind == SegmentKind.DELETED_KEYS;
  }

  /** Returns the approximate heap bytes of this footer. */
  long estimateRetainedBytes() {
    long byteCount = 0;
    for (RowGroup group : groups) {
      byteCount +=
          (group.pageKeys().length + 1L) * (KEY_OVERHEAD_BYTES + group.lastKey().getLength())
              + (long) BLOCK_METADATA_BYTES * group.blocks().length;
      for (int[] checksums : group.chunkChecksums()) {
        byteCount += (long) Integer.BYTES * checksums.length;
      }
    }
    for (ColumnStatistics column : statistics) {
      byteCount += column.sketch().length;
    }
    return byteCount;
  }

  static SegmentFooter read(DataFile file) {
    byte[] trailer = new byte[Integer.BYTES];
    long footerEnd = file.getSize() - trailer.length;
    file.readBytes(footerEnd, trailer, 0, trailer.length, IoPriority.BACKGROUND);
    int length = LittleEndian.getInt(trailer, 0);
    if (length < 0 || length > footerEnd) {
      throw FileFormat.createDamageError(file.getPath(), "footerLength=" + length);
    }
    byte[] envelope = new byte[length];
    file.readBytes(footerEnd - length, envelope, 0, length, IoPriority.BACKGROUND);
    BinaryReader reader = FileFormat.SEGMENT_FOOTER.decodeEnvelope(envelope, file.getPath());
    TableSchema schema = SchemaCodec.readSchema(reader);
    int columnCount = schema.columns().size();
    SegmentKind kind = SegmentKind.values()[reader.readByte()];
    List<RowGroup> groups = new ArrayList<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      groups.add(RowGroup.read(reader, columnCount));
    }
    List<ColumnStatistics> statistics = new ArrayList<>();
    for (int column = 0; column < columnCount; column++) {
      statistics.add(
          new ColumnStatistics(
              reader.readValue(), reader.readValue(), reader.readVarLong(), reader.readBytes()));
    }
    NavigableMap<Long, Long> wideValueBytes = new TreeMap<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      wideValueBytes.put(reader.readLong(), reader.readVarLong());
    }
    return new SegmentFooter(schema, kind, groups, statistics, wideValueBytes);
  }

  void write(BinaryWriter writer) {
    byte[] envelope = FileFormat.SEGMENT_FOOTER.encodeEnvelope(this::writePayload);
    writer.writeRawBytes(envelope, 0, envelope.length);
    writer.writeInt(envelope.length);
  }

  private void writePayload(BinaryWriter writer) {
    SchemaCodec.writeSchema(writer, schema);
    writer.writeByte(kind.ordinal());
    writer.writeVarInt(groups.size());
    groups.forEach(group -> group.write(writer));
    for (ColumnStatistics column : statistics) {
      writer.writeValue(column.minimum());
      writer.writeValue(column.maximum());
      writer.writeVarLong(column.nullCount());
      writer.writeBytes(column.sketch());
    }
    writer.writeVarInt(wideValueBytes.size());
    wideValueBytes.forEach(
        (fileId, byteCount) -> {
          writer.writeLong(fileId);
          writer.writeVarLong(byteCount);
        });
  }
}

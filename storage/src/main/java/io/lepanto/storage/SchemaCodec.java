package io.lepanto.storage;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.TableSchema.ColumnSchema;
import io.lepanto.common.type.Representation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The durable encoding of a {@link TableSchema}.
 *
 * <pre>
 * schema = tableId:varint count:varint (representation:u8 missingValue)* keys distribution
 * keys, distribution = count:varint columnIndex:varint*
 * </pre>
 */
public final class SchemaCodec {
  private SchemaCodec() {}

  public static void writeSchema(BinaryWriter writer, TableSchema schema) {
    writer.writeVarLong(schema.tableId());
    writer.writeVarInt(schema.columns().size());
    for (ColumnSchema column : schema.columns()) {
      writer.writeByte(column.representation().ordinal());
      writer.writeValue(column.missingValue());
    }
    for (List<Integer> indexes : List.of(schema.keyColumns(), schema.distributionColumns())) {
      writer.writeVarInt(indexes.size());
      indexes.forEach(writer::writeVarInt);
    }
  }

  public static TableSchema readSchema(BinaryReader reader) {
    long tableId = reader.readVarLong();
    List<ColumnSchema> columns = new ArrayList<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      columns.add(new ColumnSchema(Representation.values()[reader.readByte()], reader.readValue()));
    }
    return new TableSchema(tableId, columns, readIndexes(reader), readIndexes(reader));
  }

  private static List<Integer> readIndexes(BinaryReader reader) {
    return Stream.generate(reader::readVarInt).limit(reader.readVarInt()).toList();
  }
}

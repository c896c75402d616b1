package io.lepanto.session.copy;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Encodes a field count and length-prefixed fields, as DataRow messages and binary COPY do. */
public class TupleEncoder implements RowEncoder {
  private final List<TypeCodec> codecs;
  private final IntPredicate isBinaryColumn;

  public TupleEncoder(List<TypeCodec> codecs, IntPredicate isBinaryColumn) {
    this.codecs = codecs;
    this.isBinaryColumn = isBinaryColumn;
  }

  @Override
  public final void encodeRow(RowBatch batch, int rowIndex, BinaryWriter writer) {
    writeFieldCount(writer, codecs.size());
    for (int columnIndex = 0; columnIndex < codecs.size(); columnIndex++) {
      ColumnVector column = batch.getColumn(columnIndex);
      int lengthOffset = writer.getSize();
      writer.writeInt(RecordScanner.NULL_LENGTH);
      if (column.isNull(rowIndex)) {
        continue;
      }
      if (isBinaryColumn.test(columnIndex)) {
        codecs.get(columnIndex).formatBinary(column, rowIndex, writer);
      } else {
        codecs.get(columnIndex).formatText(column, rowIndex, writer);
      }
      finishField(writer, lengthOffset);
    }
  }

  /** Encodes a row of scalars. */
  public final void encodeScalars(List<@Nullable Object> row, BinaryWriter writer) {
    writeFieldCount(writer, codecs.size());
    for (int columnIndex = 0; columnIndex < codecs.size(); columnIndex++) {
      Object value = row.get(columnIndex);
      int lengthOffset = writer.getSize();
      writer.writeInt(RecordScanner.NULL_LENGTH);
      if (value == null) {
        continue;
      }
      if (isBinaryColumn.test(columnIndex)) {
        codecs.get(columnIndex).formatBinary(value, writer);
      } else {
        codecs.get(columnIndex).formatText(value, writer);
      }
      finishField(writer, lengthOffset);
    }
  }

  /** Returns the scalars of the row that was encoded at {@code bytes[offset]}. */
  public final List<@Nullable Object> decodeScalars(byte[] bytes, int offset) {
    List<@Nullable Object> row = new ArrayList<>(codecs.size());
    int position = offset + Short.BYTES;
    for (TypeCodec codec : codecs) {
      int length = ByteBuffer.wrap(bytes).getInt(position);
      position += Integer.BYTES;
      if (length == RecordScanner.NULL_LENGTH) {
        row.add(null);
        continue;
      }
      row.add(
          isBinaryColumn.test(row.size())
              ? codec.parseBinary(bytes, position, length)
              : codec.parseText(bytes, position, length));
      position += length;
    }
    return row;
  }

  private static void finishField(BinaryWriter writer, int lengthOffset) {
    int length = writer.getSize() - lengthOffset - Integer.BYTES;
    writer.overwriteInt(lengthOffset, Integer.reverseBytes(length));
  }

  static void writeFieldCount(BinaryWriter writer, int fieldCount) {
    writer.writeByte(fieldCount >> Byte.SIZE);
    writer.writeByte(fieldCount);
  }
}

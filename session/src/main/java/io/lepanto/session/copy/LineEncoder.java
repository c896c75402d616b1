package io.lepanto.session.copy;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** Writes the text and CSV formats of COPY. */
final class LineEncoder implements RowEncoder {
  private static final byte[] END_MARKER = {'\\', '.'};

  private final CopyOptions options;
  private final List<String> columnNames;
  private final List<TypeCodec> codecs;
  private final byte[] nullBytes;
  private final BinaryWriter field = new BinaryWriter();

  LineEncoder(CopyOptions options, List<String> columnNames, List<TypeCodec> codecs) {
    this.options = options;
    this.columnNames = columnNames;
    this.codecs = codecs;
    nullBytes = options.nullText().getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public void encodeHeader(BinaryWriter writer) {
    if (options.header() == CopyOptions.Header.ABSENT) {
      return;
    }
    for (int columnIndex = 0; columnIndex < columnNames.size(); columnIndex++) {
      writeDelimiter(columnIndex, writer);
      byte[] name = columnNames.get(columnIndex).getBytes(StandardCharsets.UTF_8);
      writeField(name, name.length, false, writer);
    }
    writer.writeByte('\n');
  }

  @Override
  public void encodeRow(RowBatch batch, int rowIndex, BinaryWriter writer) {
    boolean[] forcesQuote = options.columnFlags().forcesQuote();
    for (int columnIndex = 0; columnIndex < codecs.size(); columnIndex++) {
      writeDelimiter(columnIndex, writer);
      ColumnVector column = batch.getColumn(columnIndex);
      if (column.isNull(rowIndex)) {
        writer.writeRawBytes(nullBytes, 0, nullBytes.length);
      } else {
        field.truncate(0);
        codecs.get(columnIndex).formatText(column, rowIndex, field);
        writeField(field.getBuffer(), field.getSize(), forcesQuote[columnIndex], writer);
      }
    }
    writer.writeByte('\n');
  }

  private void writeDelimiter(int columnIndex, BinaryWriter writer) {
    if (columnIndex > 0) {
      writer.writeByte(options.delimiter());
    }
  }

  private void writeField(byte[] bytes, int length, boolean forcesQuote, BinaryWriter writer) {
    if (options.format() == CopyOptions.Format.TEXT) {
      writeEscaped(bytes, length, writer);
    } else if (forcesQuote || needsQuotes(bytes, length)) {
      writeQuoted(bytes, length, writer);
    } else {
      writer.writeRawBytes(bytes, 0, length);
    }
  }

  private void writeEscaped(byte[] bytes, int length, BinaryWriter writer) {
    for (int offset = 0; offset < length; offset++) {
      byte value = bytes[offset];
      int controlIndex = value - TextScanner.FIRST_CONTROL_BYTE;
      boolean isControl = controlIndex >= 0 && controlIndex < TextScanner.CONTROL_ESCAPES.length();
      if (isControl || value == '\\' || value == options.delimiter()) {
        writer.writeByte('\\');
      }
      writer.writeByte(isControl ? TextScanner.CONTROL_ESCAPES.charAt(controlIndex) : value);
    }
  }

  private boolean needsQuotes(byte[] bytes, int length) {
    for (int offset = 0; offset < length; offset++) {
      byte value = bytes[offset];
      if (value == options.delimiter() || value == options.quote()) {
        return true;
      } else if (value == '\n' || value == '\r') {
        return true;
      }
    }
    return Arrays.equals(bytes, 0, length, nullBytes, 0, nullBytes.length)
        || (codecs.size() == 1 && Arrays.equals(bytes, 0, length, END_MARKER, 0, 2));
  }

  private void writeQuoted(byte[] bytes, int length, BinaryWriter writer) {
    writer.writeByte(options.quote());
    for (int offset = 0; offset < length; offset++) {
      byte value = bytes[offset];
      if (value == options.quote() || value == options.escape()) {
        writer.writeByte(options.escape());
      }
      writer.writeByte(value);
    }
    writer.writeByte(options.quote());
  }
}

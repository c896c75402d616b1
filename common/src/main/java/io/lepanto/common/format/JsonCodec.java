package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.json.JsonParser;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.Utf8;
import io.lepanto.common.vector.ColumnVector;

/** The formats of json and jsonb. The binary one is the text, for jsonb after a version byte. */
final class JsonCodec extends TypeCodec {
  private static final byte JSONB_VERSION = 1;

  private final TypeCodec textCodec = new StringCodec(DataType.TEXT);

  JsonCodec(DataType type) {
    super(type);
  }

  @Override
  public Object parseText(byte[] source, int offset, int length) {
    Utf8.validate(source, offset, length);
    return JsonParser.parseText(source, offset, offset + length, type);
  }

  @Override
  public Object parseBinary(byte[] source, int offset, int length) {
    if (type.kind() == TypeKind.JSON) {
      return parseText(source, offset, length);
    } else if (length == 0 || source[offset] != JSONB_VERSION) {
      throw createBinaryError(length);
    }
    return parseText(source, offset + 1, length - 1);
  }

  @Override
  public void formatText(Object value, BinaryWriter output) {
    textCodec.formatText(value, output);
  }

  @Override
  public void formatText(ColumnVector source, int index, BinaryWriter output) {
    textCodec.formatText(source, index, output);
  }

  @Override
  public void formatBinary(Object value, BinaryWriter output) {
    if (type.kind() == TypeKind.JSONB) {
      output.writeByte(JSONB_VERSION);
    }
    formatText(value, output);
  }
}

package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.DataType;
import java.util.Locale;

/** The formats of boolean. */
final class BooleanCodec extends LongCodec {
  BooleanCodec(DataType type) {
    super(type);
  }

  @Override
  long parseLong(byte[] source, int offset, int length) {
    if (length == 1 && (source[offset] == 't' || source[offset] == 'f')) {
      return source[offset] == 't' ? 1 : 0;
    }
    return switch (Formats.decodeText(source, offset, length).trim().toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> 1;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> 0;
      default -> throw createSyntaxError(source, offset, length);
    };
  }

  @Override
  void formatLong(long value, BinaryWriter output) {
    output.writeByte(value != 0 ? 't' : 'f');
  }

  @Override
  long decodeBinary(long bits) {
    return bits != 0 ? 1 : 0;
  }
}

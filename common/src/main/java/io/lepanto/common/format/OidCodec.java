package io.lepanto.common.format;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeOids;

/** The formats of oid. A negative 32-bit number stands for its unsigned value. */
final class OidCodec extends LongCodec {
  private static final IntegerCodec NUMBERS = new IntegerCodec(DataType.BIGINT);

  OidCodec() {
    super(DataType.OID);
  }

  @Override
  long parseLong(byte[] source, int offset, int length) {
    return TypeOids.convertToOid(NUMBERS.parseLong(source, offset, length));
  }

  @Override
  long decodeBinary(long bits) {
    return TypeOids.convertToOid(bits);
  }

  @Override
  void formatLong(long value, BinaryWriter output) {
    NUMBERS.formatLong(value, output);
  }
}

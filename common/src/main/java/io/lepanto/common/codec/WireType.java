package io.lepanto.common.codec;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import java.util.Collection;
import java.util.Map;

/**
 * How a value of {@link RecordCodec} is laid out, which is all that a reader needs to skip it. The
 * ordinals are part of the format.
 *
 * <pre>
 * tag     = 3 bytes, little-endian: the wire type in 4 bits, then 20 bits of the hash of a name
 * RECORD  = (tag value)* END:u8
 * VARIANT = tag value                     a subtype, or an enum constant with the wire type NULL
 * LIST    = count (wireType:u8 value)*    a map alternates keys and values
 * </pre>
 */
enum WireType {
  END,
  NULL,
  VARINT,
  BYTES,
  SCALAR,
  LONGS,
  LIST,
  RECORD,
  VARIANT;

  private static final WireType[] VALUES = values();
  private static final int TYPE_BITS = 4;
  private static final int TYPE_MASK = (1 << TYPE_BITS) - 1;
  private static final int NAME_BITS = 20;

  static WireType of(Class<?> type) {
    if (type.isRecord()) {
      return RECORD;
    } else if (type.isEnum() || type.isSealed()) {
      return VARIANT;
    } else if (Collection.class.isAssignableFrom(type) || type == Map.class) {
      return LIST;
    } else if (type == String.class || type == byte[].class || type == ByteString.class) {
      return BYTES;
    } else if (type.isArray()) {
      return LONGS;
    }
    return type == Object.class ? SCALAR : VARINT;
  }

  static WireType decodeTag(int tag) {
    if ((tag & TYPE_MASK) >= VALUES.length) {
      throw new DatabaseException(SqlState.DATA_CORRUPTED, "unknown wire type: tag=" + tag);
    }
    return VALUES[tag & TYPE_MASK];
  }

  /** Returns the index of the tag in {@code tags} that has the name of {@code tag}, or -1. */
  static int findName(int[] tags, int tag) {
    for (int index = 0; index < tags.length; index++) {
      if ((tags[index] ^ tag) <= TYPE_MASK) {
        return index;
      }
    }
    return -1;
  }

  static void checkNamesDiffer(int[] tags, Class<?> type) {
    for (int index = 0; index < tags.length; index++) {
      if (findName(tags, tags[index]) != index) {
        throw new IllegalArgumentException(
            "two names have the same hash, so rename one: type=%s, index=%d"
                .formatted(type, index));
      }
    }
  }

  int createTag(String name) {
    int nameHash = (name.hashCode() * 0x9e3779b1) >>> (Integer.SIZE - NAME_BITS);
    return (nameHash << TYPE_BITS) | ordinal();
  }

  int replaceType(int tag) {
    return (tag & ~TYPE_MASK) | ordinal();
  }

  void skipValue(BinaryReader reader) {
    switch (this) {
      case END, NULL -> {}
      case VARINT -> reader.readVarLong();
      case BYTES -> reader.skipBytes(reader.readVarInt());
      case SCALAR -> reader.readValue();
      case LONGS -> reader.readLongArray();
      case LIST -> {
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
          decodeTag(reader.readByte()).skipValue(reader);
        }
      }
      case RECORD -> {
        for (int tag = reader.readTag(); tag != 0; tag = reader.readTag()) {
          decodeTag(tag).skipValue(reader);
        }
      }
      case VARIANT -> decodeTag(reader.readTag()).skipValue(reader);
    }
  }
}

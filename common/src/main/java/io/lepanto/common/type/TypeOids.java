package io.lepanto.common.type;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** How PostgreSQL's protocol and catalog identify a {@link DataType}. */
public final class TypeOids {
  /** PostgreSQL adds the size of a length word to every modifier. */
  private static final int MODIFIER_OFFSET = 4;

  /** A numeric's modifier holds its signed scale in 11 bits. */
  private static final int SCALE_MASK = 0x7ff;

  private static final int SMALLINT_VECTOR_OID = 22;
  private static final int OID_VECTOR_OID = 30;

  private record Entry(String catalogName, int length, int arrayOid) {}

  private TypeOids() {}

  public static int getOid(DataType type) {
    if (type.isVector()) {
      return type.equals(DataType.OID_VECTOR) ? OID_VECTOR_OID : SMALLINT_VECTOR_OID;
    }
    DataType elementType = type.elementType();
    return elementType == null ? type.kind().getOid() : getEntry(elementType.kind()).arrayOid();
  }

  /** Returns the type of {@code oid} without modifiers, or null if it is not supported. */
  public static @Nullable DataType findType(int oid) {
    for (TypeKind kind : TypeKind.values()) {
      if (kind != TypeKind.ARRAY && kind.getOid() == oid) {
        return DataType.of(kind);
      } else if (kind != TypeKind.ARRAY && getEntry(kind).arrayOid() == oid) {
        return DataType.createArray(DataType.of(kind));
      }
    }
    return switch (oid) {
      case SMALLINT_VECTOR_OID -> DataType.SMALLINT_VECTOR;
      case OID_VECTOR_OID -> DataType.OID_VECTOR;
      default -> null;
    };
  }

  /** Returns {@code atttypmod}, which is -1 for a type without modifiers. */
  public static int getModifier(DataType type) {
    if (type.elementType() != null) {
      return getModifier(type.elementType());
    } else if (type.precision() == DataType.UNSPECIFIED) {
      return -1;
    }
    return switch (type.kind()) {
      case NUMERIC -> (type.precision() << 16 | (type.scale() & SCALE_MASK)) + MODIFIER_OFFSET;
      case VARCHAR, CHAR -> type.precision() + MODIFIER_OFFSET;
      default -> type.precision();
    };
  }

  /** Returns {@code typlen}: the size in bytes, or a negative number if it varies. */
  public static int getLength(DataType type) {
    return getEntry(type.kind()).length();
  }

  /** Returns {@code typname}, such as {@code int4} or {@code _text}. */
  public static String getCatalogName(DataType type) {
    if (type.isVector()) {
      return getCatalogName(type.getScalarType()) + "vector";
    }
    DataType elementType = type.elementType();
    return elementType == null
        ? getEntry(type.kind()).catalogName()
        : "_" + getCatalogName(elementType);
  }

  private static Entry getEntry(TypeKind kind) {
    return switch (kind) {
      case UNKNOWN -> new Entry("unknown", -2, TypeKind.ARRAY.getOid());
      case BOOLEAN -> new Entry("bool", 1, 1000);
      case SMALLINT -> new Entry("int2", 2, 1005);
      case INTEGER -> new Entry("int4", 4, 1007);
      case BIGINT -> new Entry("int8", 8, 1016);
      case NUMERIC -> new Entry("numeric", -1, 1231);
      case REAL -> new Entry("float4", 4, 1021);
      case DOUBLE -> new Entry("float8", 8, 1022);
      case TEXT -> new Entry("text", -1, 1009);
      case VARCHAR -> new Entry("varchar", -1, 1015);
      case CHAR -> new Entry("bpchar", -1, 1014);
      case BYTEA -> new Entry("bytea", -1, 1001);
      case UUID -> new Entry("uuid", 16, 2951);
      case DATE -> new Entry("date", 4, 1182);
      case TIMESTAMP -> new Entry("timestamp", 8, 1115);
      case TIMESTAMPTZ -> new Entry("timestamptz", 8, 1185);
      case INTERVAL -> new Entry("interval", 16, 1187);
      case TIME -> new Entry("time", 8, 1183);
      case JSON -> new Entry("json", -1, 199);
      case JSONB -> new Entry("jsonb", -1, 3807);
      case NAME -> new Entry("name", 64, 1003);
      case CODE -> new Entry("char", 1, 1002);
      case OID -> new Entry("oid", 4, 1028);
      case REGCLASS -> new Entry("regclass", 4, 2210);
      case REGNAMESPACE -> new Entry("regnamespace", 4, 4090);
      case REGPROC -> new Entry("regproc", 4, 1008);
      case REGPROCEDURE -> new Entry("regprocedure", 4, 2207);
      case REGROLE -> new Entry("regrole", 4, 4097);
      case REGTYPE -> new Entry("regtype", 4, 2211);
      case ARRAY -> new Entry("anyarray", -1, TypeKind.ARRAY.getOid());
    };
  }

  /** Returns the scale in the {@code bits} of a numeric's modifier, without the offset. */
  public static int decodeScale(int bits) {
    int unusedBitCount = Integer.numberOfLeadingZeros(SCALE_MASK);
    return bits << unusedBitCount >> unusedBitCount;
  }

  /** Returns the oid for a signed or unsigned 32-bit {@code number}, or fails with 22003. */
  public static long convertToOid(long number) {
    if (number < Integer.MIN_VALUE || number >> Integer.SIZE > 0) {
      throw new DatabaseException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value \"%d\" is out of range for type oid".formatted(number));
    }
    return Integer.toUnsignedLong((int) number);
  }
}

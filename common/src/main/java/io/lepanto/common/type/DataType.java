package io.lepanto.common.type;

import org.jspecify.annotations.Nullable;

/**
 * A SQL type with its modifiers.
 *
 * @param precision the digits of a numeric or the length of a string, or {@link #UNSPECIFIED}
 * @param scale the fractional digits of a numeric that has a precision, which may be negative
 * @param elementType the element type of an array, and otherwise null
 */
public record DataType(TypeKind kind, int precision, int scale, @Nullable DataType elementType) {
  public static final int UNSPECIFIED = -1;

  public static final DataType UNKNOWN = of(TypeKind.UNKNOWN);
  public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
  public static final DataType SMALLINT = of(TypeKind.SMALLINT);
  public static final DataType INTEGER = of(TypeKind.INTEGER);
  public static final DataType BIGINT = of(TypeKind.BIGINT);
  public static final DataType NUMERIC = of(TypeKind.NUMERIC);
  public static final DataType REAL = of(TypeKind.REAL);
  public static final DataType DOUBLE = of(TypeKind.DOUBLE);
  public static final DataType TEXT = of(TypeKind.TEXT);
  public static final DataType BYTEA = of(TypeKind.BYTEA);
  public static final DataType UUID = of(TypeKind.UUID);
  public static final DataType DATE = of(TypeKind.DATE);
  public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
  public static final DataType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
  public static final DataType INTERVAL = of(TypeKind.INTERVAL);
  public static final DataType TIME = of(TypeKind.TIME);
  public static final DataType JSON = of(TypeKind.JSON);
  public static final DataType JSONB = of(TypeKind.JSONB);
  public static final DataType NAME = of(TypeKind.NAME);
  public static final DataType OID = of(TypeKind.OID);
  public static final DataType SMALLINT_VECTOR =
      new DataType(TypeKind.ARRAY, UNSPECIFIED, 0, SMALLINT);
  public static final DataType OID_VECTOR = new DataType(TypeKind.ARRAY, UNSPECIFIED, 0, OID);

  /**
   * The type of an expression whose values are of char(n) for several n. Such a value contains its
   * padding, whereas one of any other char type is trimmed. The scale marks this type.
   */
  public static final DataType PADDED_CHAR = new DataType(TypeKind.CHAR, UNSPECIFIED, 0, null);

  /** Returns the type of {@code kind} without modifiers. */
  public static DataType of(TypeKind kind) {
    return new DataType(kind, UNSPECIFIED, UNSPECIFIED, null);
  }

  public static DataType createNumeric(int precision, int scale) {
    return new DataType(TypeKind.NUMERIC, precision, scale, null);
  }

  /** Returns {@code varchar(length)} or {@code char(length)}, according to {@code kind}. */
  public static DataType createString(TypeKind kind, int length) {
    return new DataType(kind, length, UNSPECIFIED, null);
  }

  public static DataType createArray(DataType elementType) {
    return new DataType(TypeKind.ARRAY, UNSPECIFIED, UNSPECIFIED, elementType);
  }

  /** Returns whether this is {@link #PADDED_CHAR} or an array of it. */
  public boolean containsPadding() {
    return getScalarType().equals(PADDED_CHAR);
  }

  /**
   * Returns whether this is int2vector or oidvector: an array of the system tables whose subscripts
   * start at 0, and whose text separates the elements by spaces. The scale marks these types.
   */
  public boolean isVector() {
    return kind == TypeKind.ARRAY && scale == 0;
  }

  /** Returns the element type of an array, and otherwise this type. */
  public DataType getScalarType() {
    return elementType == null ? this : elementType;
  }

  public Representation getRepresentation() {
    return kind.getRepresentation();
  }

  /** Returns SQL that parses to this type. A bare {@code character} would have the length 1. */
  public String formatDeclaration() {
    return toString().replaceFirst("^character(?=\\[|$)", "bpchar");
  }

  /** Returns the SQL spelling, such as {@code numeric(12,2)}. */
  @Override
  public String toString() {
    if (elementType != null) {
      return isVector() ? TypeOids.getCatalogName(this) : elementType + "[]";
    }
    if (precision == UNSPECIFIED) {
      return kind.getSqlName();
    }
    String modifiers = "(" + precision + (kind == TypeKind.NUMERIC ? "," + scale : "") + ")";
    return kind.getSqlName().replaceFirst("(?= with)|$", modifiers);
  }
}

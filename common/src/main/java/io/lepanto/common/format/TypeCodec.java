package io.lepanto.common.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.SessionZone;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.vector.ColumnVector;
import java.time.ZoneId;
import java.util.UUID;

/**
 * PostgreSQL's text and binary formats of one type. A codec is immutable.
 *
 * <p>No method handles NULL. Input is checked against the type's modifiers as in an assignment, and
 * bad input fails with PostgreSQL's SQLSTATE. The methods on vectors leave NULL flags unchanged,
 * and do not allocate for booleans, integers, strings, or the usual numerics and timestamps.
 */
public abstract class TypeCodec {
  final DataType type;

  TypeCodec(DataType type) {
    this.type = type;
  }

  /** Returns the codec of {@code type} in a {@code zone} that is not a session's setting. */
  public static TypeCodec of(DataType type, ZoneId zone) {
    return of(type, SessionZone.of(zone));
  }

  /** Returns the codec of {@code type}. Only timestamptz depends on {@code timeZone}. */
  public static TypeCodec of(DataType type, SessionZone timeZone) {
    return switch (type.kind()) {
      case BOOLEAN -> new BooleanCodec(type);
      case SMALLINT, INTEGER, BIGINT -> new IntegerCodec(type);
      case NUMERIC -> new NumericCodec(type);
      case REAL, DOUBLE -> new FloatCodec(type);
      case UNKNOWN, TEXT, VARCHAR, CHAR, NAME, CODE -> new StringCodec(type);
      case OID -> new OidCodec();
      case REGCLASS, REGNAMESPACE, REGPROC, REGPROCEDURE, REGROLE, REGTYPE ->
          new ObjectReferenceCodec(type);
      case BYTEA -> new ByteaCodec(type);
      case UUID -> new UuidCodec(type);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> new DateTimeCodec(type, timeZone);
      case INTERVAL -> new IntervalCodec(type);
      case TIME -> new TimeCodec(type, timeZone);
      case JSON, JSONB -> new JsonCodec(type);
      case ARRAY -> new ArrayCodec(type, timeZone);
    };
  }

  public abstract Object parseText(byte[] source, int offset, int length);

  public final Object parseText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return parseText(bytes, 0, bytes.length);
  }

  /** Parses into {@code target[index]}. */
  public void parseText(byte[] source, int offset, int length, ColumnVector target, int index) {
    target.setValue(index, parseText(source, offset, length));
  }

  public abstract Object parseBinary(byte[] source, int offset, int length);

  /** Parses into {@code target[index]}. */
  public void parseBinary(byte[] source, int offset, int length, ColumnVector target, int index) {
    target.setValue(index, parseBinary(source, offset, length));
  }

  /**
   * Parses {@code count} fields of the protocol into {@code target}, and advances each of {@code
   * offsets} past its field. A field is a 32-bit length, negative for NULL, and that many bytes.
   */
  public void parseBinaryFields(byte[] source, int[] offsets, int count, ColumnVector target) {
    for (int index = 0; index < count; index++) {
      int length = (int) Formats.readBigEndian(source, offsets[index], Integer.BYTES);
      offsets[index] += Integer.BYTES;
      if (length < 0) {
        target.setNull(index);
      } else {
        parseBinary(source, offsets[index], length, target, index);
        offsets[index] += length;
      }
    }
  }

  public abstract void formatText(Object value, BinaryWriter output);

  public final String formatText(Object value) {
    BinaryWriter output = new BinaryWriter(32);
    formatText(value, output);
    return new String(output.getBuffer(), 0, output.getSize(), UTF_8);
  }

  public void formatText(ColumnVector source, int index, BinaryWriter output) {
    formatText(requireNonNull(source.getValue(index)), output);
  }

  public abstract void formatBinary(Object value, BinaryWriter output);

  public void formatBinary(ColumnVector source, int index, BinaryWriter output) {
    formatBinary(requireNonNull(source.getValue(index)), output);
  }

  final DatabaseException createSyntaxError(byte[] source, int offset, int length) {
    return createSyntaxError(Formats.decodeText(source, offset, length));
  }

  final DatabaseException createSyntaxError(String text) {
    TypeKind kind = type.kind();
    boolean isTemporal =
        switch (kind) {
          case DATE, TIMESTAMP, TIMESTAMPTZ, TIME, INTERVAL -> true;
          default -> false;
        };
    return new DatabaseException(
        isTemporal ? SqlState.INVALID_DATETIME_FORMAT : SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type %s: \"%s\""
            .formatted(kind == TypeKind.TIMESTAMP ? "timestamp" : kind.getSqlName(), text));
  }

  final DatabaseException createBinaryError(int length) {
    return new DatabaseException(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "incorrect binary data format: type=%s, length=%d".formatted(type, length));
  }
}

package io.lepanto.server.pgwire;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.session.Formats;
import io.lepanto.session.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads the payload of one frontend message. Invalid content throws {@link DatabaseException}. */
final class MessageReader {
  /** Bounds the memory that the names of statements and portals take. */
  private static final int MAX_NAME_LENGTH = 1024;

  private static final Request SYNC = new Request.Sync();

  private final ByteBuf payload;

  MessageReader(ByteBuf payload) {
    this.payload = payload;
  }

  static boolean isRequestType(byte type) {
    return "QPBDECHSFdcf".indexOf(type) >= 0;
  }

  static DatabaseException createViolation(String message) {
    return new DatabaseException(SqlState.PROTOCOL_VIOLATION, message);
  }

  /** Returns the request of {@code type}, or {@link Request.Invalid} if its content is invalid. */
  Request readRequest(byte type) {
    try {
      Request request = readContent(type);
      checkFullyRead();
      return request;
    } catch (DatabaseException e) {
      return new Request.Invalid(e.getReport(), type == 'Q' || type == 'F' || type == 'S');
    }
  }

  int readInt() {
    return requireBytes(Integer.BYTES).readInt();
  }

  /** Reads a NUL-terminated string. */
  String readString() {
    int length = payload.bytesBefore((byte) 0);
    if (length < 0) {
      throw createViolation("invalid string in message");
    }
    String value = readText(length);
    payload.skipBytes(1);
    return value;
  }

  String readText(int length) {
    if (length == 0) {
      return "";
    }
    requireBytes(length);
    if (!ByteBufUtil.isText(payload, payload.readerIndex(), length, StandardCharsets.UTF_8)) {
      throw new DatabaseException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }
    return payload.readString(length, StandardCharsets.UTF_8);
  }

  int getRemainingBytes() {
    return payload.readableBytes();
  }

  void checkFullyRead() {
    if (payload.isReadable()) {
      throw createViolation(
          "invalid message format: %d unexpected bytes at the end".formatted(getRemainingBytes()));
    }
  }

  private Request readContent(byte type) {
    return switch (type) {
      case 'B' ->
          new Request.Bind(readName(), readName(), readFormats(), readValues(), readFormats());
      case 'E' -> new Request.Execute(readName(), readInt());
      case 'S' -> SYNC;
      case 'D' ->
          readIsStatement("DESCRIBE")
              ? new Request.DescribeStatement(readName())
              : new Request.DescribePortal(readName());
      case 'P' -> new Request.Parse(readName(), readString(), readTypeOids());
      case 'Q' -> new Request.Query(readString());
      case 'C' ->
          readIsStatement("CLOSE")
              ? new Request.CloseStatement(readName())
              : new Request.ClosePortal(readName());
      case 'H' -> new Request.Flush();
      case 'd' -> new Request.CopyData(readBytes(getRemainingBytes()));
      case 'c' -> new Request.CopyDone();
      case 'f' -> new Request.CopyFail(readString());
      case 'F' -> throw DatabaseException.createUnsupported("the FunctionCall message");
      default -> throw new IllegalArgumentException("not a request type: " + type);
    };
  }

  private String readName() {
    String name = readString();
    if (name.length() > MAX_NAME_LENGTH) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "statement or portal name has %d characters; the limit is %d"
              .formatted(name.length(), MAX_NAME_LENGTH));
    }
    return name;
  }

  private boolean readIsStatement(String messageName) {
    byte subtype = requireBytes(1).readByte();
    if (subtype != 'S' && subtype != 'P') {
      throw createViolation("invalid %s message subtype %d".formatted(messageName, subtype));
    }
    return subtype == 'S';
  }

  private int[] readTypeOids() {
    int[] typeOids = new int[readCount(Integer.BYTES)];
    for (int parameterIndex = 0; parameterIndex < typeOids.length; parameterIndex++) {
      typeOids[parameterIndex] = payload.readInt();
    }
    return typeOids;
  }

  private Formats readFormats() {
    int count = readCount(Short.BYTES);
    if (count == 0) {
      return Formats.TEXT;
    }
    boolean[] binaryFlags = new boolean[count];
    for (int valueIndex = 0; valueIndex < count; valueIndex++) {
      short code = payload.readShort();
      if (code != 0 && code != 1) {
        throw new DatabaseException(
            SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
      }
      binaryFlags[valueIndex] = code == 1;
    }
    return new Formats(binaryFlags);
  }

  private byte[] @Nullable [] readValues() {
    byte[] @Nullable [] values = new byte[readCount(Integer.BYTES)][];
    for (int valueIndex = 0; valueIndex < values.length; valueIndex++) {
      int length = readInt();
      if (length != -1) {
        values[valueIndex] = readBytes(length);
      }
    }
    return values;
  }

  /** Reads an element count, and checks that the elements can be present before allocating. */
  private int readCount(int minElementBytes) {
    int count = requireBytes(Short.BYTES).readUnsignedShort();
    requireBytes(count * minElementBytes);
    return count;
  }

  private byte[] readBytes(int length) {
    requireBytes(length);
    byte[] bytes = new byte[length];
    payload.readBytes(bytes);
    return bytes;
  }

  private ByteBuf requireBytes(int byteCount) {
    if (byteCount < 0 || byteCount > payload.readableBytes()) {
      throw createViolation(
          "insufficient data left in message: expected %d bytes, found %d"
              .formatted(byteCount, payload.readableBytes()));
    }
    return payload;
  }
}

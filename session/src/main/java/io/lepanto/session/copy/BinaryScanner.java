package io.lepanto.session.copy;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Scans the binary format. All integers are big-endian.
 *
 * <pre>
 * data = SIGNATURE flags:i32 extensionLength:i32 extension row* [-1:i16]
 * row  = fieldCount:i16 (length:i32 bytes)*       a length of -1 is NULL
 * </pre>
 */
final class BinaryScanner extends RecordScanner {
  static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);
  static final int TRAILER = -1;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** The bytes of the current record that have been scanned, from {@code input.position}. */
  private int scannedBytes;

  BinaryScanner(InputBuffer input, int columnCount) {
    super(input, columnCount);
  }

  @Override
  boolean findRecord() {
    if (lineNumber == 0) {
      skipHeader();
    }
    lineNumber++;
    if (findBufferedRecord()) {
      return true;
    }
    if (!input.requestBytes(1)) {
      return false;
    }
    int offset = scanBytes(Short.BYTES);
    int fieldCount = input.bytes[offset] << Byte.SIZE | (input.bytes[offset + 1] & 0xFF);
    if (fieldCount == TRAILER) {
      if (input.requestBytes(Short.BYTES + 1)) {
        throw createFormatError("received copy data after EOF marker");
      }
      return false;
    }
    if (fieldCount != starts.length) {
      throw createFormatError(
          "row field count is %d, expected %d".formatted(fieldCount, starts.length));
    }
    for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
      int length = scanInt();
      if (length < NULL_LENGTH) {
        throw createFormatError("invalid field size " + length);
      }
      scanBytes(Math.max(length, 0));
    }
    // The record's position is final only now, because waiting for data may move it.
    recordStart = input.position + Short.BYTES;
    consumeScannedBytes();
    recordEnd = input.position;
    return true;
  }

  /** Finds a well-formed record that has arrived in full, or returns false and changes nothing. */
  private boolean findBufferedRecord() {
    byte[] bytes = input.bytes;
    int limit = input.position + Math.min(input.limit - input.position, input.maxRowBytes);
    int offset = input.position + Short.BYTES;
    if (offset > limit
        || (bytes[offset - 2] << Byte.SIZE | (bytes[offset - 1] & 0xFF)) != starts.length) {
      return false;
    }
    for (int fieldIndex = 0; fieldIndex < starts.length; fieldIndex++) {
      int remaining = limit - offset - Integer.BYTES;
      int length = remaining < 0 ? Integer.MIN_VALUE : (int) INT.get(bytes, offset);
      if (length < NULL_LENGTH || length > remaining) {
        return false;
      }
      offset += Integer.BYTES + Math.max(length, 0);
    }
    recordStart = input.position + Short.BYTES;
    recordEnd = offset;
    input.position = offset;
    return true;
  }

  @Override
  void splitRecord(byte[] bytes, int start, int end) {
    for (int fieldIndex = 0, offset = start; fieldIndex < starts.length; fieldIndex++) {
      lengths[fieldIndex] = (int) INT.get(bytes, offset);
      starts[fieldIndex] = offset + Integer.BYTES;
      offset = starts[fieldIndex] + Math.max(lengths[fieldIndex], 0);
    }
  }

  private void skipHeader() {
    int length = SIGNATURE.length;
    if (!input.requestBytes(length)
        || !Arrays.equals(
            input.bytes, input.position, input.position + length, SIGNATURE, 0, length)) {
      throw createFormatError("COPY file signature not recognized");
    }
    scanBytes(length);
    if (scanInt() >>> Short.SIZE != 0) {
      throw createFormatError("unrecognized critical flags in COPY file header");
    }
    int extensionLength = scanInt();
    if (extensionLength < 0) {
      throw createFormatError("invalid COPY file header (wrong length)");
    }
    scanBytes(extensionLength);
    consumeScannedBytes();
  }

  private int scanInt() {
    int offset = scanBytes(Integer.BYTES);
    return (int) INT.get(input.bytes, offset);
  }

  /** Returns the offset of the next {@code byteCount} bytes, valid until the next call. */
  private int scanBytes(int byteCount) {
    int endOffset = (int) Math.min((long) scannedBytes + byteCount, Integer.MAX_VALUE);
    if (!input.requestBytes(endOffset)) {
      throw createFormatError("unexpected EOF in COPY data");
    }
    scannedBytes = endOffset;
    return input.position + endOffset - byteCount;
  }

  private void consumeScannedBytes() {
    input.position += scannedBytes;
    scannedBytes = 0;
  }
}

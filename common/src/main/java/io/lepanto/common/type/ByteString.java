package io.lepanto.common.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.memory.AllocationMeter;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An immutable byte sequence, ordered as unsigned bytes. */
public final class ByteString implements Comparable<ByteString> {
  public static final ByteString EMPTY = new ByteString(new byte[0]);

  private final byte[] bytes;
  private int cachedHashCode;

  private ByteString(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Takes ownership of {@code bytes}; the caller must not modify them afterwards. */
  public static ByteString wrap(byte[] bytes) {
    return new ByteString(bytes);
  }

  public static ByteString copyOf(byte[] source, int offset, int length) {
    AllocationMeter.reserveTemporaryBytes(length);
    return new ByteString(Arrays.copyOfRange(source, offset, offset + length));
  }

  public static ByteString encodeUtf8(String text) {
    return new ByteString(text.getBytes(UTF_8));
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getLength() {
    return bytes.length;
  }

  public String decodeUtf8() {
    return new String(bytes, UTF_8);
  }

  public boolean startsWith(ByteString prefix) {
    int length = prefix.bytes.length;
    return length <= bytes.length && Arrays.equals(bytes, 0, length, prefix.bytes, 0, length);
  }

  @Override
  public int compareTo(ByteString other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ByteString that && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    if (cachedHashCode == 0) {
      cachedHashCode = (int) Hashing.hashBytes(bytes, 0, bytes.length);
    }
    return cachedHashCode;
  }

  @Override
  public String toString() {
    return "\\x" + HexFormat.of().formatHex(bytes);
  }
}

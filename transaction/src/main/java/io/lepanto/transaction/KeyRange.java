package io.lepanto.transaction;

import io.lepanto.common.type.ByteString;
import java.util.Arrays;

/** The encoded row keys from {@code start}, inclusive, to {@code end}, exclusive. */
public record KeyRange(ByteString start, ByteString end) {
  /** Every key of a table: keys start with a slice number, which is below 0xff. */
  public static final KeyRange ALL_KEYS =
      new KeyRange(ByteString.EMPTY, ByteString.wrap(new byte[] {(byte) 0xff}));

  /** Returns the range that holds only {@code key}. */
  public static KeyRange createPoint(ByteString key) {
    return new KeyRange(key, ByteString.wrap(Arrays.copyOf(key.getBytes(), key.getLength() + 1)));
  }

  /** Returns the range of the keys that start with {@code prefix}, which has a slice number. */
  public static KeyRange createPrefix(ByteString prefix) {
    byte[] bytes = prefix.getBytes();
    int length = bytes.length;
    while (bytes[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] end = Arrays.copyOf(bytes, length);
    end[length - 1]++;
    return new KeyRange(prefix, ByteString.wrap(end));
  }

  public boolean containsKey(ByteString key) {
    return start.compareTo(key) <= 0 && key.compareTo(end) < 0;
  }

  public boolean overlaps(KeyRange other) {
    return start.compareTo(other.end) < 0 && other.start.compareTo(end) < 0;
  }
}

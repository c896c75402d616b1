package io.lepanto.storage;

import io.lepanto.common.type.ByteString;
import java.util.Arrays;

/** The encoded keys from {@code low}, inclusive, to {@code high}, exclusive, within one slice. */
public record KeyRange(ByteString low, ByteString high) {
  /** Returns the range of all keys that start with {@code prefix}, which includes the slice. */
  public static KeyRange createForPrefix(ByteString prefix) {
    return new KeyRange(prefix, computeSuccessor(prefix));
  }

  /** Returns the smallest byte string above all those that start with {@code prefix}. */
  public static ByteString computeSuccessor(ByteString prefix) {
    int length = prefix.getLength();
    while (prefix.getBytes()[length - 1] == (byte) 0xff) {
      length--; // The first byte is a slice, so it ends the loop.
    }
    byte[] successor = Arrays.copyOf(prefix.getBytes(), length);
    successor[length - 1]++;
    return ByteString.wrap(successor);
  }

  public int getSlice() {
    return low.getBytes()[0];
  }
}

package io.lepanto.storage;

import io.lepanto.common.type.ByteString;
import java.util.Arrays;
import java.util.Comparator;

/**
 * The encoded keys from {@code low}, inclusive, to {@code high}, exclusive, within one slice.
 *
 * @param isDescending whether a read starts at the high end, and returns its rows in that order
 */
public record KeyRange(ByteString low, ByteString high, boolean isDescending) {
  public KeyRange(ByteString low, ByteString high) {
    this(low, high, false);
  }

  /** Returns the order in which a read visits keys. */
  public Comparator<ByteString> getOrder() {
    return isDescending ? Comparator.reverseOrder() : Comparator.naturalOrder();
  }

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

  /** Returns false if {@code high} is the start of the next slice. */
  public boolean endsInSlice() {
    return high.getBytes()[0] == getSlice();
  }

  public int getSlice() {
    return low.getBytes()[0];
  }
}

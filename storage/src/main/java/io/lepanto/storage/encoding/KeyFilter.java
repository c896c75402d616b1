package io.lepanto.storage.encoding;

import io.lepanto.common.codec.BinaryWriter;
import java.util.Arrays;

/**
 * A blocked Bloom filter with 16 bits for each hash. A hash sets one bit in each of the eight
 * 32-bit words of one bucket, which admits about 0.1% of absent hashes.
 */
public final class KeyFilter {
  private static final int BUCKET_WORDS = 8;
  private static final int BUCKET_BYTES = BUCKET_WORDS * Integer.BYTES;
  private static final int HASHES_PER_BUCKET = 16;
  private static final int BIT_INDEX_WIDTH = 5;

  private KeyFilter() {}

  /** Appends the filter of {@code hashes[0, count)} to {@code writer}. */
  public static void writeFilter(BinaryWriter writer, long[] hashes, int count) {
    int length = Math.ceilDiv(count, HASHES_PER_BUCKET) * BUCKET_BYTES;
    int start = writer.reserveBytes(length);
    byte[] data = writer.getBuffer();
    Arrays.fill(data, start, start + length, (byte) 0);
    for (int index = 0; index < count; index++) {
      int bucket = start + getBucketOffset(hashes[index], length);
      for (int word = 0; word < BUCKET_WORDS; word++) {
        int offset = bucket + word * Integer.BYTES;
        int bits = LittleEndian.getInt(data, offset) | getWordMask(hashes[index], word);
        LittleEndian.setInt(data, offset, bits);
      }
    }
  }

  /** Appends the smallest filter that admits every hash. */
  public static void writeSaturatedFilter(BinaryWriter writer) {
    int start = writer.reserveBytes(BUCKET_BYTES);
    Arrays.fill(writer.getBuffer(), start, start + BUCKET_BYTES, (byte) -1);
  }

  /** Returns false only if {@code hash} is not in the filter {@code data[0, length)}. */
  public static boolean mayContainHash(byte[] data, int length, long hash) {
    int bucket = getBucketOffset(hash, length);
    int missingBits = 0;
    for (int word = 0; word < BUCKET_WORDS; word++) {
      missingBits |=
          ~LittleEndian.getInt(data, bucket + word * Integer.BYTES) & getWordMask(hash, word);
    }
    return missingBits == 0;
  }

  private static int getBucketOffset(long hash, int length) {
    return (int) (((hash >>> 40) * (length / BUCKET_BYTES)) >>> 24) * BUCKET_BYTES;
  }

  private static int getWordMask(long hash, int word) {
    return 1 << (int) (hash >>> (word * BIT_INDEX_WIDTH));
  }
}

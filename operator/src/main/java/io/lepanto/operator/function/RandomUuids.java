package io.lepanto.operator.function;

import java.security.SecureRandom;
import java.util.Arrays;

/** Generates version 4 UUIDs from a secure source, which it reads in blocks. */
final class RandomUuids {
  private static final int UUID_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final byte[] BLOCK = new byte[256 * UUID_BYTES];

  private static int position = BLOCK.length;

  private RandomUuids() {}

  static synchronized byte[] generateUuid() {
    if (position == BLOCK.length) {
      RANDOM.nextBytes(BLOCK);
      position = 0;
    }
    byte[] uuid = Arrays.copyOfRange(BLOCK, position, position + UUID_BYTES);
    position += UUID_BYTES;
    uuid[6] = (byte) ((uuid[6] & 0x0f) | 0x40);
    uuid[8] = (byte) ((uuid[8] & 0x3f) | 0x80);
    return uuid;
  }
}

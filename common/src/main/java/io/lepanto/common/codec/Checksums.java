package io.lepanto.common.codec;

import java.util.zip.CRC32C;

/** The checksum of files and messages: CRC-32C. */
public final class Checksums {
  private Checksums() {}

  public static int computeChecksum(byte[] data, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(data, offset, length);
    return (int) checksum.getValue();
  }
}

package io.lepanto.workload.oracle;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** Reads the integers of a {@link VarintWriter}, and buffers beyond them. Not thread-safe. */
final class VarintReader {
  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private int position;
  private int limit;

  VarintReader(InputStream input) {
    this.input = input;
  }

  long readValue() throws IOException {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      if (position == limit) {
        fillBuffer();
      }
      byte next = buffer[position++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private void fillBuffer() throws IOException {
    position = 0;
    limit = input.readNBytes(buffer, 0, buffer.length);
    if (limit == 0) {
      throw new EOFException("the input ends before its last integer");
    }
  }
}

package io.lepanto.workload.oracle;

import java.io.IOException;
import java.io.OutputStream;

/** Buffers unsigned LEB128 integers for a stream. Not thread-safe. */
final class VarintWriter {
  private static final int MAX_VALUE_BYTES = 10;

  private final OutputStream output;
  private final byte[] buffer = new byte[1 << 16];
  private int position;

  VarintWriter(OutputStream output) {
    this.output = output;
  }

  void writeValue(long value) throws IOException {
    if (position > buffer.length - MAX_VALUE_BYTES) {
      flushBuffer();
    }
    long remaining = value;
    for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
      buffer[position++] = (byte) (remaining | 0x80);
    }
    buffer[position++] = (byte) remaining;
  }

  void flushBuffer() throws IOException {
    output.write(buffer, 0, position);
    position = 0;
  }
}

package io.lepanto.rpc.netty;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.Checksums;
import io.lepanto.common.io.Network;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;

/** The framing of messages: length (4 bytes), CRC32C of the message (4 bytes), message. */
final class Frames {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private Frames() {}

  static void writeFrame(ByteBuf output, byte[] message, int length) {
    output
        .writeInt(length)
        .writeInt(Checksums.computeChecksum(message, 0, length))
        .writeBytes(message, 0, length);
  }

  /** Consumes one frame into {@code message}, or returns false if the frame is incomplete. */
  static boolean readFrame(ByteBuf input, BinaryWriter message) {
    if (input.readableBytes() < HEADER_BYTES) {
      return false;
    }
    int length = input.getInt(input.readerIndex());
    if (length < 0 || length > Network.MAX_MESSAGE_BYTES) {
      throw new DecoderException(
          "invalid frame: length=%d, limitBytes=%d".formatted(length, Network.MAX_MESSAGE_BYTES));
    }
    if (input.readableBytes() < HEADER_BYTES + length) {
      return false;
    }
    int expectedChecksum = input.skipBytes(Integer.BYTES).readInt();
    message.clear();
    message.reserveBytes(length);
    input.readBytes(message.getBuffer(), 0, length);
    int actualChecksum = Checksums.computeChecksum(message.getBuffer(), 0, length);
    if (actualChecksum != expectedChecksum) {
      throw new DecoderException(
          "corrupt frame: expectedChecksum=%08x, actualChecksum=%08x"
              .formatted(expectedChecksum, actualChecksum));
    }
    return true;
  }

  static byte[] readBytes(ByteBuf input, int length) {
    byte[] bytes = new byte[length];
    input.readBytes(bytes);
    return bytes;
  }
}

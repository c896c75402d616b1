package io.lepanto.rpc.netty;

import io.lepanto.common.io.Network;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The framing of messages: length (4 bytes), CRC32C of the message (4 bytes), message. */
final class Frames {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private Frames() {}

  static void writeFrame(ByteBuf output, byte[] message) {
    output.writeInt(message.length).writeInt(computeChecksum(message)).writeBytes(message);
  }

  /** Consumes one frame and returns its message, or returns null if the frame is incomplete. */
  static byte @Nullable [] readFrame(ByteBuf input) {
    if (input.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int length = input.getInt(input.readerIndex());
    if (length < 0 || length > Network.MAX_MESSAGE_BYTES) {
      throw new DecoderException(
          "invalid frame: length=%d, limitBytes=%d".formatted(length, Network.MAX_MESSAGE_BYTES));
    }
    if (input.readableBytes() < HEADER_BYTES + length) {
      return null;
    }
    int expectedChecksum = input.skipBytes(Integer.BYTES).readInt();
    byte[] message = readBytes(input, length);
    int actualChecksum = computeChecksum(message);
    if (actualChecksum != expectedChecksum) {
      throw new DecoderException(
          "corrupt frame: expectedChecksum=%08x, actualChecksum=%08x"
              .formatted(expectedChecksum, actualChecksum));
    }
    return message;
  }

  static byte[] readBytes(ByteBuf input, int length) {
    byte[] bytes = new byte[length];
    input.readBytes(bytes);
    return bytes;
  }

  private static int computeChecksum(byte[] message) {
    CRC32C checksum = new CRC32C();
    checksum.update(message);
    return (int) checksum.getValue();
  }
}

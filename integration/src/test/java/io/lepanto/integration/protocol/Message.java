package io.lepanto.integration.protocol;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Builds one frontend message. */
final class Message {
  /** The type of the messages that precede authentication, which have no type byte. */
  static final char UNTYPED = 0;

  private final char type;
  private final ByteArrayOutputStream payload = new ByteArrayOutputStream();

  Message(char type) {
    this.type = type;
  }

  static Message createQuery(String sql) {
    return new Message('Q').addString(sql);
  }

  Message addBytes(byte[] bytes) {
    payload.writeBytes(bytes);
    return this;
  }

  Message addText(String text) {
    return addBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  Message addString(String text) {
    return addText(text + "\0");
  }

  Message addShort(int value) {
    return addBytes(ByteBuffer.allocate(Short.BYTES).putShort((short) value).array());
  }

  Message addInt(int value) {
    return addBytes(ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
  }

  byte[] encode() {
    int length = Integer.BYTES + payload.size();
    ByteBuffer buffer =
        type == UNTYPED
            ? ByteBuffer.allocate(length)
            : ByteBuffer.allocate(1 + length).put((byte) type);
    return buffer.putInt(length).put(payload.toByteArray()).array();
  }
}

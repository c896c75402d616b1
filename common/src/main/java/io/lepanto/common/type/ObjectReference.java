package io.lepanto.common.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * A value of a type such as regclass. It carries the name that its cast found, so that formatting
 * it needs no catalog. The encoding begins with the big-endian OID, and so sorts by it.
 */
public record ObjectReference(long oid, String name) {
  public static ObjectReference decode(ByteString value) {
    ByteBuffer input = ByteBuffer.wrap(value.getBytes());
    return new ObjectReference(
        Integer.toUnsignedLong(input.getInt()), UTF_8.decode(input).toString());
  }

  public ByteString encode() {
    byte[] text = name.getBytes(UTF_8);
    return ByteString.wrap(
        ByteBuffer.allocate(Integer.BYTES + text.length).putInt((int) oid).put(text).array());
  }
}

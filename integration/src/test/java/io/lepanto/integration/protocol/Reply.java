package io.lepanto.integration.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** One backend message. */
record Reply(char type, byte[] payload) {
  /** Returns the fields of an error or notice, by their type. */
  Map<Character, String> getFields() {
    Map<Character, String> fields = new HashMap<>();
    for (String field : getText().split("\0")) {
      fields.put(field.charAt(0), field.substring(1));
    }
    return fields;
  }

  /** Returns the content, without the parts in which Lepanto deliberately differs. */
  @Override
  public String toString() {
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    return type
        + switch (type) {
          case 'E' -> describeError();
          case 'N' -> " " + getFields().get('S');
          case 'T' -> describeColumns(buffer).toString();
          case 'D' -> describeValues(buffer).toString();
          case 'C', 'S', 'Z' -> " " + getText().replace('\0', ' ').strip();
          default -> payload.length == 0 ? "" : " " + formatBytes(payload);
        };
  }

  private String getText() {
    return new String(payload, StandardCharsets.UTF_8);
  }

  private String describeError() {
    Map<Character, String> fields = getFields();
    return " %s %s %s"
        .formatted(fields.get('S'), fields.get('C'), fields.getOrDefault('n', ""))
        .stripTrailing();
  }

  private static List<String> describeColumns(ByteBuffer buffer) {
    List<String> columns = new ArrayList<>();
    for (int remaining = buffer.getShort(); remaining > 0; remaining--) {
      StringBuilder name = new StringBuilder();
      for (byte value = buffer.get(); value != 0; value = buffer.get()) {
        name.append((char) value);
      }
      buffer.position(buffer.position() + Integer.BYTES + Short.BYTES); // The source column.
      columns.add(
          "%s oid=%d size=%d modifier=%d format=%d"
              .formatted(
                  name, buffer.getInt(), buffer.getShort(), buffer.getInt(), buffer.getShort()));
    }
    return columns;
  }

  private static List<String> describeValues(ByteBuffer buffer) {
    List<String> values = new ArrayList<>();
    for (int remaining = buffer.getShort(); remaining > 0; remaining--) {
      int length = buffer.getInt();
      byte[] bytes = new byte[Math.max(length, 0)];
      buffer.get(bytes);
      values.add(length < 0 ? "NULL" : formatBytes(bytes));
    }
    return values;
  }

  private static String formatBytes(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    return text.chars().allMatch(value -> value >= '\t' && value <= '~')
        ? text
        : HexFormat.of().formatHex(bytes);
  }
}

package io.lepanto.common.json;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.io.WorkMeter;

/** Builds the text of one array or object. */
public final class JsonBuilder {
  /** The white space that PostgreSQL's functions of json write, and that jsonb drops again. */
  public record Style(String afterOpening, String comma, String colon, String beforeClosing) {
    public static final Style COMPACT = new Style("", ",", ":", "");
    public static final Style SPACED = new Style("", ", ", " : ", "");
  }

  private final BinaryWriter output = new BinaryWriter();
  private final boolean isObject;
  private final Style style;

  public JsonBuilder(boolean isObject, Style style) {
    this.isObject = isObject;
    this.style = style;
    output.writeByte(isObject ? '{' : '[');
  }

  /** Appends a field, or to an array only its {@code value}. */
  public void addMember(JsonValue key, JsonValue value) {
    writeAscii(output.getSize() == 1 ? style.afterOpening : style.comma);
    if (isObject) {
      writeValue(key);
      writeAscii(style.colon);
    }
    writeValue(value);
  }

  public void addElement(JsonValue value) {
    addMember(JsonValue.NULL, value);
  }

  /** Returns the container. Only {@link JsonParser} checks its depth. */
  public JsonValue buildValue() {
    writeAscii(style.beforeClosing);
    output.writeByte(isObject ? '}' : ']');
    return new JsonValue(output.getBuffer(), 0, output.getSize(), false);
  }

  private void writeValue(JsonValue value) {
    WorkMeter.addWork(value.end() - value.start());
    output.writeRawBytes(value.bytes(), value.start(), value.end() - value.start());
    JsonParser.checkLength(output);
  }

  private void writeAscii(String text) {
    for (int index = 0; index < text.length(); index++) {
      output.writeByte(text.charAt(index));
    }
  }
}

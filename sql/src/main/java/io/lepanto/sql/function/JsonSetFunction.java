package io.lepanto.sql.function;

import io.lepanto.common.json.JsonValue;
import io.lepanto.common.type.DataType;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The set-returning functions of json and jsonb. Each is executed as a function of one column, the
 * JSON array {@code [ordinality, key, value]}, from which the analyzer selects the visible columns.
 */
public enum JsonSetFunction {
  ARRAY_ELEMENTS,
  ARRAY_ELEMENTS_TEXT,
  EACH,
  EACH_TEXT,
  OBJECT_KEYS;

  public static final List<String> TUPLE_FIELDS = List.of("ordinality", "key", "value");

  public static @Nullable JsonSetFunction findByName(String name) {
    return !name.startsWith("json")
        ? null
        : Stream.of(values())
            .filter(
                function ->
                    name.equals(function.getName(DataType.JSON))
                        || name.equals(function.getName(DataType.JSONB)))
            .findAny()
            .orElse(null);
  }

  public String getName(DataType type) {
    return type + "_" + name().toLowerCase(Locale.ROOT);
  }

  public JsonValue.Kind getArgumentKind() {
    return this == ARRAY_ELEMENTS || this == ARRAY_ELEMENTS_TEXT
        ? JsonValue.Kind.ARRAY
        : JsonValue.Kind.OBJECT;
  }

  public boolean returnsTextValues() {
    return this == ARRAY_ELEMENTS_TEXT || this == EACH_TEXT;
  }

  public List<String> listVisibleFields() {
    return switch (this) {
      case ARRAY_ELEMENTS, ARRAY_ELEMENTS_TEXT -> List.of("value");
      case EACH, EACH_TEXT -> List.of("key", "value");
      case OBJECT_KEYS -> List.of("key");
    };
  }
}

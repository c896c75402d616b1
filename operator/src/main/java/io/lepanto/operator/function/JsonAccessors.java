package io.lepanto.operator.function;

import io.lepanto.common.json.JsonValue;
import io.lepanto.common.json.JsonValue.Kind;
import io.lepanto.common.json.JsonValue.Member;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Utf8;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions and operators that read json and jsonb. */
final class JsonAccessors {
  private JsonAccessors() {}

  static void define(Definitions functions) {
    for (String type : List.of("json", "jsonb")) {
      defineSelector(
          functions,
          type,
          "->",
          "->>",
          "text",
          call -> call.getJson(0).findField(call.getByteString(1)));
      defineSelector(functions, type, "->", "->>", "int4", JsonAccessors::findElement);
      defineSelector(
          functions,
          type,
          "#>",
          "#>>",
          "text[]",
          call -> findPath(call.getJson(0), call.getArray(1)));
      defineSelector(
          functions,
          type,
          type + "_extract_path",
          type + "_extract_path_text",
          "text...",
          call ->
              findPath(
                  call.getJson(0),
                  IntStream.range(1, call.getCount()).mapToObj(call::getByteString).toList()));
      functions.define(
          "T_typeof(T) text".replace("T", type), call -> call.getJson(0).getKind().getName());
      functions.defineLong(
          "T_array_length(T) int4".replace("T", type),
          call -> call.getJson(0).requireKind(Kind.ARRAY).countMembers());
    }
    functions.define(
        "@> jsonb_contains(jsonb, jsonb) bool",
        call -> containsDocument(call.getJson(0), call.getJson(1)));
    functions.define(
        "<@ jsonb_contained(jsonb, jsonb) bool",
        call -> containsDocument(call.getJson(1), call.getJson(0)));
    functions.define(
        "? jsonb_exists(jsonb, text) bool", call -> hasKey(call, call.getByteString(1)));
    functions.define(
        "?| jsonb_exists_any(jsonb, text[]) bool",
        call ->
            call.getArray(1).stream()
                .anyMatch(key -> key != null && hasKey(call, (ByteString) key)));
    functions.define(
        "?& jsonb_exists_all(jsonb, text[]) bool",
        call ->
            call.getArray(1).stream()
                .allMatch(key -> key == null || hasKey(call, (ByteString) key)));
    functions.define("lepanto_jsonb_key(jsonb) bytea", call -> call.getJson(0).encodeSortKey());
  }

  /** Returns the array index that a step of a path spells, or null. */
  static @Nullable Integer parseIndex(ByteString step) {
    try {
      return Utf8.isAscii(step.getBytes(), 0, step.getLength())
          ? Integer.valueOf(step.decodeUtf8().stripLeading())
          : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  /** Defines a function that returns a part of its first argument, and its variant for text. */
  private static void defineSelector(
      Definitions functions,
      String type,
      String name,
      String textName,
      String keyType,
      Function<Arguments, @Nullable JsonValue> selector) {
    for (boolean returnsText : List.of(false, true)) {
      functions.define(
          "%s(%s, %s) %s"
              .formatted(returnsText ? textName : name, type, keyType, returnsText ? "text" : type),
          call -> {
            JsonValue part = selector.apply(call);
            return part == null ? null : (returnsText ? part.convertToText() : part.copyText());
          });
    }
  }

  private static @Nullable JsonValue findElement(Arguments call) {
    JsonValue value = call.getJson(0);
    int index = call.getInt(1);
    // PostgreSQL treats a jsonb scalar as an array of one element here.
    return value.isNormalized() && !value.isContainer() && (index == 0 || index == -1)
        ? value
        : value.findElement(index);
  }

  private static @Nullable JsonValue findPath(
      JsonValue root, List<? extends @Nullable Object> path) {
    JsonValue value = root;
    for (Object step : path) {
      if (value == null || !(step instanceof ByteString key)) {
        return null;
      } else if (value.isObject()) {
        value = value.findField(key);
      } else {
        Integer index = parseIndex(key);
        value = index == null ? null : value.findElement(index);
      }
    }
    return value;
  }

  private static boolean hasKey(Arguments call, ByteString key) {
    JsonValue value = call.getJson(0);
    return value.equalsString(key)
        || hasMember(
            value, member -> (value.isObject() ? member.key() : member.value()).equalsString(key));
  }

  /** Only at the top level does an array contain a scalar that is one of its elements. */
  private static boolean containsDocument(JsonValue whole, JsonValue part) {
    return (whole.getKind() == Kind.ARRAY && !part.isContainer())
        ? hasMember(whole, element -> containsValue(element.value(), part))
        : containsValue(whole, part);
  }

  private static boolean containsValue(@Nullable JsonValue whole, JsonValue part) {
    if (whole == null || whole.getKind() != part.getKind()) {
      return false;
    }
    return switch (part.getKind()) {
      case OBJECT ->
          !hasMember(
              part,
              field -> !containsValue(whole.findField(field.key().decodeString()), field.value()));
      case ARRAY ->
          !hasMember(
              part,
              expected ->
                  !hasMember(whole, element -> containsValue(element.value(), expected.value())));
      default -> whole.equalsScalar(part);
    };
  }

  private static boolean hasMember(JsonValue container, Predicate<Member> condition) {
    for (Member member : container.getMembers()) {
      if (condition.test(member)) {
        return true;
      }
    }
    return false;
  }
}

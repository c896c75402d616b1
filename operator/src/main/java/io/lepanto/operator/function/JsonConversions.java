package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.json.JsonBuilder;
import io.lepanto.common.json.JsonBuilder.Style;
import io.lepanto.common.json.JsonParser;
import io.lepanto.common.json.JsonValue;
import io.lepanto.common.json.JsonValue.Kind;
import io.lepanto.common.json.JsonValue.Member;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The casts of json and jsonb, and the functions that build them from SQL values. */
final class JsonConversions {
  private static final Style OBJECT_AGGREGATE_STYLE = new Style(" ", ", ", " : ", " ");

  private JsonConversions() {}

  static void define(Definitions functions) {
    for (DataType type : List.of(DataType.JSON, DataType.JSONB)) {
      BiConsumer<String, Function<Arguments, JsonValue>> strict =
          (declaration, body) -> defineBuilder(functions, declaration, type, body);
      strict.accept("to_T(any) T stable", call -> convertArgument(call, 0));
      strict.accept("T_object(text[]) T", JsonConversions::pairElements);
      strict.accept("T_object(text[], text[]) T", JsonConversions::pairElements);
      // The analyzer applies these two to array_agg, for json_agg and json_object_agg.
      strict.accept(
          "lepanto_T_agg(any[], text) T stable",
          call ->
              convertArray(
                  call.getArray(0), call.getType(0), new Style("", call.getText(1), "", ""), call));
      strict.accept("lepanto_T_object_agg(json[]) T", JsonConversions::mergeObjects);
      for (String arguments : List.of("()", "(any...)")) {
        String suffix = arguments + " " + type + " stable";
        functions.defineNullable(
            type + "_build_array" + suffix,
            call -> encodeResult(buildContainer(call, false, Style.SPACED), type));
        functions.defineNullable(
            type + "_build_object" + suffix,
            call -> encodeResult(buildContainer(call, true, Style.SPACED), type));
      }
    }
    for (String arguments : List.of("()", "(any...)")) {
      functions.defineNullable(
          "lepanto_json_row" + arguments + " json stable",
          call -> encodeResult(buildContainer(call, true, Style.COMPACT), DataType.JSON));
    }
    defineBuilder(
        functions,
        "array_to_json(any[]) json stable",
        DataType.JSON,
        call -> convertArgument(call, 0));
  }

  /** Defines a function whose result has {@code type}, for which {@code declaration} may say T. */
  static void defineBuilder(
      Definitions functions,
      String declaration,
      DataType type,
      Function<Arguments, JsonValue> body) {
    functions.define(
        declaration.replace("T", type.toString()), call -> encodeResult(body.apply(call), type));
  }

  /** Casts the only argument to json, jsonb or boolean. */
  static Object convertValue(Arguments call, DataType target) {
    JsonValue value = call.getJson(0);
    return target.kind() == TypeKind.BOOLEAN
        ? (Object) (value.requireKind(Kind.BOOLEAN).bytes()[value.start()] == 't')
        : encodeResult(value, target);
  }

  private static ByteString encodeResult(JsonValue value, DataType type) {
    return JsonParser.parseText(value.bytes(), value.start(), value.end(), type);
  }

  private static JsonValue buildContainer(Arguments call, boolean isObject, Style style) {
    if (isObject && call.getCount() % 2 != 0) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE, "argument list must have even number of elements");
    }
    JsonBuilder builder = new JsonBuilder(isObject, style);
    int step = isObject ? 2 : 1;
    for (int index = step - 1; index < call.getCount(); index += step) {
      builder.addMember(
          isObject ? convertKey(call, index - 1) : JsonValue.NULL, convertArgument(call, index));
    }
    return builder.buildValue();
  }

  private static JsonValue convertKey(Arguments call, int index) {
    TypeKind kind = call.getType(index).kind();
    if (call.isNull(index)
        || kind == TypeKind.ARRAY
        || kind == TypeKind.JSON
        || kind == TypeKind.JSONB) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the key in argument %d must be a scalar and not null".formatted(index + 1));
    }
    JsonValue key = convertArgument(call, index);
    return key.getKind() == Kind.STRING ? key : JsonValue.createString(key.copyText());
  }

  /** Builds an object from one array of alternating keys and values, or from one array of each. */
  private static JsonValue pairElements(Arguments call) {
    List<@Nullable Object> keys = call.getArray(0);
    List<@Nullable Object> values = call.getCount() == 1 ? keys : call.getArray(1);
    int step = call.getCount() == 1 ? 2 : 1;
    if (keys.size() != values.size() || keys.size() % step != 0) {
      throw new DatabaseException(
          SqlState.ARRAY_SUBSCRIPT_ERROR, "the numbers of keys and values differ");
    }
    JsonBuilder builder = new JsonBuilder(true, Style.SPACED);
    for (int index = 0; index < keys.size(); index += step) {
      if (!(keys.get(index) instanceof ByteString key)) {
        throw new DatabaseException(
            SqlState.NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
      }
      builder.addMember(
          JsonValue.createString(key),
          convertScalar(values.get(index + step - 1), DataType.TEXT, call));
    }
    return builder.buildValue();
  }

  private static JsonValue mergeObjects(Arguments call) {
    JsonBuilder builder = new JsonBuilder(true, OBJECT_AGGREGATE_STYLE);
    for (Object object : call.getArray(0)) {
      for (Member field :
          convertScalar(object, DataType.JSON, call).requireKind(Kind.OBJECT).getMembers()) {
        builder.addMember(field.key(), field.value());
      }
    }
    return builder.buildValue();
  }

  private static JsonValue convertArgument(Arguments call, int index) {
    return convertScalar(call.getScalar(index), call.getType(index), call);
  }

  private static JsonValue convertArray(
      List<@Nullable Object> elements, DataType arrayType, Style style, Arguments call) {
    JsonBuilder builder = new JsonBuilder(false, style);
    for (Object element : elements) {
      builder.addElement(convertScalar(element, arrayType.getScalarType(), call));
    }
    return builder.buildValue();
  }

  private static JsonValue convertScalar(@Nullable Object scalar, DataType type, Arguments call) {
    if (scalar == null) {
      return JsonValue.NULL;
    }
    return switch (type.kind()) {
      // The builders only copy the text, and PostgreSQL keeps the white space around it.
      case JSON, JSONB ->
          new JsonValue(
              ((ByteString) scalar).getBytes(), 0, ((ByteString) scalar).getLength(), false);
      case TEXT, VARCHAR -> JsonValue.createString((ByteString) scalar);
      case BOOLEAN -> JsonValue.createLiteral(scalar.equals(0L) ? "false" : "true");
      case SMALLINT, INTEGER, BIGINT -> JsonValue.createLiteral(scalar.toString());
      case ARRAY ->
          convertArray(ArrayValues.decode((ByteString) scalar), type, Style.COMPACT, call);
      default ->
          convertOutput(TypeCodec.of(type, call.getSessionZone()).formatText(scalar), type.kind());
    };
  }

  /** Converts the text output of a value. Timestamps take the form of XML Schema. */
  private static JsonValue convertOutput(String text, TypeKind kind) {
    boolean isNumber = kind == TypeKind.NUMERIC || kind == TypeKind.REAL || kind == TypeKind.DOUBLE;
    if (isNumber && Character.isDigit(text.charAt(text.length() - 1))) {
      return JsonValue.createLiteral(text);
    }
    StringBuilder content = new StringBuilder(text);
    if ((kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ) && text.contains(" ")) {
      content.setCharAt(text.indexOf(' '), 'T');
      int timeEnd = text.length() - (text.endsWith(" BC") ? " BC".length() : 0);
      if (kind == TypeKind.TIMESTAMPTZ && text.charAt(timeEnd - ":00".length()) != ':') {
        content.insert(timeEnd, ":00");
      }
    }
    return JsonValue.createString(ByteString.encodeUtf8(content.toString()));
  }
}

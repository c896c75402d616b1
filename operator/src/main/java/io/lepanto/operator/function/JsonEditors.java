package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.json.JsonBuilder;
import io.lepanto.common.json.JsonBuilder.Style;
import io.lepanto.common.json.JsonValue;
import io.lepanto.common.json.JsonValue.Kind;
import io.lepanto.common.json.JsonValue.Member;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The functions and operators that return a changed copy of a document. */
final class JsonEditors {
  private static final String INDENTATION = "    ";

  /** What happens at the end of a path. */
  private enum Edit {
    DELETE,
    REPLACE,
    REPLACE_OR_CREATE,
    INSERT_BEFORE,
    INSERT_AFTER
  }

  private JsonEditors() {}

  static void define(Definitions functions) {
    BiConsumer<String, Function<Arguments, JsonValue>> editor =
        (declaration, body) ->
            JsonConversions.defineBuilder(functions, declaration, DataType.JSONB, body);
    editor.accept(
        "|| jsonb_concat(T, T) T", call -> concatenateValues(call.getJson(0), call.getJson(1)));
    editor.accept(
        "-(T, text) T", call -> deleteKeys(getContainer(call), List.of(call.getByteString(1))));
    editor.accept(
        "-(T, text[]) T", call -> deleteKeys(getContainer(call), new HashSet<>(call.getArray(1))));
    editor.accept(
        "-(T, int4) T",
        call -> {
          JsonValue array = call.getJson(0).requireKind(Kind.ARRAY);
          int index = resolveIndex(array, call.getInt(1));
          return mapMembers(
              array, Style.COMPACT, member -> member.index() == index ? null : member.value());
        });
    editor.accept("#- jsonb_delete_path(T, text[]) T", call -> editPath(call, Edit.DELETE));
    editor.accept("jsonb_set(T, text[], T) T", call -> editPath(call, Edit.REPLACE_OR_CREATE));
    editor.accept(
        "jsonb_set(T, text[], T, bool) T",
        call -> editPath(call, call.getLong(3) == 0 ? Edit.REPLACE : Edit.REPLACE_OR_CREATE));
    editor.accept("jsonb_insert(T, text[], T) T", call -> editPath(call, Edit.INSERT_BEFORE));
    editor.accept(
        "jsonb_insert(T, text[], T, bool) T",
        call -> editPath(call, call.getLong(3) == 0 ? Edit.INSERT_BEFORE : Edit.INSERT_AFTER));
    for (DataType type : List.of(DataType.JSON, DataType.JSONB)) {
      JsonConversions.defineBuilder(
          functions, "T_strip_nulls(T) T", type, call -> stripNulls(call.getJson(0)));
    }
    functions.define(
        "jsonb_pretty(jsonb) text", call -> indentValue(call.getJson(0), "\n").copyText());
  }

  /** Replaces the value of each member, and drops those for which {@code mapper} gives null. */
  private static JsonValue mapMembers(
      JsonValue value, Style style, Function<Member, @Nullable JsonValue> mapper) {
    if (!value.isContainer()) {
      return value;
    }
    JsonBuilder builder = new JsonBuilder(value.isObject(), style);
    for (Member member : value.getMembers()) {
      JsonValue mapped = mapper.apply(member);
      if (mapped != null) {
        builder.addMember(member.key(), mapped);
      }
    }
    return builder.buildValue();
  }

  private static JsonValue stripNulls(JsonValue value) {
    if (value.getKind() == Kind.STRING) {
      return JsonValue.createString(value.decodeString());
    }
    return mapMembers(
        value,
        Style.COMPACT,
        member ->
            value.isObject() && member.value().getKind() == Kind.NULL
                ? null
                : stripNulls(member.value()));
  }

  private static JsonValue indentValue(JsonValue value, String lineStart) {
    String inner = lineStart + INDENTATION;
    return mapMembers(
        value,
        new Style(inner, "," + inner, ": ", lineStart),
        member -> indentValue(member.value(), inner));
  }

  private static JsonValue concatenateValues(JsonValue left, JsonValue right) {
    boolean isObject = left.isObject() && right.isObject();
    JsonBuilder builder = new JsonBuilder(isObject, Style.COMPACT);
    for (JsonValue operand : List.of(left, right)) {
      if (isObject || operand.getKind() == Kind.ARRAY) {
        operand.getMembers().forEach(member -> builder.addMember(member.key(), member.value()));
      } else {
        builder.addElement(operand);
      }
    }
    return builder.buildValue();
  }

  private static JsonValue deleteKeys(JsonValue container, Collection<?> keys) {
    return mapMembers(
        container,
        Style.COMPACT,
        member -> {
          JsonValue key = container.isObject() ? member.key() : member.value();
          return key.getKind() == Kind.STRING && keys.contains(key.decodeString())
              ? null
              : member.value();
        });
  }

  private static JsonValue getContainer(Arguments call) {
    JsonValue value = call.getJson(0);
    if (!value.isContainer()) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot change a member of a JSON " + value.getKind().getName());
    }
    return value;
  }

  private static int resolveIndex(JsonValue array, int index) {
    return index < 0 ? index + array.countMembers() : index;
  }

  private static JsonValue editPath(Arguments call, Edit edit) {
    JsonValue newValue = edit == Edit.DELETE ? JsonValue.NULL : call.getJson(2);
    return new PathEditor(call.getArray(1), edit, newValue).editValue(getContainer(call), 0);
  }

  /**
   * Applies one edit. A document in which the parent of the last step is missing stays as it is.
   */
  private record PathEditor(List<@Nullable Object> path, Edit edit, JsonValue newValue) {
    JsonValue editValue(JsonValue value, int level) {
      boolean mayCreate = edit != Edit.DELETE && edit != Edit.REPLACE;
      if (path.isEmpty()
          || (level == 0 && !mayCreate && !value.getMembers().iterator().hasNext())) {
        return value;
      }
      if (!(path.get(level) instanceof ByteString step)) {
        throw createStepError(SqlState.NULL_VALUE_NOT_ALLOWED, level, "null");
      } else if (!value.isContainer()) {
        return value;
      }
      int index = findIndex(value, step, level);
      boolean isLastStep = level == path.size() - 1;
      boolean creates = isLastStep && mayCreate;
      JsonBuilder builder = new JsonBuilder(value.isObject(), Style.COMPACT);
      if (creates && index < 0) {
        builder.addElement(newValue);
      }
      int memberCount = 0;
      for (Member member : value.getMembers()) {
        if (memberCount++ != index) {
          builder.addMember(member.key(), member.value());
        } else if (isLastStep) {
          editMember(builder, member, value.isObject());
        } else {
          builder.addMember(member.key(), editValue(member.value(), level + 1));
        }
      }
      if (creates && index >= memberCount) {
        builder.addMember(JsonValue.createString(step), newValue);
      }
      return builder.buildValue();
    }

    private void editMember(JsonBuilder builder, Member member, boolean isField) {
      List<JsonValue> values =
          switch (edit) {
            case DELETE -> List.of();
            case REPLACE, REPLACE_OR_CREATE -> List.of(newValue);
            case INSERT_BEFORE -> List.of(newValue, member.value());
            case INSERT_AFTER -> List.of(member.value(), newValue);
          };
      if (isField && values.size() > 1) {
        throw new DatabaseException(
            SqlState.INVALID_PARAMETER_VALUE, "cannot replace existing key");
      }
      values.forEach(value -> builder.addMember(member.key(), value));
    }

    /** Returns the index of the member that {@code step} names, which is out of range if none. */
    private static int findIndex(JsonValue container, ByteString step, int level) {
      if (!container.isObject()) {
        Integer index = JsonAccessors.parseIndex(step);
        if (index == null) {
          throw createStepError(SqlState.INVALID_TEXT_REPRESENTATION, level, "not an integer");
        }
        return resolveIndex(container, index);
      }
      for (Member field : container.getMembers()) {
        if (field.key().equalsString(step)) {
          return field.index();
        }
      }
      return Integer.MAX_VALUE;
    }

    private static DatabaseException createStepError(SqlState sqlState, int level, String problem) {
      return new DatabaseException(
          sqlState, "path element at position %d is %s".formatted(level + 1, problem));
    }
  }
}

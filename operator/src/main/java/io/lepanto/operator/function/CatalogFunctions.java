package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.TypeOids;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The functions with which PostgreSQL's clients interpret the tables of pg_catalog. */
public final class CatalogFunctions {
  /** The functions that read the object descriptions which the session adds to the settings. */
  public static final Set<String> DESCRIPTION_READERS =
      Set.of(
          "lepanto_object_id",
          "lepanto_object_name",
          "pg_get_constraintdef",
          "pg_get_indexdef",
          "pg_get_userbyid",
          "pg_get_viewdef",
          "pg_table_is_visible",
          "to_regclass");

  private static final List<String> SIZE_UNITS = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
  private static final Pattern NAME_PART = Pattern.compile("\"((?:[^\"]|\"\")*+)\"|[^\"]+");

  private CatalogFunctions() {}

  static void define(Definitions functions) {
    functions.defineNullable("format_type(int8, int4) text", CatalogFunctions::formatType);
    functions.define("lepanto_object_id(text, text) int8 stable", CatalogFunctions::getObjectId);
    functions.define(
        "lepanto_object_name(text, int8) text stable",
        call ->
            Objects.requireNonNullElse(
                findName(call, call.getText(0), call.getLong(1)), Long.toString(call.getLong(1))));
    functions.define("to_regclass(text) text stable", CatalogFunctions::findClassName);
    functions.define("pg_table_is_visible(int8) bool stable", CatalogFunctions::isClassVisible);
    functions.define("pg_type_is_visible(int8) bool", _ -> true);
    functions.define("pg_relation_is_publishable(int8) bool", _ -> false);
    functions.define(
        "pg_get_userbyid(int8) text stable",
        call ->
            Objects.requireNonNullElse(
                findText(call, "role." + call.getLong(0)),
                "unknown (OID=" + call.getLong(0) + ")"));
    functions.define("pg_encoding_to_char(int4) text", _ -> "UTF8");
    functions.define("pg_is_in_recovery() bool", _ -> false);
    functions.define(
        "pg_get_indexdef(int8) text stable",
        call -> findText(call, "indexdef." + call.getLong(0) + ".0"));
    functions.define(
        "pg_get_indexdef(int8, int4, bool) text stable", CatalogFunctions::findIndexDefinition);
    for (String prettyArgument : new String[] {"", ", bool"}) {
      // Defaults and constraints are stored as SQL text.
      functions.define(
          "pg_get_expr(text, int8" + prettyArgument + ") text", call -> call.getText(0));
      for (String kind : new String[] {"constraintdef", "viewdef", "ruledef"}) {
        functions.define(
            "pg_get_" + kind + "(int8" + prettyArgument + ") text stable",
            call -> findText(call, kind + "." + call.getLong(0)));
      }
    }
    // Sizes on disk are not tracked for each table, so they are NULL, as for an unknown OID.
    functions.define("pg_table_size(int8) int8", _ -> null);
    functions.define("pg_size_pretty(int8) text", call -> formatSize(call.getLong(0)));
    // No object has a comment or extended statistics.
    functions.define("obj_description shobj_description(int8, text) text", _ -> null);
    functions.define("obj_description pg_get_statisticsobjdef_columns(int8) text", _ -> null);
    functions.define("col_description(int8, int4) text", _ -> null);
  }

  /** Column 0 selects the whole definition, whose pretty form omits the table's schema. */
  private static @Nullable String findIndexDefinition(Arguments call) {
    int columnNumber = call.getInt(1);
    String suffix = columnNumber == 0 && call.getLong(2) != 0 ? ".pretty" : "." + columnNumber;
    return findText(call, "indexdef." + call.getLong(0) + suffix);
  }

  private static @Nullable String formatType(Arguments call) {
    if (call.isNull(0)) {
      return null;
    }
    DataType type = TypeOids.findType((int) call.getLong(0));
    int modifier = call.isNull(1) ? -1 : call.getInt(1);
    if (type != null
        && type.getScalarType().kind() == TypeKind.CHAR
        && !call.isNull(1)
        && modifier < 0) {
      return type.toString().replace("character", "bpchar"); // "character" would mean char(1).
    }
    return type == null ? "???" : applyModifier(type, modifier).toString();
  }

  /** Uses the largest unit in which the size is at least ten. */
  private static String formatSize(long byteCount) {
    int unitIndex = 0;
    BigDecimal size = BigDecimal.valueOf(byteCount);
    while (size.abs().doubleValue() >= 10 * 1024 && unitIndex < SIZE_UNITS.size() - 1) {
      unitIndex++;
      size =
          BigDecimal.valueOf(byteCount)
              .divide(BigDecimal.valueOf(1024).pow(unitIndex), 0, RoundingMode.HALF_UP);
    }
    return size + " " + SIZE_UNITS.get(unitIndex);
  }

  /** Inverts {@link TypeOids#getModifier}. */
  private static DataType applyModifier(DataType type, int modifier) {
    DataType elementType = type.elementType();
    if (elementType != null) {
      return DataType.createArray(applyModifier(elementType, modifier));
    } else if (modifier < 0) {
      return type;
    }
    int bits = modifier - Integer.BYTES;
    return switch (type.kind()) {
      case NUMERIC -> DataType.createNumeric(bits >>> Short.SIZE, TypeOids.decodeScale(bits));
      case VARCHAR, CHAR -> DataType.createString(type.kind(), bits);
      default -> new DataType(type.kind(), modifier, DataType.UNSPECIFIED, null);
    };
  }

  private static long getObjectId(Arguments call) {
    String kind = call.getText(0);
    String name = call.getText(1);
    String id = name.matches("\\d{1,18}") ? name : findId(call, kind, name);
    if (id == null) {
      boolean isClass = kind.equals("regclass");
      throw new DatabaseException(
          isClass ? SqlState.UNDEFINED_TABLE : SqlState.UNDEFINED_OBJECT,
          "%s \"%s\" does not exist".formatted(isClass ? "relation" : kind, name));
    }
    return Long.parseLong(id);
  }

  private static @Nullable String findClassName(Arguments call) {
    String id = findId(call, "regclass", call.getText(0));
    return id == null ? null : findName(call, "regclass", Long.parseLong(id));
  }

  private static @Nullable Boolean isClassVisible(Arguments call) {
    String name = findName(call, "regclass", call.getLong(0));
    return name == null ? null : !name.startsWith("information_schema.");
  }

  /** Resolves a possibly qualified name, whose unquoted parts are folded to lower case. */
  private static @Nullable String findId(Arguments call, String kind, String name) {
    StringBuilder key = new StringBuilder(kind + ".id.");
    NAME_PART
        .matcher(name.strip())
        .results()
        .forEach(
            part ->
                key.append(
                    part.group(1) == null
                        ? part.group().toLowerCase(Locale.ROOT)
                        : part.group(1).replace("\"\"", "\"")));
    return findText(call, key.toString());
  }

  private static @Nullable String findName(Arguments call, String kind, long oid) {
    return findText(call, kind + ".name." + oid);
  }

  private static @Nullable String findText(Arguments call, String key) {
    return call.getContext().settings().get("lepanto." + key);
  }
}

package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.TypeOids;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions with which PostgreSQL's clients interpret the tables of pg_catalog. */
final class CatalogFunctions {
  private static final int UTF8_ENCODING = 6;

  private static final List<String> SIZE_UNITS = List.of("bytes", "kB", "MB", "GB", "TB", "PB");

  /** The privileges of the owner and of PUBLIC on a new object, by the code of its kind. */
  private static final Map<String, List<String>> DEFAULT_PRIVILEGES =
      Map.of(
          "r",
          List.of("arwdDxt", ""),
          "s",
          List.of("rwU", ""),
          "n",
          List.of("UC", ""),
          "d",
          List.of("CTc", "Tc"),
          "f",
          List.of("X", "X"),
          "l",
          List.of("U", "U"),
          "T",
          List.of("U", "U"),
          "t",
          List.of("C", ""));

  private CatalogFunctions() {}

  static void define(Definitions functions) {
    defineNames(functions);
    defineDefinitions(functions);
    defineSizes(functions);
    functions.define(
        "acldefault(char, oid) text[] stable", CatalogFunctions::listDefaultPrivileges);
    functions.define("obj_description(oid) text stable", call -> findComment(call, 0));
    functions.define("obj_description(oid, text) text stable", call -> findComment(call, 0));
    functions.define(
        "col_description(oid, int4) text stable", call -> findComment(call, call.getInt(1)));
    functions.define("lepanto_pg_options_to_table_array(text[]) text[]", call -> call.getScalar(0));
    functions.define(
        "lepanto_pg_options_to_table_option_name(text) text",
        call -> call.getText(0).split("=", 2)[0]);
    functions.define(
        "lepanto_pg_options_to_table_option_value(text) text",
        call -> Stream.of(call.getText(0).split("=", 2)).skip(1).findFirst().orElse(null));
    functions.define("pg_encoding_to_char(int4) text", _ -> "UTF8");

    functions.define("getdatabaseencoding() name", _ -> "UTF8");
    functions.define(
        "pg_char_to_encoding(text) int4",
        call -> call.getText(0).matches("(?i)UTF-?8") ? UTF8_ENCODING : -1);
    functions.define("pg_tablespace_location(oid) text", _ -> "");

    // These describe features that Lepanto lacks.
    functions.define("pg_is_in_recovery() bool", _ -> false);
    functions.define("pg_relation_is_publishable(oid) bool", _ -> false);
    functions.define("lepanto_pg_partition_ancestors_array(regclass) regclass[]", _ -> List.of());
    functions.define("shobj_description(oid, text) text", _ -> null);
    functions.define("pg_get_ruledef pg_get_triggerdef(oid, bool) text", _ -> null);
    functions.define(
        "pg_get_ruledef pg_get_triggerdef pg_get_partkeydef pg_get_statisticsobjdef_columns(oid) text",
        _ -> null);
  }

  private static void defineNames(Definitions functions) {
    functions.defineNullable("format_type(oid, int4) text", CatalogFunctions::formatType);
    functions.define(
        "oidvectortypes(oid[]) text",
        call ->
            call.getArray(0).stream()
                .filter(Objects::nonNull)
                .map(oid -> ObjectNames.createReference(call, TypeKind.REGTYPE, (Long) oid).name())
                .collect(Collectors.joining(", ")));
    for (TypeKind kind :
        List.of(
            TypeKind.REGCLASS,
            TypeKind.REGNAMESPACE,
            TypeKind.REGPROC,
            TypeKind.REGROLE,
            TypeKind.REGTYPE)) {
      functions.define(
          "to_%1$s(text) %1$s stable".formatted(kind.getSqlName()),
          call -> {
            Long oid = ObjectNames.findOid(call, kind, call.getText(0));
            return oid == null ? null : ObjectNames.createReference(call, kind, oid).encode();
          });
    }
    functions.define("pg_table_is_visible(oid) bool stable", CatalogFunctions::isClassVisible);
    // Objects of these kinds exist only in pg_catalog.
    for (String kind :
        List.of(
            "type",
            "function",
            "collation",
            "conversion",
            "operator",
            "opclass",
            "opfamily",
            "statistics_obj",
            "ts_config",
            "ts_dict",
            "ts_parser",
            "ts_template")) {
      functions.define("pg_%s_is_visible(oid) bool".formatted(kind), _ -> true);
    }
    functions.define(
        "pg_my_temp_schema() oid stable",
        call ->
            Objects.requireNonNullElse(
                ObjectNames.findOid(call, TypeKind.REGNAMESPACE, "pg_temp"), 0L));
    // A session sees no temporary schema but its own.
    functions.define("pg_is_other_temp_schema(oid) bool", _ -> false);
    functions.define(
        "pg_get_serial_sequence(text, text) text stable", CatalogFunctions::findOwnedSequence);
    functions.define(
        "pg_get_userbyid(oid) name stable",
        call -> {
          String name = CatalogProperty.ROLE_NAME.findText(call, call.getLong(0));
          return name == null
              ? "unknown (OID=" + call.getLong(0) + ")"
              : ObjectNames.removeQuotes(name);
        });
    // There are no composite values, so the result is the text of PostgreSQL's record.
    functions.define(
        "pg_identify_object(oid, oid, int4) text stable",
        call -> CatalogProperty.IDENTITY.findText(call, call.getLong(1) + "." + call.getInt(2)));
  }

  private static void defineDefinitions(Definitions functions) {
    for (String pretty : List.of("", ", bool")) {
      // Defaults and constraints are stored as SQL text.
      functions.define("pg_get_expr(text, oid%s) text".formatted(pretty), call -> call.getText(0));
      defineReader(
          functions,
          "pg_get_constraintdef(oid%s)".formatted(pretty),
          CatalogProperty.CONSTRAINT_DEFINITION);
      defineReader(
          functions, "pg_get_viewdef(oid%s)".formatted(pretty), CatalogProperty.VIEW_DEFINITION);
      defineReader(
          functions, "pg_get_viewdef(text%s)".formatted(pretty), CatalogProperty.VIEW_DEFINITION);
    }
    defineReader(functions, "pg_get_function_result(oid)", CatalogProperty.FUNCTION_RESULT);
    defineReader(
        functions,
        "pg_get_function_arguments pg_get_function_identity_arguments(oid)",
        CatalogProperty.FUNCTION_ARGUMENTS);
    functions.define("pg_get_indexdef(oid) text stable", call -> findIndexDefinition(call, 0));
    functions.define(
        "pg_get_indexdef(oid, int4, bool) text stable",
        call ->
            findIndexDefinition(
                call, call.getInt(1) == 0 && call.getLong(2) != 0 ? -1 : call.getInt(1)));
  }

  private static void defineReader(
      Definitions functions, String signature, CatalogProperty property) {
    functions.define(
        signature + " text stable",
        call -> property.findText(call, ObjectNames.resolveArgument(call, 0, TypeKind.REGCLASS)));
  }

  private static void defineSizes(Definitions functions) {
    functions.define("pg_size_pretty(int8) text", call -> formatSize(call.getLong(0)));
    functions.define(
        "pg_table_size pg_relation_size(regclass) int8 stable",
        call -> findSize(call, ObjectNames.getOid(call, 0) + ".rows"));
    functions.define(
        "pg_indexes_size(regclass) int8 stable",
        call -> findSize(call, ObjectNames.getOid(call, 0) + ".indexes"));
    functions.define(
        "pg_total_relation_size(regclass) int8 stable",
        call -> findSize(call, ObjectNames.getOid(call, 0) + ".total"));
    for (String type : List.of("text", "oid")) {
      functions.define(
          "pg_database_size(%s) int8 stable".formatted(type),
          call -> {
            checkDatabase(call, 0);
            return findSize(call, "database");
          });
    }
  }

  /** Fails with 3D000 if an argument is the name of another database. */
  static void checkDatabase(Arguments call, int index) {
    if (Casts.isString(call.getType(index))
        && !call.getText(index).equals(SystemFunctions.DEFAULT_NAME)) {
      throw new DatabaseException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist".formatted(call.getText(index)));
    }
  }

  private static @Nullable String findOwnedSequence(Arguments call) {
    String name =
        CatalogProperty.OWNED_SEQUENCE.findText(
            call, ObjectNames.resolveArgument(call, 0, TypeKind.REGCLASS) + "." + call.getText(1));
    if (name == null) {
      throw new DatabaseException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of relation \"%s\" does not exist"
              .formatted(call.getText(1), call.getText(0)));
    }
    return name.isEmpty() ? null : name;
  }

  private static @Nullable Long findSize(Arguments call, String object) {
    String size = CatalogProperty.SIZE.findText(call, object);
    return size == null ? null : Long.valueOf(size);
  }

  private static @Nullable String findComment(Arguments call, int columnNumber) {
    return CatalogProperty.COMMENT.findText(call, call.getLong(0) + "." + columnNumber);
  }

  private static @Nullable String findIndexDefinition(Arguments call, int columnNumber) {
    return CatalogProperty.INDEX_DEFINITION.findText(call, call.getLong(0) + "." + columnNumber);
  }

  private static @Nullable List<String> listDefaultPrivileges(Arguments call) {
    List<String> letters = DEFAULT_PRIVILEGES.get(call.getText(0));
    if (letters == null) {
      return null;
    }
    String owner = ObjectNames.createReference(call, TypeKind.REGROLE, call.getLong(1)).name();
    String ownerItem = owner + "=" + letters.getFirst() + "/" + owner;
    return letters.getLast().isEmpty()
        ? List.of(ownerItem)
        : List.of("=" + letters.getLast() + "/" + owner, ownerItem);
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

  /** A relation is visible unless its name needs a schema. No schema's name needs quotes. */
  private static @Nullable Boolean isClassVisible(Arguments call) {
    String name = CatalogProperty.CLASS_NAME.findText(call, call.getLong(0));
    return name == null ? null : name.startsWith("\"") || !name.contains(".");
  }
}

package io.lepanto.catalog.system;

import static io.lepanto.catalog.system.VirtualTable.defineTable;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.TypeOids;
import io.lepanto.operator.aggregate.AggregateFunctions;
import io.lepanto.operator.function.FunctionRegistry;
import io.lepanto.operator.function.SessionFunctions;
import io.lepanto.operator.table.TableFunctions;
import io.lepanto.operator.window.WindowFunctions;
import io.lepanto.sql.analyzer.Analyzer;
import io.lepanto.sql.analyzer.typing.TypeRules;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.parser.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The functions, types and other objects that every database has, and their system tables. */
public final class BuiltInObjects {
  public static final List<FunctionSignature> SIGNATURES =
      Stream.of(
              FunctionRegistry.getSignatures(),
              AggregateFunctions.getSignatures(),
              WindowFunctions.getSignatures(),
              TableFunctions.getSignatures())
          .flatMap(List::stream)
          .toList();
  public static final Analyzer ANALYZER = new Analyzer(SIGNATURES);

  static final long HEAP_OID = 2;
  static final long BTREE_OID = 403;

  /** Drivers recognize an array type by this input function. */
  static final long ARRAY_INPUT_OID = 750;

  private static final long DEFAULT_COLLATION_OID = 100;
  private static final long INTERNAL_LANGUAGE_OID = 12;
  private static final long FIRST_FUNCTION_OID = 7000;

  /** A row of pg_proc. */
  record FunctionEntry(long oid, FunctionSignature signature) {
    String formatArguments() {
      List<String> types =
          new ArrayList<>(
              signature.argumentTypes().stream().map(FunctionEntry::formatType).toList());
      if (signature.isVariadic()) {
        types.add("VARIADIC " + types.removeLast());
      }
      return String.join(", ", types);
    }

    static String formatType(DataType type) {
      return type.toString().replace("unknown[]", "anyarray").replace("unknown", "anyelement");
    }
  }

  private BuiltInObjects() {}

  static List<VirtualTable.Builder<?>> defineTables() {
    return List.of(
        defineTypes(),
        defineFunctions(),
        // These are the names of PostgreSQL's defaults, which a dump must contain to be portable.
        defineTable("pg_am", _ -> Stream.of(HEAP_OID, BTREE_OID))
            .addRowOid(oid -> oid)
            .addName("amname", oid -> oid == HEAP_OID ? "heap" : "btree")
            .addCode("amtype", oid -> oid == HEAP_OID ? "t" : "i")
            .addOid("amhandler", _ -> 0),
        defineTable(
                "pg_collation",
                _ ->
                    Stream.of(
                        Map.entry("default", DEFAULT_COLLATION_OID),
                        Map.entry("C", 950L),
                        Map.entry("POSIX", 951L)))
            .addRowOid(Map.Entry::getValue)
            .addName("collname", Map.Entry::getKey)
            .addOid("collnamespace", _ -> Namespace.SYSTEM.oid())
            .addOid("collowner", _ -> DatabaseState.OWNER_OID)
            .addInteger("collencoding", _ -> -1)
            .addCode("collprovider", entry -> entry.getValue() == DEFAULT_COLLATION_OID ? "d" : "c")
            .addText(
                "collcollate collctype",
                entry -> entry.getValue() == DEFAULT_COLLATION_OID ? null : entry.getKey())
            .addText("colliculocale", _ -> null)
            .addBoolean("collisdeterministic", _ -> true),
        defineTable("pg_language", _ -> Stream.of("internal"))
            .addRowOid(_ -> INTERNAL_LANGUAGE_OID)
            .addName("lanname", name -> name)
            .addOid("lanowner", _ -> DatabaseState.OWNER_OID)
            .addBoolean("lanispl lanpltrusted", _ -> false)
            .addOid("lanplcallfoid laninline lanvalidator", _ -> 0)
            .addTextArray("lanacl", _ -> null),
        defineTable(
                "pg_get_keywords()", _ -> Identifiers.mapKeywordCategories().entrySet().stream())
            .addText("word", Map.Entry::getKey)
            .addCode("catcode", Map.Entry::getValue)
            .addBoolean("barelabel", keyword -> Identifiers.isBareLabel(keyword.getKey())));
  }

  static Stream<FunctionEntry> listFunctions() {
    return IntStream.range(0, SIGNATURES.size())
        .mapToObj(index -> new FunctionEntry(FIRST_FUNCTION_OID + index, SIGNATURES.get(index)))
        .filter(function -> !function.signature().isOperator());
  }

  static long getCollation(DataType type) {
    return switch (type.getScalarType().kind()) {
      case TEXT, VARCHAR, CHAR, NAME -> DEFAULT_COLLATION_OID;
      default -> 0;
    };
  }

  /** Returns p for a fixed length, x if a long value is stored apart, and otherwise m. */
  static String getStorage(DataType type) {
    return TypeOids.getLength(type) > 0 ? "p" : type.kind() == TypeKind.NUMERIC ? "m" : "x";
  }

  private static VirtualTable.Builder<?> defineTypes() {
    return defineTable("pg_type", _ -> listTypes())
        .addRowOid(TypeOids::getOid)
        .addName("typname", TypeOids::getCatalogName)
        .addOid("typnamespace", _ -> Namespace.SYSTEM.oid())
        .addOid("typowner", _ -> DatabaseState.OWNER_OID)
        .addSmallint("typlen", TypeOids::getLength)
        .addCode("typtype", _ -> "b")
        .addCode("typcategory", BuiltInObjects::getCategory)
        .addCode("typdelim", _ -> ",")
        .addCode("typstorage", BuiltInObjects::getStorage)
        .addOid("typrelid typbasetype", _ -> 0)
        .addOid(
            "typelem", type -> type.elementType() == null ? 0 : TypeOids.getOid(type.elementType()))
        .addOid(
            "typarray",
            type -> type.elementType() == null ? TypeOids.getOid(DataType.createArray(type)) : 0)
        .addOid(
            "typinput", type -> type.elementType() == null || type.isVector() ? 0 : ARRAY_INPUT_OID)
        .addOid("typcollation", BuiltInObjects::getCollation)
        .addInteger("typtypmod", _ -> -1)
        .addInteger("typndims", _ -> 0)
        .addBoolean("typisdefined", _ -> true)
        .addBoolean("typnotnull", _ -> false)
        .addText("typdefault", _ -> null)
        .addTextArray("typacl", _ -> null);
  }

  private static VirtualTable.Builder<?> defineFunctions() {
    return defineTable("pg_proc", _ -> listFunctions())
        .addRowOid(FunctionEntry::oid)
        .addName("proname", function -> function.signature().name())
        .addText("prosrc", function -> function.signature().name())
        .addOid("pronamespace", _ -> Namespace.SYSTEM.oid())
        .addOid("proowner", _ -> DatabaseState.OWNER_OID)
        .addOid("prolang", _ -> INTERNAL_LANGUAGE_OID)
        .addCode(
            "prokind",
            function ->
                switch (function.signature().kind()) {
                  case SCALAR, TABLE -> "f";
                  case AGGREGATE -> "a";
                  case WINDOW -> "w";
                })
        .addCode(
            "provolatile",
            function ->
                switch (function.signature().volatility()) {
                  case IMMUTABLE -> "i";
                  case STABLE -> "s";
                  case VOLATILE -> "v";
                })
        .addCode(
            "proparallel",
            function -> SessionFunctions.NAMES.contains(function.signature().name()) ? "r" : "s")
        .addBoolean("prosecdef proleakproof", _ -> false)
        .addBoolean(
            "proretset", function -> function.signature().kind() == FunctionSignature.Kind.TABLE)
        .addSmallint("pronargs", function -> function.signature().argumentTypes().size())
        .addOid("prorettype", function -> TypeOids.getOid(function.signature().resultType()))
        .addColumns(
            DataType.OID_VECTOR,
            "proargtypes",
            function ->
                function.signature().argumentTypes().stream().map(TypeOids::getOid).toList())
        .addTextArray("proacl", _ -> null);
  }

  private static Stream<DataType> listTypes() {
    return Stream.concat(
        Stream.of(TypeKind.values())
            .filter(kind -> kind != TypeKind.ARRAY && kind != TypeKind.UNKNOWN)
            .map(DataType::of)
            .flatMap(type -> Stream.of(type, DataType.createArray(type))),
        Stream.of(DataType.SMALLINT_VECTOR, DataType.OID_VECTOR));
  }

  private static String getCategory(DataType type) {
    return switch (TypeRules.getCategory(type)) {
      case NUMBER -> "N";
      case STRING -> "S";
      case DATETIME -> "D";
      case BOOLEAN -> "B";
      case TIMESPAN -> "T";
      default -> type.kind() == TypeKind.ARRAY ? "A" : "U";
    };
  }
}

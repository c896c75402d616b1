package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.type.DateTimes;
import io.lepanto.common.type.Hashing;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.parser.Identifiers;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions of any type, and functions that read the statement's context or a random source. */
final class SystemFunctions {
  /** The names of the functions that {@link #defineSettings} defines over the settings. */
  static final Set<String> SETTING_READERS =
      Set.of(
          "current_setting",
          "current_schema",
          "current_schemas",
          "current_user",
          "session_user",
          "current_role",
          "user",
          "version",
          "pg_export_snapshot",
          "pg_backend_pid");

  static final String DEFAULT_NAME = "lepanto";

  private SystemFunctions() {}

  static void define(Definitions functions) {
    functions.defineNullableKernel(
        "greatest(any...) any", call -> new ExtremeKernel(call.type(), 1));
    functions.defineNullableKernel("least(any...) any", call -> new ExtremeKernel(call.type(), -1));
    functions.defineNullable("num_nulls(any...) int4", SystemFunctions::countNulls);
    functions.defineNullable(
        "num_nonnulls(any...) int4", call -> call.getCount() - countNulls(call));
    functions.defineNullable(
        "pg_typeof(any) text stable",
        call -> call.getType(0).toString().replaceAll("\\(.*\\)", ""));
    for (String type : List.of("int8", "text", "uuid")) {
      functions.define("lepanto_fragment(" + type + ") int4 stable", SystemFunctions::getFragment);
    }
    functions.define("raise_error(text, text) bool stable", SystemFunctions::raiseError);
    functions.define("random() float8 volatile", _ -> ThreadLocalRandom.current().nextDouble());
    functions.define("gen_random_uuid() uuid volatile", _ -> RandomUuids.generateUuid());
    defineClocks(functions);
    defineSettings(functions);
  }

  private static void defineClocks(Definitions functions) {
    functions.define(
        "now current_timestamp transaction_timestamp() timestamptz stable",
        call -> call.getContext().transactionTimestamp());
    functions.define(
        "statement_timestamp() timestamptz stable", call -> call.getContext().statementTimestamp());
    functions.define(
        "clock_timestamp() timestamptz volatile",
        _ -> DateTimes.convertUnixMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())));
    functions.define("localtimestamp() timestamp stable", SystemFunctions::getLocalTimestamp);
    functions.define(
        "current_date() date stable",
        call -> DateTimes.convertTimestampToDate(getLocalTimestamp(call)));
  }

  private static void defineSettings(Definitions functions) {
    functions.define("current_setting(text) text stable", SystemFunctions::getSetting);
    functions.define("current_setting(text, bool) text stable", SystemFunctions::getSetting);

    functions.define("session_user() text stable", SystemFunctions::getSessionUser);
    functions.define(
        "current_user current_role user() text stable", SystemFunctions::getCurrentUser);
    functions.define("current_database current_catalog() text", _ -> DEFAULT_NAME);
    functions.define(
        "pg_export_snapshot() text volatile",
        call -> call.getContext().settings().get("lepanto.exported_snapshot"));
    functions.define(
        "pg_backend_pid() int4 stable",
        call ->
            Integer.parseInt(
                call.getContext().settings().getOrDefault("lepanto.backend_pid", "0")));
    functions.define(
        "current_schema() text stable",
        call -> listSchemas(call, false).stream().findFirst().orElse(null));
    functions.define(
        "current_schemas(bool) text[] stable", call -> listSchemas(call, call.getLong(0) != 0));
    functions.define(
        "version() text stable",
        call ->
            "PostgreSQL %s on Lepanto"
                .formatted(call.getContext().settings().getOrDefault("server_version", "15")));
  }

  private static long countNulls(Arguments call) {
    return IntStream.range(0, call.getCount()).filter(call::isNull).count();
  }

  private static int getFragment(Arguments call) {
    long hash = Hashing.absorbValue(Hashing.SEED, call.getScalar(0));
    return Partitioning.getFragment(hash, call.getContext().fragmentCount());
  }

  private static Object raiseError(Arguments call) {
    String code = call.getText(0);
    SqlState sqlState =
        Stream.of(SqlState.values())
            .filter(
                state ->
                    state.getCode().equals(code) && (code.startsWith("2") || code.startsWith("0A")))
            .findFirst()
            .orElse(SqlState.INVALID_PARAMETER_VALUE);
    throw new DatabaseException(sqlState, call.getText(1));
  }

  static long getLocalTimestamp(Arguments call) {
    return DateTimes.convertToLocal(call.getContext().transactionTimestamp(), call.getTimeZone());
  }

  private static @Nullable String getSetting(Arguments call) {
    String name = call.getText(0);
    String value = call.getContext().settings().get(name.toLowerCase(Locale.ROOT));
    if (value == null && (call.getCount() == 1 || call.getLong(1) == 0)) {
      throw new DatabaseException(
          SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }
    return value;
  }

  private static String getSessionUser(Arguments call) {
    return call.getContext().settings().getOrDefault("session_authorization", DEFAULT_NAME);
  }

  static String getCurrentUser(Arguments call) {
    String role = call.getContext().settings().getOrDefault("role", "none");
    return role.equals("none") ? getSessionUser(call) : role;
  }

  /** Returns the existing schemas of the search path. */
  private static List<String> listSchemas(Arguments call, boolean includesImplicit) {
    List<String> schemas =
        new ArrayList<>(
            Identifiers.parseNameList(
                call.getContext().settings().getOrDefault("search_path", Catalog.USER_SCHEMA)));
    schemas.retainAll(List.of(Catalog.SYSTEM_SCHEMA, Catalog.USER_SCHEMA));
    if (includesImplicit && !schemas.contains(Catalog.SYSTEM_SCHEMA)) {
      schemas.addFirst(Catalog.SYSTEM_SCHEMA);
    }
    return schemas;
  }
}

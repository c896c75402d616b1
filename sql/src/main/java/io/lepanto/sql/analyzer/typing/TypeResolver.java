package io.lepanto.sql.analyzer.typing;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.ast.TypeName;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Resolves type names and validates their modifiers. */
public final class TypeResolver {
  private static final int MAX_NUMERIC_PRECISION = 1_000;
  private static final int MAX_STRING_LENGTH = 10_485_760;
  private static final int MAX_SECOND_DIGITS = 6;

  /** Types that PostgreSQL has, so that their names fail with 0A000 instead of 42704. */
  private static final Pattern UNSUPPORTED_TYPES =
      Pattern.compile(
          "timetz|jsonpath|xml|money|bit|varbit|inet|cidr|macaddr8?|point|line|lseg|box"
              + "|path|polygon|circle|tsvector|tsquery|(small|big)?serial[248]?|record|[cxt]id"
              + "|xid8|_[a-z\\d]+|(pg|txid)_snapshot|aclitem|void|unknown"
              + "|pg_lsn|reg[a-z]+|(int4|int8|num|ts|tstz|date)(multi)?range");

  private TypeResolver() {}

  public static DataType resolveType(TypeName name) {
    DataType type = applyModifiers(resolveBaseType(name), name);
    return name.isArray() ? DataType.createArray(type) : type;
  }

  private static DataType resolveBaseType(TypeName name) {
    DataType type = findBaseType(name.name());
    if (type != null) {
      return type;
    }
    if (UNSUPPORTED_TYPES.matcher(name.name()).matches()) {
      throw AnalysisErrors.createUnsupported("type " + name.name(), name.position());
    }
    throw createError(
        SqlState.UNDEFINED_OBJECT, "type \"" + name.name() + "\" does not exist", name.position());
  }

  /** Returns the type that has this name in {@code pg_type}, or null. */
  public static @Nullable DataType findBaseType(String name) {
    return switch (name) {
      case "bool" -> DataType.BOOLEAN;
      case "int2" -> DataType.SMALLINT;
      case "int4" -> DataType.INTEGER;
      case "int8" -> DataType.BIGINT;
      case "numeric" -> DataType.NUMERIC;
      case "float4" -> DataType.REAL;
      case "float8" -> DataType.DOUBLE;
      case "text" -> DataType.TEXT;
      case "varchar" -> DataType.of(TypeKind.VARCHAR);
      case "bpchar" -> DataType.of(TypeKind.CHAR);
      case "bytea" -> DataType.BYTEA;
      case "uuid" -> DataType.UUID;
      case "date" -> DataType.DATE;
      case "timestamp" -> DataType.TIMESTAMP;
      case "timestamptz" -> DataType.TIMESTAMPTZ;
      case "time" -> DataType.TIME;
      case "json" -> DataType.JSON;
      case "jsonb" -> DataType.JSONB;
      case "interval" -> DataType.INTERVAL;
      case "int2vector" -> DataType.SMALLINT_VECTOR;
      case "oidvector" -> DataType.OID_VECTOR;
      case "char" -> DataType.of(TypeKind.CODE);
      case "name",
          "oid",
          "regclass",
          "regnamespace",
          "regproc",
          "regprocedure",
          "regrole",
          "regtype" ->
          DataType.of(TypeKind.valueOf(name.toUpperCase(Locale.ROOT)));
      default -> null;
    };
  }

  private static DataType applyModifiers(DataType type, TypeName name) {
    if (name.modifiers().isEmpty()) {
      return type;
    }
    return switch (type.kind()) {
      case NUMERIC -> createNumeric(name);
      case VARCHAR, CHAR -> createString(type.kind(), name);
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> {
        int digits = name.modifiers().getFirst();
        if (digits < 0 || name.modifiers().size() > 1) {
          throw createModifierError("invalid type modifier", name);
        }
        if (digits < MAX_SECOND_DIGITS && type.kind() == TypeKind.INTERVAL) {
          throw AnalysisErrors.createUnsupported("an interval precision below 6", name.position());
        }
        yield digits < MAX_SECOND_DIGITS
            ? new DataType(type.kind(), digits, DataType.UNSPECIFIED, null)
            : type;
      }
      default ->
          throw createError(
              SqlState.SYNTAX_ERROR,
              "type modifier is not allowed for type \"" + name.name() + "\"",
              name.position());
    };
  }

  private static DataType createNumeric(TypeName name) {
    List<Integer> modifiers = name.modifiers();
    int precision = modifiers.getFirst();
    int scale = modifiers.size() > 1 ? modifiers.get(1) : 0;
    if (modifiers.size() > 2) {
      throw createModifierError("invalid NUMERIC type modifier", name);
    }
    if (precision < 1 || precision > MAX_NUMERIC_PRECISION) {
      throw createModifierError(
          "NUMERIC precision %d must be between 1 and %d"
              .formatted(precision, MAX_NUMERIC_PRECISION),
          name);
    }
    if (Math.abs(scale) > MAX_NUMERIC_PRECISION) {
      throw createModifierError(
          "NUMERIC scale %d must be between %d and %d"
              .formatted(scale, -MAX_NUMERIC_PRECISION, MAX_NUMERIC_PRECISION),
          name);
    }
    return DataType.createNumeric(precision, scale);
  }

  private static DataType createString(TypeKind kind, TypeName name) {
    int length = name.modifiers().getFirst();
    String subject = "length for type " + (kind == TypeKind.CHAR ? "char" : "varchar");
    if (name.modifiers().size() > 1) {
      throw createModifierError("invalid type modifier", name);
    }
    if (length < 1) {
      throw createModifierError(subject + " must be at least 1", name);
    }
    if (length > MAX_STRING_LENGTH) {
      throw createModifierError(subject + " cannot exceed " + MAX_STRING_LENGTH, name);
    }
    return DataType.createString(kind, length);
  }

  private static DatabaseException createModifierError(String message, TypeName name) {
    return createError(SqlState.INVALID_PARAMETER_VALUE, message, name.position());
  }
}

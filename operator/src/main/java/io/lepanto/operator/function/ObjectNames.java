package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.ObjectReference;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.TypeOids;
import io.lepanto.sql.analyzer.typing.TypeResolver;
import io.lepanto.sql.ast.TypeName;
import io.lepanto.sql.parser.Identifiers;
import io.lepanto.sql.parser.Parser;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between the names and the OIDs of objects, for the types such as regclass. */
final class ObjectNames {
  private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");

  private ObjectNames() {}

  /** Casts the only argument to {@code kind}. An unknown OID is its own name. */
  static ObjectReference convertToReference(Arguments call, TypeKind kind) {
    return createReference(call, kind, resolveArgument(call, 0, kind));
  }

  static ObjectReference createReference(Arguments call, TypeKind kind, long oid) {
    CatalogProperty names = CatalogProperty.findForNames(kind);
    Object name = names == null ? TypeOids.findType((int) oid) : names.findText(call, oid);
    return new ObjectReference(oid, oid == 0 ? "-" : Objects.toString(name, Long.toString(oid)));
  }

  /** Returns an argument that is an integer, an oid or an {@link ObjectReference}. */
  static long getOid(Arguments call, int index) {
    if (call.getType(index).kind() == TypeKind.BIGINT && call.getLong(index) < 0) {
      throw new DatabaseException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range");
    }
    return call.getType(index).kind().isObjectReference()
        ? ObjectReference.decode(call.getByteString(index)).oid()
        : TypeOids.convertToOid(call.getLong(index));
  }

  /** Like {@link #getOid}, but also accepts the name of an existing object of {@code kind}. */
  static long resolveArgument(Arguments call, int index, TypeKind kind) {
    return Casts.isString(call.getType(index))
        ? resolveName(call, kind, call.getText(index))
        : getOid(call, index);
  }

  static long resolveName(Arguments call, TypeKind kind, String name) {
    if (NUMBER.matcher(name).matches()) {
      return TypeOids.convertToOid(Long.parseLong(name));
    }
    Long oid = findOid(call, kind, name);
    if (oid != null) {
      return oid;
    }
    String problem = " \"%s\" does not exist".formatted(removeQuotes(name));
    throw switch (kind) {
      case REGCLASS -> new DatabaseException(SqlState.UNDEFINED_TABLE, "relation" + problem);
      case REGNAMESPACE -> new DatabaseException(SqlState.INVALID_SCHEMA_NAME, "schema" + problem);
      case REGROLE -> new DatabaseException(SqlState.UNDEFINED_OBJECT, "role" + problem);
      case REGTYPE -> new DatabaseException(SqlState.UNDEFINED_OBJECT, "type" + problem);
      default -> new DatabaseException(SqlState.UNDEFINED_FUNCTION, "function" + problem);
    };
  }

  static @Nullable Long findOid(Arguments call, TypeKind kind, String name) {
    CatalogProperty names = CatalogProperty.findForNames(kind);
    if (names == null) {
      return findTypeOid(name);
    }
    if (kind == TypeKind.REGPROCEDURE) {
      throw DatabaseException.createUnsupported("a cast from a name to regprocedure");
    }
    String oid = names.findText(call, Identifiers.quoteIdentifier(removeQuotes(name)));
    return oid == null ? null : Long.valueOf(oid);
  }

  /**
   * Folds the unquoted parts of a possibly qualified name to lower case, and unquotes the others.
   */
  static String removeQuotes(String name) {
    return Identifiers.parseRelationName(name, 0).toString();
  }

  private static @Nullable Long findTypeOid(String text) {
    TypeName name = Parser.parseTypeName(text);
    boolean hasArrayPrefix = name.name().startsWith("_");
    DataType type = TypeResolver.findBaseType(name.name().substring(hasArrayPrefix ? 1 : 0));
    return type == null
        ? null
        : Long.valueOf(
            TypeOids.getOid(name.isArray() || hasArrayPrefix ? DataType.createArray(type) : type));
  }
}

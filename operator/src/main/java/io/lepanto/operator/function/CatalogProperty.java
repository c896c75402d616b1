package io.lepanto.operator.function;

import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Expression;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A property of catalog objects that functions read. Expressions run on any node and cannot read a
 * catalog, so the session adds the properties that a statement needs to its settings, as texts.
 * Unless noted, an object is identified by its OID.
 */
public enum CatalogProperty {
  /**
   * For these four, the object may also be a name, quoted as one identifier. Its text is the OID.
   */
  CLASS_NAME("to_regclass|pg_table_is_visible|pg_get_(serial_sequence|viewdef)|has_\\w+_privilege"),
  NAMESPACE_NAME("to_regnamespace|has_schema_privilege|pg_my_temp_schema"),
  FUNCTION_NAME("to_regproc"),
  ROLE_NAME("to_regrole|acldefault|pg_get_userbyid|pg_has_role|has_\\w+_privilege"),
  /** The OIDs of the roles whose privileges a role has, or an asterisk for a superuser. */
  ROLE_GROUPS("pg_has_role|has_\\w+_privilege"),
  /** Items {@code ROLE_OID=PRIVILEGE}, for a relation or a schema. */
  GRANTS("has_\\w+_privilege"),
  /** By {@code OID.COLUMN_NUMBER}, with 0 for the whole object. */
  COMMENT("(obj|col)_description"),
  /** Likewise. */
  IDENTITY("pg_identify_object"),
  /** By {@code OID.COLUMN_NUMBER}, with 0 for the statement and -1 for its pretty form. */
  INDEX_DEFINITION("pg_get_indexdef"),
  /** By {@code OID.COLUMN_NAME}, and empty if the column owns no sequence. */
  OWNED_SEQUENCE("pg_get_serial_sequence"),
  CONSTRAINT_DEFINITION("pg_get_constraintdef"),
  VIEW_DEFINITION("pg_get_viewdef"),
  FUNCTION_ARGUMENTS("pg_get_function_(identity_)?arguments"),
  FUNCTION_RESULT("pg_get_function_result"),
  /** Bytes, by {@code OID.rows}, {@code OID.indexes}, {@code OID.total} or {@code database}. */
  SIZE("pg_(table|indexes|(total_)?relation|database)_size");

  /** Matches the names of the functions that read the property. */
  private final Pattern readers;

  CatalogProperty(String readers) {
    this.readers = Pattern.compile(readers);
  }

  /** Returns whether the root of {@code expression} reads this property. */
  public boolean isReadBy(Expression expression) {
    return switch (expression) {
      case Expression.Call(FunctionSignature function, _, _) ->
          function.volatility() == FunctionSignature.Volatility.STABLE
              && readers.matcher(function.name()).matches();
      case Expression.Cast cast -> this == findForNames(cast.type().getScalarType().kind());
      default -> false;
    };
  }

  /** Returns the name of the setting that holds the text for {@code object}. */
  public String formatKey(Object object) {
    return name() + " " + object;
  }

  /** Returns the property that names the objects of a type such as regclass, or null. */
  static @Nullable CatalogProperty findForNames(TypeKind kind) {
    return switch (kind) {
      case REGCLASS -> CLASS_NAME;
      case REGNAMESPACE -> NAMESPACE_NAME;
      case REGPROC, REGPROCEDURE -> FUNCTION_NAME;
      case REGROLE -> ROLE_NAME;
      default -> null;
    };
  }

  @Nullable String findText(Arguments call, Object object) {
    return call.getContext().settings().get(formatKey(object));
  }
}

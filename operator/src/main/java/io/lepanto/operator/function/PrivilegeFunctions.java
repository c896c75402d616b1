package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.parser.Identifiers;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The functions that tell what a role may do. Without a role argument they mean the current one.
 */
final class PrivilegeFunctions {
  private PrivilegeFunctions() {}

  static void define(Definitions functions) {
    for (String role : List.of("", "text, ", "oid, ")) {
      for (String object : List.of("text", "oid")) {
        String signature = "(%s%s, text) bool stable".formatted(role, object);
        functions.define(
            "has_table_privilege" + signature,
            call ->
                hasGrant(
                    call,
                    TypeKind.REGCLASS,
                    "SELECT INSERT UPDATE DELETE TRUNCATE REFERENCES TRIGGER"));
        functions.define(
            "has_sequence_privilege" + signature,
            call -> hasGrant(call, TypeKind.REGCLASS, "SELECT UPDATE USAGE"));
        functions.define(
            "has_schema_privilege" + signature,
            call -> hasGrant(call, TypeKind.REGNAMESPACE, "CREATE USAGE"));
        functions.define(
            "has_database_privilege" + signature, PrivilegeFunctions::hasDatabasePrivilege);
        functions.define("pg_has_role" + signature, PrivilegeFunctions::hasRole);
      }
    }
  }

  /** Every role may connect and create temporary tables, and none can create a schema. */
  private static boolean hasDatabasePrivilege(Arguments call) {
    getRoleOid(call);
    CatalogFunctions.checkDatabase(call, call.getCount() - 2);
    return !parsePrivileges(call, "CREATE CONNECT TEMP TEMPORARY").equals(Set.of("CREATE"));
  }

  private static boolean hasRole(Arguments call) {
    parsePrivileges(call, "MEMBER USAGE");
    return createMembershipTest(call)
        .test(Long.toString(resolveExactName(call, call.getCount() - 2, TypeKind.REGROLE)));
  }

  private static @Nullable Boolean hasGrant(Arguments call, TypeKind kind, String validPrivileges) {
    int index = call.getCount() - 2;
    long oid =
        kind == TypeKind.REGCLASS
            ? ObjectNames.resolveArgument(call, index, kind)
            : resolveExactName(call, index, kind);
    Set<String> privileges = parsePrivileges(call, validPrivileges);
    Predicate<String> isMember = createMembershipTest(call);
    String grants = CatalogProperty.GRANTS.findText(call, oid);
    return grants == null
        ? null
        : Stream.of(grants.split(" "))
            .map(item -> item.split("="))
            .anyMatch(item -> isMember.test(item[0]) && privileges.contains(item[1]));
  }

  /**
   * Returns whether the role has the privileges of the role with a given OID, where 0 is PUBLIC.
   */
  private static Predicate<String> createMembershipTest(Arguments call) {
    String groups = CatalogProperty.ROLE_GROUPS.findText(call, getRoleOid(call));
    List<String> oids = groups == null ? List.of() : List.of(groups.split(" "));
    return oid -> oid.equals("0") || oids.contains(oid) || oids.contains("*");
  }

  private static long getRoleOid(Arguments call) {
    return call.getCount() == 2
        ? Objects.requireNonNullElse(
            ObjectNames.findOid(
                call,
                TypeKind.REGROLE,
                Identifiers.quoteIdentifier(SystemFunctions.getCurrentUser(call))),
            0L)
        : resolveExactName(call, 0, TypeKind.REGROLE);
  }

  /** Unlike the name of a relation, that of a role or a schema is not parsed as SQL here. */
  private static long resolveExactName(Arguments call, int index, TypeKind kind) {
    if (call.getType(index).kind() == TypeKind.OID) {
      return call.getLong(index);
    }
    String name = call.getText(index);
    return kind == TypeKind.REGROLE && name.equals("public")
        ? 0
        : ObjectNames.resolveName(call, kind, Identifiers.quoteIdentifier(name));
  }

  private static Set<String> parsePrivileges(Arguments call, String validPrivileges) {
    Set<String> privileges = new HashSet<>();
    for (String item : call.getText(call.getCount() - 1).split(",", -1)) {
      String privilege = item.strip().toUpperCase(Locale.ROOT);
      if (privilege.endsWith(" OPTION")) {
        throw DatabaseException.createUnsupported("a grant or admin option");
      } else if (!List.of(validPrivileges.split(" ")).contains(privilege)) {
        throw new DatabaseException(
            SqlState.INVALID_PARAMETER_VALUE,
            "unrecognized privilege type: \"%s\"".formatted(item));
      }
      privileges.add(privilege);
    }
    return privileges;
  }
}

package io.lepanto.sql.security;

import static io.lepanto.sql.parser.Identifiers.quoteIdentifier;

import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.security.AccessList.Grant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats an {@link AccessPolicy} as SQL, and as the access lists of PostgreSQL's catalog. */
public record AccessPrinter(AccessPolicy policy) {
  /**
   * Returns the statements that recreate all roles, and the privileges and comments on {@code
   * relations}.
   */
  public List<String> formatStatements(Collection<Relation> relations) {
    List<String> statements = new ArrayList<>();
    List<RoleDescriptor> roles =
        policy.listRoles().stream().filter(role -> !role.isBuiltIn()).toList();
    for (RoleDescriptor role : roles) {
      statements.add("CREATE ROLE IF NOT EXISTS " + formatRole(role.id()));
      statements.add(
          "ALTER ROLE %s %s %s PASSWORD %s"
              .formatted(
                  formatRole(role.id()),
                  role.isSuperuser() ? "SUPERUSER" : "NOSUPERUSER",
                  role.canLogin() ? "LOGIN" : "NOLOGIN",
                  role.verifier() == null ? "NULL" : "'" + role.verifier() + "'"));
      addSettings(role, statements);
    }
    for (RoleDescriptor role : roles) {
      for (RoleDescriptor group : policy.listGroups(role)) {
        statements.add("GRANT %s TO %s".formatted(formatRole(group.id()), formatRole(role.id())));
      }
    }
    for (Grant grant : listGrants(AccessList.SCHEMA)) {
      statements.add("GRANT CREATE ON SCHEMA public TO " + formatRole(grant.granteeId()));
    }
    relations.forEach(relation -> addPrivileges(relation, statements));
    relations.forEach(relation -> addComments(relation, statements));
    return statements;
  }

  /**
   * Returns items such as {@code alice=ar/lepanto} for a column or for {@link Grant#ALL_COLUMNS},
   * or null if nothing was granted on it.
   */
  public @Nullable List<String> formatItems(Relation relation, int columnIndex) {
    String owner = formatRole(policy.getAccessList(relation.name()).ownerId());
    List<String> items =
        formatGrants(
            listGrants(relation.name()).stream()
                .filter(grant -> grant.columnIndex() == columnIndex),
            owner);
    if (items.isEmpty()) {
      return null;
    }
    if (columnIndex == Grant.ALL_COLUMNS) {
      items.addFirst(formatItem(owner, Privilege.listApplicable(relation), owner));
    }
    return items;
  }

  /** Returns the items of the user schema, which every role may use. */
  public List<String> formatSchemaItems() {
    String owner = RoleDescriptor.DATABASE_OWNER.name();
    Grant usage = new Grant(RoleDescriptor.PUBLIC_ID, Privilege.USAGE, Grant.ALL_COLUMNS);
    List<String> items =
        formatGrants(
            Stream.concat(Stream.of(usage), listGrants(AccessList.SCHEMA).stream()), owner);
    items.addFirst(formatItem(owner, List.of(Privilege.USAGE, Privilege.CREATE), owner));
    return items;
  }

  public String getRoleName(long roleId) {
    RoleDescriptor role = policy.findRole(roleId);
    return role == null ? "unknown (OID=%d)".formatted(roleId) : role.name();
  }

  private void addSettings(RoleDescriptor role, List<String> statements) {
    RoleSettings settings = policy.getRoleSettings(role);
    String prefix = "ALTER ROLE " + formatRole(role.id());
    if (settings.connectionLimit() != RoleSettings.NO_LIMIT) {
      statements.add(prefix + " CONNECTION LIMIT " + settings.connectionLimit());
    }
    for (Map.Entry<String, String> entry : new TreeMap<>(settings.values()).entrySet()) {
      statements.add(
          "%s SET %s = '%s'"
              .formatted(prefix, entry.getKey(), entry.getValue().replace("'", "''")));
    }
  }

  private void addPrivileges(Relation relation, List<String> statements) {
    String name = quoteIdentifier(relation.name());
    RoleDescriptor owner = policy.findRole(policy.getAccessList(relation.name()).ownerId());
    if (owner != null && !owner.equals(RoleDescriptor.ADMINISTRATOR)) {
      statements.add("ALTER TABLE public.%s OWNER TO %s".formatted(name, formatRole(owner.id())));
    }
    for (Grant grant : listGrants(relation.name())) {
      ColumnDescriptor column =
          grant.columnIndex() == Grant.ALL_COLUMNS
              ? null
              : relation.columns().get(grant.columnIndex());
      if (column == null || !column.isHidden()) {
        String columnList = column == null ? "" : " (" + quoteIdentifier(column.name()) + ")";
        statements.add(
            "GRANT %s%s ON public.%s TO %s"
                .formatted(grant.privilege(), columnList, name, formatRole(grant.granteeId())));
      }
    }
  }

  private void addComments(Relation relation, List<String> statements) {
    Map<String, String> texts = policy.getComments(relation.name());
    for (Map.Entry<String, String> part : RelationComments.describeParts(relation).entrySet()) {
      String text = texts.get(part.getKey());
      if (text != null) {
        statements.add("COMMENT ON %s IS '%s'".formatted(part.getValue(), text.replace("'", "''")));
      }
    }
  }

  /** Omits grants to a role that was dropped concurrently. */
  private List<Grant> listGrants(String relationName) {
    return policy.getAccessList(relationName).grants().stream()
        .filter(
            grant ->
                grant.granteeId() == RoleDescriptor.PUBLIC_ID
                    || policy.findRole(grant.granteeId()) != null)
        .toList();
  }

  private List<String> formatGrants(Stream<Grant> grants, String owner) {
    Map<Long, Set<Privilege>> privilegesByGrantee = new LinkedHashMap<>();
    grants.forEach(
        grant ->
            privilegesByGrantee
                .computeIfAbsent(grant.granteeId(), _ -> EnumSet.noneOf(Privilege.class))
                .add(grant.privilege()));
    List<String> items = new ArrayList<>();
    privilegesByGrantee.forEach(
        (id, privileges) ->
            items.add(
                formatItem(
                    id == RoleDescriptor.PUBLIC_ID ? "" : formatRole(id), privileges, owner)));
    return items;
  }

  private static String formatItem(String grantee, Collection<Privilege> privileges, String owner) {
    return privileges.stream()
        .map(privilege -> "" + privilege.getLetter())
        .collect(Collectors.joining("", grantee + "=", "/" + owner));
  }

  private String formatRole(long roleId) {
    return roleId == RoleDescriptor.PUBLIC_ID ? "PUBLIC" : quoteIdentifier(getRoleName(roleId));
  }
}

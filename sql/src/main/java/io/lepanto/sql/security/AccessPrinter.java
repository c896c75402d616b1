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
import org.jspecify.annotations.Nullable;

/** Formats an {@link AccessPolicy} as SQL, and as the access lists of PostgreSQL's catalog. */
public record AccessPrinter(AccessPolicy policy) {
  /** Returns the statements that recreate all roles, and the privileges on {@code relations}. */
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
    return statements;
  }

  /**
   * Returns items such as {@code alice=ar/lepanto} for a column or for {@link Grant#ALL_COLUMNS},
   * or null if nothing was granted on it.
   */
  public @Nullable List<String> formatItems(String relationName, int columnIndex) {
    Map<Long, Set<Privilege>> privilegesByGrantee = new LinkedHashMap<>();
    for (Grant grant : listGrants(relationName)) {
      if (grant.columnIndex() == columnIndex) {
        privilegesByGrantee
            .computeIfAbsent(grant.granteeId(), _ -> EnumSet.noneOf(Privilege.class))
            .add(grant.privilege());
      }
    }
    if (privilegesByGrantee.isEmpty()) {
      return null;
    }
    long ownerId = policy.getAccessList(relationName).ownerId();
    List<String> items = new ArrayList<>();
    if (columnIndex == Grant.ALL_COLUMNS) {
      boolean isSchema = relationName.equals(AccessList.SCHEMA);
      items.add(
          formatItem(
              ownerId, isSchema ? List.of(Privilege.CREATE) : Privilege.listForTables(), ownerId));
    }
    privilegesByGrantee.forEach(
        (granteeId, privileges) -> items.add(formatItem(granteeId, privileges, ownerId)));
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

  /** Omits grants to a role that was dropped concurrently. */
  private List<Grant> listGrants(String relationName) {
    return policy.getAccessList(relationName).grants().stream()
        .filter(
            grant ->
                grant.granteeId() == RoleDescriptor.PUBLIC_ID
                    || policy.findRole(grant.granteeId()) != null)
        .toList();
  }

  private String formatItem(long granteeId, Collection<Privilege> privileges, long ownerId) {
    return "%s=%s/%s"
        .formatted(
            granteeId == RoleDescriptor.PUBLIC_ID ? "" : formatRole(granteeId),
            privileges.stream()
                .map(privilege -> "" + privilege.getLetter())
                .collect(Collectors.joining()),
            formatRole(ownerId));
  }

  private String formatRole(long roleId) {
    return roleId == RoleDescriptor.PUBLIC_ID ? "PUBLIC" : quoteIdentifier(getRoleName(roleId));
  }
}

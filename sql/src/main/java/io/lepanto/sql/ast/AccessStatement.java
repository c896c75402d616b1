package io.lepanto.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes roles, owners or privileges. */
public sealed interface AccessStatement extends Statement {
  /** {@code CREATE ROLE} or {@code CREATE USER}. {@code groups} are those of {@code IN ROLE}. */
  record CreateRole(String name, boolean ifNotExists, RoleOptions options, List<RoleName> groups)
      implements AccessStatement {}

  record AlterRole(RoleName role, RoleOptions options) implements AccessStatement {}

  /**
   * {@code ALTER ROLE} with {@code SET} or {@code RESET}.
   *
   * @param name null for {@code RESET ALL}
   * @param value null to remove the role's value
   */
  record ChangeRoleSetting(RoleName role, @Nullable String name, @Nullable String value)
      implements AccessStatement {}

  record DropRoles(List<String> names, boolean ifExists) implements AccessStatement {}

  /** {@code GRANT role TO role}, or its {@code REVOKE}. */
  record ChangeMembership(boolean isGrant, List<String> groups, List<RoleName> members)
      implements AccessStatement {}

  /**
   * {@code GRANT} or {@code REVOKE} on tables and views.
   *
   * @param relations empty for {@code ALL TABLES IN SCHEMA public}
   */
  record ChangeTablePrivileges(
      boolean isGrant,
      List<PrivilegeItem> privileges,
      List<RelationName> relations,
      boolean isOnSequences,
      List<RoleName> grantees)
      implements AccessStatement {}

  /**
   * {@code GRANT} or {@code REVOKE} on the schema or the database.
   *
   * @param includesCreate false if it grants only what every role has, such as {@code CONNECT}
   */
  record ChangeSchemaPrivileges(boolean isGrant, boolean includesCreate, List<RoleName> grantees)
      implements AccessStatement {}

  /** {@code ALTER TABLE}, {@code VIEW} or {@code SEQUENCE} with {@code OWNER TO}. */
  record ChangeOwner(String kindName, RelationName relation, RoleName owner)
      implements AccessStatement {}

  /** A privilege in lower case, or {@code all}, with its column list. */
  record PrivilegeItem(String name, List<Identifier> columns) {}

  /** A role, {@code public}, or null for {@code CURRENT_USER}. */
  record RoleName(@Nullable String name) {}

  /**
   * The attributes that a statement gives. Null leaves one as it is.
   *
   * @param password empty to remove the password
   */
  record RoleOptions(
      @Nullable Boolean isSuperuser,
      @Nullable Boolean canLogin,
      @Nullable String password,
      @Nullable Integer connectionLimit) {
    public static final RoleOptions UNCHANGED = new RoleOptions(null, null, null, null);

    @Override
    public String toString() {
      return "RoleOptions[isSuperuser=%s, canLogin=%s]".formatted(isSuperuser, canLogin);
    }
  }
}

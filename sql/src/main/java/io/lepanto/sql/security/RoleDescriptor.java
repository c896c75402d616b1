package io.lepanto.sql.security;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A role as the catalog knows it. Others refer to it by its id, which is never reused, so a
 * reference to a dropped role confers nothing.
 *
 * @param verifier the SCRAM verifier in PostgreSQL's text format, or null without a password
 * @param groupIds the roles of which it is a direct member
 */
public record RoleDescriptor(
    long id,
    String name,
    long version,
    boolean isSuperuser,
    boolean canLogin,
    @Nullable String verifier,
    List<Long> groupIds)
    implements SecurityEntry {
  /** The grantee that includes every role. */
  public static final long PUBLIC_ID = 0;

  /** The superuser whose password is in each node's {@code password_file}. */
  public static final RoleDescriptor ADMINISTRATOR = createBuiltIn(10, "lepanto", true);

  /** Only the system tables show these two. */
  public static final RoleDescriptor DATABASE_OWNER =
      createBuiltIn(6171, "pg_database_owner", false);

  public static final RoleDescriptor READ_ALL_STATISTICS =
      createBuiltIn(3375, "pg_read_all_stats", false);

  static final RoleDescriptor MONITOR = createBuiltIn(3373, "pg_monitor", false);
  static final RoleDescriptor READ_ALL_DATA = createBuiltIn(6181, "pg_read_all_data", false);
  static final RoleDescriptor WRITE_ALL_DATA = createBuiltIn(6182, "pg_write_all_data", false);

  /** A statement is audited if it uses a privilege that has been granted to this role. */
  public static final RoleDescriptor AUDIT_TABLES = createBuiltIn(9001, "pg_audit_tables", false);

  /** The statements of this role's members are audited. */
  public static final RoleDescriptor AUDIT_ROLES = createBuiltIn(9002, "pg_audit_roles", false);

  static final List<RoleDescriptor> BUILT_IN =
      List.of(ADMINISTRATOR, MONITOR, READ_ALL_DATA, WRITE_ALL_DATA, AUDIT_TABLES, AUDIT_ROLES);

  public static String formatKey(String name) {
    return KEY_PREFIX + "role " + name;
  }

  @Override
  public String getKey() {
    return formatKey(name);
  }

  public boolean isBuiltIn() {
    return version == 0;
  }

  /** Omits the verifier. */
  @Override
  public String toString() {
    return "RoleDescriptor[id=%d, name=%s]".formatted(id, name);
  }

  private static RoleDescriptor createBuiltIn(long id, String name, boolean isAdministrator) {
    return new RoleDescriptor(id, name, 0, isAdministrator, isAdministrator, null, List.of());
  }
}

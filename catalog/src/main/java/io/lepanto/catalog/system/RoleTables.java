package io.lepanto.catalog.system;

import static io.lepanto.catalog.system.VirtualTable.defineTable;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.RoleDescriptor;
import io.lepanto.sql.security.RoleSettings;
import java.util.List;
import java.util.stream.Stream;

/** The tables of pg_catalog that describe roles. None of them shows a password's verifier. */
final class RoleTables {
  private record Membership(long groupId, long memberId) {}

  private record Role(RoleDescriptor descriptor, RoleSettings settings) {}

  private RoleTables() {}

  static List<VirtualTable.Builder<?>> defineTables() {
    return List.of(
        defineTable("pg_roles", RoleTables::listRows)
            .addOid("oid", role -> role.descriptor().id())
            .addName("rolname", role -> role.descriptor().name())
            .addBoolean("rolsuper", role -> role.descriptor().isSuperuser())
            .addBoolean("rolinherit", _ -> true)
            .addBoolean("rolcanlogin", role -> role.descriptor().canLogin())
            .addBoolean("rolcreaterole rolcreatedb rolreplication rolbypassrls", _ -> false)
            .addInteger("rolconnlimit", role -> role.settings().connectionLimit())
            .addText("rolpassword", _ -> "********")
            .addTextArray("rolconfig", role -> role.settings().formatItems())
            .addColumns(DataType.TIMESTAMPTZ, "rolvaliduntil", _ -> null),
        defineTable("pg_user", state -> listRoles(state).filter(RoleDescriptor::canLogin))
            .addName("usename", RoleDescriptor::name)
            .addOid("usesysid", RoleDescriptor::id)
            .addBoolean("usesuper", RoleDescriptor::isSuperuser),
        defineTable("pg_auth_members", state -> listMemberships(state.getPolicy()))
            .addOid("roleid", Membership::groupId)
            .addOid("member", Membership::memberId)
            .addOid("grantor", _ -> DatabaseState.OWNER_OID)
            .addBoolean("admin_option", _ -> false),
        defineTable(
                "pg_db_role_setting",
                state -> listRows(state).filter(role -> !role.settings().values().isEmpty()))
            .addOid("setdatabase", _ -> 0)
            .addOid("setrole", role -> role.descriptor().id())
            .addTextArray("setconfig", role -> role.settings().formatItems()));
  }

  /** Includes two roles that clients expect, but that no statement can grant. */
  static Stream<RoleDescriptor> listRoles(DatabaseState state) {
    return Stream.concat(
        state.getPolicy().listRoles().stream(),
        Stream.of(RoleDescriptor.DATABASE_OWNER, RoleDescriptor.READ_ALL_STATISTICS));
  }

  private static Stream<Role> listRows(DatabaseState state) {
    return listRoles(state).map(role -> new Role(role, state.getPolicy().getRoleSettings(role)));
  }

  private static Stream<Membership> listMemberships(AccessPolicy policy) {
    return policy.listRoles().stream()
        .flatMap(
            role ->
                policy.listGroups(role).stream()
                    .map(group -> new Membership(group.id(), role.id())));
  }
}

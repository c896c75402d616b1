package io.lepanto.catalog.system;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.RoleDescriptor;
import io.lepanto.sql.security.RoleSettings;
import java.util.stream.Stream;

/** The tables of pg_catalog that describe roles. None of them shows a password's verifier. */
final class RoleTables {
  private record Membership(long groupId, long memberId) {}

  private record Role(RoleDescriptor descriptor, RoleSettings settings) {}

  private RoleTables() {}

  static Stream<VirtualTable.Builder<?>> defineTables() {
    return Stream.of(
        new VirtualTable.Builder<>(
                Catalog.SYSTEM_SCHEMA, "pg_roles", state -> listRoles(state.policy()))
            .addOid("oid", role -> role.descriptor().id())
            .addText("rolname", role -> role.descriptor().name())
            .addBoolean("rolsuper", role -> role.descriptor().isSuperuser())
            .addBoolean("rolinherit", _ -> true)
            .addBoolean("rolcanlogin", role -> role.descriptor().canLogin())
            .addBoolean("rolcreaterole rolcreatedb rolreplication rolbypassrls", _ -> false)
            .addInteger("rolconnlimit", role -> role.settings().connectionLimit())
            .addColumns(
                DataType.createArray(DataType.TEXT),
                "rolconfig",
                role -> role.settings().formatItems())
            .addColumns(DataType.TIMESTAMPTZ, "rolvaliduntil", _ -> null),
        new VirtualTable.Builder<>(
                Catalog.SYSTEM_SCHEMA, "pg_auth_members", state -> listMemberships(state.policy()))
            .addOid("roleid", Membership::groupId)
            .addOid("member", Membership::memberId)
            .addBoolean("admin_option", _ -> false));
  }

  private static Stream<Role> listRoles(AccessPolicy policy) {
    return policy.listRoles().stream().map(role -> new Role(role, policy.getRoleSettings(role)));
  }

  private static Stream<Membership> listMemberships(AccessPolicy policy) {
    return policy.listRoles().stream()
        .flatMap(
            role ->
                policy.listGroups(role).stream()
                    .map(group -> new Membership(group.id(), role.id())));
  }
}

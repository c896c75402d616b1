package io.lepanto.catalog.system;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.RoleDescriptor;
import java.util.stream.Stream;

/** The tables of pg_catalog that describe roles. None of them shows a password's verifier. */
final class RoleTables {
  private record Membership(long groupId, long memberId) {}

  private RoleTables() {}

  static Stream<VirtualTable.Builder<?>> defineTables() {
    return Stream.of(
        new VirtualTable.Builder<>(
                Catalog.SYSTEM_SCHEMA, "pg_roles", state -> state.policy().listRoles().stream())
            .addOid("oid", RoleDescriptor::id)
            .addText("rolname", RoleDescriptor::name)
            .addBoolean("rolsuper", RoleDescriptor::isSuperuser)
            .addBoolean("rolinherit", _ -> true)
            .addBoolean("rolcanlogin", RoleDescriptor::canLogin)
            .addBoolean("rolcreaterole rolcreatedb rolreplication rolbypassrls", _ -> false)
            .addInteger("rolconnlimit", _ -> -1)
            .addColumns(DataType.TIMESTAMPTZ, "rolvaliduntil", _ -> null),
        new VirtualTable.Builder<>(
                Catalog.SYSTEM_SCHEMA, "pg_auth_members", state -> listMemberships(state.policy()))
            .addOid("roleid", Membership::groupId)
            .addOid("member", Membership::memberId)
            .addBoolean("admin_option", _ -> false));
  }

  private static Stream<Membership> listMemberships(AccessPolicy policy) {
    return policy.listRoles().stream()
        .flatMap(
            role ->
                policy.listGroups(role).stream()
                    .map(group -> new Membership(group.id(), role.id())));
  }
}

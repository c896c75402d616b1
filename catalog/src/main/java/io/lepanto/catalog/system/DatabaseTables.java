package io.lepanto.catalog.system;

import static io.lepanto.catalog.system.VirtualTable.defineObjectTable;
import static io.lepanto.catalog.system.VirtualTable.defineTable;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.security.AccessPrinter;
import io.lepanto.sql.security.RoleDescriptor;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The tables of pg_catalog that describe the database, its schemas and the session's settings. */
final class DatabaseTables {
  private static final long TABLESPACE_OID = 1663;
  private static final int UTF8_ENCODING = 6;

  private DatabaseTables() {}

  static List<VirtualTable.Builder<?>> defineTables() {
    return List.of(
        defineObjectTable("pg_namespace", CatalogObjects::listNamespaces)
            .addRowOid(Namespace::oid)
            .addName("nspname", Namespace::name)
            .addOid(
                "nspowner",
                schema ->
                    schema.equals(Namespace.USER)
                        ? RoleDescriptor.DATABASE_OWNER.id()
                        : DatabaseState.OWNER_OID)
            .addStateColumns(
                DataType.createArray(DataType.TEXT),
                "nspacl",
                (state, schema) ->
                    schema.equals(Namespace.USER)
                        ? new AccessPrinter(state.getPolicy()).formatSchemaItems()
                        : null),
        defineTable("pg_database", _ -> Stream.of(DatabaseState.DATABASE_NAME))
            .addRowOid(_ -> DatabaseState.DATABASE_OID)
            .addName("datname", name -> name)
            .addOid("datdba", _ -> DatabaseState.OWNER_OID)
            .addInteger("encoding", _ -> UTF8_ENCODING)
            .addText("datcollate datctype", _ -> "C")
            .addCode("datlocprovider", _ -> "c")
            .addText("daticulocale datcollversion", _ -> null)
            .addBoolean("datallowconn", _ -> true)
            .addBoolean("datistemplate", _ -> false)
            .addInteger("datconnlimit", _ -> -1)
            .addOid("datfrozenxid datminmxid", _ -> 0)
            .addOid("dattablespace", _ -> TABLESPACE_OID)
            .addTextArray("datacl", _ -> null),
        defineTable("pg_tablespace", _ -> Stream.of("pg_default"))
            .addRowOid(_ -> TABLESPACE_OID)
            .addName("spcname", name -> name)
            .addOid("spcowner", _ -> DatabaseState.OWNER_OID)
            .addTextArray("spcacl spcoptions", _ -> null),
        defineTable("pg_settings", state -> state.context().getSettings().entrySet().stream())
            .addText("name", Map.Entry::getKey)
            .addText("setting", Map.Entry::getValue));
  }
}

package io.lepanto.catalog.system;

import static io.lepanto.catalog.system.DatabaseState.NAMESPACE_OIDS;
import static io.lepanto.catalog.system.DatabaseState.OWNER_NAME;
import static io.lepanto.catalog.system.DatabaseState.OWNER_OID;

import io.lepanto.catalog.system.DatabaseState.Attribute;
import io.lepanto.catalog.system.DatabaseState.ClassEntry;
import io.lepanto.catalog.system.DatabaseState.Constraint;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.TypeOids;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.parser.SyntaxLimits;
import io.lepanto.sql.security.AccessList;
import io.lepanto.sql.security.AccessPrinter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The tables of pg_catalog, with the columns that psql and the common drivers read. A table that
 * describes a feature which Lepanto lacks is empty.
 */
final class PgCatalogTables {
  static final long ARRAY_INPUT_OID = 750;

  private static final long HEAP_OID = 2;
  private static final long BTREE_OID = 403;
  private static final long DEFAULT_COLLATION_OID = 100;
  private static final int UTF8_ENCODING = 6;
  private static final DataType SMALLINT_ARRAY = DataType.createArray(DataType.SMALLINT);
  private static final DataType OID_ARRAY = DataType.createArray(DataType.BIGINT);
  private static final DataType TEXT_ARRAY = DataType.createArray(DataType.TEXT);

  /** An alias of text, from whose length drivers learn the longest identifier. */
  private static final TypeEntry NAME_TYPE =
      new TypeEntry(DataType.TEXT, 19, "name", SyntaxLimits.MAX_IDENTIFIER_BYTES + 1);

  private record TypeEntry(DataType type, int oid, String name, int length) {
    TypeEntry(DataType type) {
      this(type, TypeOids.getOid(type), TypeOids.getCatalogName(type), TypeOids.getLength(type));
    }
  }

  private PgCatalogTables() {}

  static Stream<VirtualTable<?>> defineTables() {
    Stream<VirtualTable.Builder<?>> tables =
        Stream.of(
            defineClasses(),
            defineAttributes(),
            defineDefaults(),
            defineTypes(),
            defineIndexes(),
            defineConstraints());
    return Stream.of(
            tables,
            defineGlobalTables(),
            defineViews(),
            defineEmptyTables(),
            RoleTables.defineTables())
        .flatMap(builders -> builders)
        .map(VirtualTable.Builder::build);
  }

  private static VirtualTable.Builder<ClassEntry> defineClasses() {
    return defineTable("pg_class", DatabaseState::listClasses)
        .addOid("oid", ClassEntry::oid)
        .addText("relname", ClassEntry::name)
        .addOid("relnamespace", entry -> NAMESPACE_OIDS.get(entry.schema()))
        .addText("relkind", ClassEntry::kind)
        .addOid("relowner", ClassEntry::ownerId)
        .addOid("relam", PgCatalogTables::getAccessMethod)
        .addOid("reltype reloftype reltablespace reltoastrelid", _ -> 0)
        .addInteger("relnatts", entry -> entry.columns().size())
        .addInteger("relchecks", PgCatalogTables::countChecks)
        .addInteger("relpages", _ -> 0)
        .addInteger("reltuples", _ -> -1)
        .addBoolean("relhasindex", ClassEntry::hasIndex)
        .addBoolean("relhasrules relhastriggers relhassubclass relispartition", _ -> false)
        .addBoolean("relrowsecurity relforcerowsecurity", _ -> false)
        .addText("relpersistence", _ -> "p")
        .addText("relreplident", entry -> entry.findTable() == null ? "n" : "d")
        .addText("relpartbound", _ -> null)
        .addColumns(TEXT_ARRAY, "reloptions", _ -> null)
        .addStateColumns(
            TEXT_ARRAY,
            "relacl",
            (state, entry) -> state.listAccessItems(entry, AccessList.Grant.ALL_COLUMNS));
  }

  private static VirtualTable.Builder<Attribute> defineAttributes() {
    return defineTable("pg_attribute", DatabaseState::listAttributes)
        .addOid("attrelid", attribute -> attribute.owner().oid())
        .addText("attname", attribute -> attribute.column().name())
        .addOid("atttypid", attribute -> TypeOids.getOid(attribute.column().type()))
        .addSmallint("attlen", attribute -> TypeOids.getLength(attribute.column().type()))
        .addSmallint("attnum", Attribute::number)
        .addInteger("atttypmod", attribute -> TypeOids.getModifier(attribute.column().type()))
        .addInteger("attstattarget", _ -> -1)
        .addBoolean("attnotnull", attribute -> !attribute.column().isNullable())
        .addBoolean("atthasdef", attribute -> attribute.column().defaultSql() != null)
        .addBoolean("attisdropped", attribute -> attribute.column().isHidden())
        .addOid("attcollation", attribute -> getCollation(attribute.column().type()))
        .addText("attstorage", _ -> "p")
        .addText("attidentity attgenerated attcompression", _ -> "")
        .addStateColumns(
            TEXT_ARRAY,
            "attacl",
            (state, attribute) -> state.listAccessItems(attribute.owner(), attribute.number() - 1))
        .addColumns(TEXT_ARRAY, "attoptions", _ -> null);
  }

  private static VirtualTable.Builder<Attribute> defineDefaults() {
    return defineTable(
            "pg_attrdef",
            state ->
                state
                    .listAttributes()
                    .filter(attribute -> !attribute.column().isHidden())
                    .filter(attribute -> attribute.column().defaultSql() != null))
        .addOid("adrelid", attribute -> attribute.owner().oid())
        .addSmallint("adnum", Attribute::number)
        .addText("adbin", attribute -> attribute.column().defaultSql());
  }

  private static VirtualTable.Builder<TypeEntry> defineTypes() {
    return defineTable(
            "pg_type",
            _ -> Stream.concat(DatabaseState.listTypes().map(TypeEntry::new), Stream.of(NAME_TYPE)))
        .addOid("oid", TypeEntry::oid)
        .addText("typname", TypeEntry::name)
        .addOid("typnamespace", _ -> NAMESPACE_OIDS.get(Catalog.SYSTEM_SCHEMA))
        .addOid("typowner", _ -> OWNER_OID)
        .addSmallint("typlen", TypeEntry::length)
        .addText("typtype", _ -> "b")
        .addText("typdelim", _ -> ",")
        .addOid("typrelid typbasetype", _ -> 0)
        .addOid("typelem", entry -> getElementOid(entry.type()))
        .addOid("typarray", entry -> getArrayOid(entry.type()))
        .addOid("typinput", entry -> entry.type().elementType() == null ? 0 : ARRAY_INPUT_OID)
        .addOid("typcollation", entry -> getCollation(entry.type()))
        .addInteger("typtypmod", _ -> -1)
        .addBoolean("typnotnull", _ -> false);
  }

  private static VirtualTable.Builder<DatabaseState.IndexEntry> defineIndexes() {
    return defineTable("pg_index", DatabaseState::listIndexes)
        .addOid("indexrelid", index -> index.key().oid())
        .addOid("indrelid", index -> index.key().table().schema().tableId())
        .addSmallint("indnatts", index -> index.listColumnIndexes().size())
        .addSmallint("indnkeyatts", index -> index.key().columnIndexes().size())
        .addBoolean("indisprimary", index -> index.key().type().equals("p"))
        .addBoolean("indisunique", DatabaseState.IndexEntry::isUnique)
        .addBoolean("indisvalid", DatabaseState.IndexEntry::isValid)
        .addBoolean("indimmediate indisready", _ -> true)
        .addBoolean("indisclustered indisreplident indnullsnotdistinct", _ -> false)
        .addColumns(
            SMALLINT_ARRAY,
            "indkey",
            index -> index.listColumnIndexes().stream().map(column -> column + 1).toList())
        .addColumns(
            SMALLINT_ARRAY,
            "indoption",
            index -> Collections.nCopies(index.key().columnIndexes().size(), 0))
        .addText("indexprs indpred", _ -> null);
  }

  private static VirtualTable.Builder<Constraint> defineConstraints() {
    return defineTable("pg_constraint", DatabaseState::listConstraints)
        .addOid("oid", Constraint::oid)
        .addText("conname", Constraint::name)
        .addOid("connamespace", _ -> NAMESPACE_OIDS.get(Catalog.USER_SCHEMA))
        .addText("contype", Constraint::type)
        .addOid("conrelid", constraint -> constraint.table().schema().tableId())
        .addOid("conindid", constraint -> constraint.isKey() ? constraint.oid() : 0)
        .addOid("confrelid conparentid", _ -> 0)
        .addBoolean("condeferrable condeferred", _ -> false)
        .addBoolean("convalidated conislocal", _ -> true)
        .addBoolean("connoinherit", Constraint::isKey)
        .addSmallint("coninhcount", _ -> 0)
        .addText("confupdtype confdeltype", _ -> " ")
        .addColumns(SMALLINT_ARRAY, "conkey", key -> key.isKey() ? key.getColumnNumbers() : null)
        .addColumns(SMALLINT_ARRAY, "confkey", _ -> null);
  }

  private static Stream<VirtualTable.Builder<?>> defineGlobalTables() {
    return Stream.of(
        defineTable("pg_namespace", _ -> NAMESPACE_OIDS.keySet().stream().sorted())
            .addOid("oid", NAMESPACE_OIDS::get)
            .addText("nspname", name -> name)
            .addOid("nspowner", _ -> OWNER_OID)
            .addStateColumns(
                TEXT_ARRAY,
                "nspacl",
                (state, name) ->
                    name.equals(Catalog.USER_SCHEMA)
                        ? new AccessPrinter(state.policy())
                            .formatItems(AccessList.SCHEMA, AccessList.Grant.ALL_COLUMNS)
                        : null),
        defineTable("pg_am", _ -> Stream.of(HEAP_OID, BTREE_OID))
            .addOid("oid", oid -> oid)
            .addText("amname", oid -> oid == HEAP_OID ? "lepanto" : "btree"),
        defineTable("pg_collation", _ -> Stream.of("default"))
            .addOid("oid", _ -> DEFAULT_COLLATION_OID)
            .addText("collname", name -> name),
        defineTable("pg_database", _ -> Stream.of(OWNER_NAME))
            .addOid("oid", _ -> 1)
            .addText("datname", name -> name)
            .addOid("datdba", _ -> OWNER_OID)
            .addInteger("encoding", _ -> UTF8_ENCODING)
            .addText("datcollate datctype", _ -> "C")
            .addText("datlocprovider", _ -> "c")
            .addText("daticulocale", _ -> null)
            .addBoolean("datallowconn", _ -> true)
            .addBoolean("datistemplate", _ -> false)
            .addColumns(TEXT_ARRAY, "datacl", _ -> null),
        defineTable("pg_settings", state -> state.settings().entrySet().stream())
            .addText("name", Map.Entry::getKey)
            .addText("setting", Map.Entry::getValue));
  }

  private static Stream<VirtualTable.Builder<?>> defineViews() {
    return Stream.of(
        defineTable("pg_tables", DatabaseState::listTables)
            .addText("schemaname", _ -> Catalog.USER_SCHEMA)
            .addText("tablename", TableDescriptor::name)
            .addStateColumns(DataType.TEXT, "tableowner", DatabaseState::getOwnerName),
        defineTable("pg_views", DatabaseState::listViews)
            .addText("schemaname", _ -> Catalog.USER_SCHEMA)
            .addText("viewname", ViewDescriptor::name)
            .addStateColumns(DataType.TEXT, "viewowner", DatabaseState::getOwnerName)
            .addText("definition", ViewDescriptor::querySql),
        defineTable("pg_indexes", DatabaseState::listIndexes)
            .addText("schemaname", _ -> Catalog.USER_SCHEMA)
            .addText("tablename", index -> index.key().table().name())
            .addText("indexname", index -> index.key().name())
            .addText("indexdef", index -> index.formatDefinition(true)),
        defineTable("lepanto_tables", DatabaseState::listTables)
            .addText("tablename", TableDescriptor::name)
            .addBoolean("is_replicated", table -> table.schema().isReplicated())
            .addColumns(TEXT_ARRAY, "distribution_key", PgCatalogTables::listDistributionKey));
  }

  private static Stream<VirtualTable.Builder<?>> defineEmptyTables() {
    return Stream.of(
        defineEmpty("pg_description", "objoid classoid objsubid", "description"),
        defineEmpty("pg_inherits", "inhrelid inhparent inhseqno", "")
            .addBoolean("inhdetachpending", _ -> null),
        defineEmpty("pg_partitioned_table", "partrelid", "partstrat"),
        defineEmpty("pg_rewrite", "oid ev_class", "rulename"),
        defineEmpty("pg_policy", "polrelid", "polname polcmd polqual polwithcheck")
            .addBoolean("polpermissive", _ -> null)
            .addColumns(OID_ARRAY, "polroles", _ -> null),
        defineEmpty("pg_statistic_ext", "oid stxrelid stxnamespace stxstattarget", "stxname")
            .addColumns(TEXT_ARRAY, "stxkind", _ -> null),
        defineEmpty("pg_publication", "oid", "pubname").addBoolean("puballtables", _ -> null),
        defineEmpty("pg_publication_namespace", "pnpubid pnnspid", ""),
        defineEmpty("pg_publication_rel", "prpubid prrelid", "prqual")
            .addColumns(SMALLINT_ARRAY, "prattrs", _ -> null));
  }

  private static <T> VirtualTable.Builder<T> defineTable(
      String name, Function<DatabaseState, Stream<T>> lister) {
    return new VirtualTable.Builder<>(Catalog.SYSTEM_SCHEMA, name, lister);
  }

  private static VirtualTable.Builder<Object> defineEmpty(
      String name, String oidColumns, String textColumns) {
    return defineTable(name, _ -> Stream.empty())
        .addOid(oidColumns, _ -> null)
        .addText(textColumns, _ -> null);
  }

  private static long getAccessMethod(ClassEntry entry) {
    return switch (entry.kind()) {
      case "r" -> HEAP_OID;
      case "i" -> BTREE_OID;
      default -> 0;
    };
  }

  private static int countChecks(ClassEntry entry) {
    TableDescriptor table = entry.findTable();
    return table == null ? 0 : table.checks().size();
  }

  private static List<String> listDistributionKey(TableDescriptor table) {
    return table.schema().distributionColumns().stream()
        .map(table.columns()::get)
        .filter(column -> !column.isHidden())
        .map(TableDescriptor.ColumnDescriptor::name)
        .toList();
  }

  private static long getCollation(DataType type) {
    return switch (type.kind()) {
      case TEXT, VARCHAR, CHAR -> DEFAULT_COLLATION_OID;
      default -> 0;
    };
  }

  private static int getElementOid(DataType type) {
    DataType elementType = type.elementType();
    return elementType == null ? 0 : TypeOids.getOid(elementType);
  }

  private static int getArrayOid(DataType type) {
    return type.kind() == TypeKind.ARRAY ? 0 : TypeOids.getOid(DataType.createArray(type));
  }
}

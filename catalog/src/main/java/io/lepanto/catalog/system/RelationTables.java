package io.lepanto.catalog.system;

import static io.lepanto.catalog.system.VirtualTable.defineObjectTable;
import static java.util.Objects.requireNonNull;

import io.lepanto.catalog.system.ClassEntry.Kind;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeOids;
import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.security.AccessList;
import io.lepanto.sql.security.RelationComments;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of pg_catalog that describe relations. A constant column is for a missing feature. */
final class RelationTables {
  private static final DataType SMALLINT_ARRAY = DataType.createArray(DataType.SMALLINT);

  /** A row of pg_description. */
  record Comment(Dependencies.Address address, @Nullable String text) {}

  private RelationTables() {}

  static List<VirtualTable.Builder<?>> defineTables() {
    return Stream.concat(
            Stream.of(defineClasses(), defineAttributes(), defineIndexes(), defineConstraints()),
            Stream.concat(defineParts(), defineViews()))
        .toList();
  }

  static Stream<Comment> listComments(CatalogObjects objects) {
    return Stream.of(
            // pg_dump emits COMMENT ON SCHEMA for any other text.
            Stream.of(
                new Comment(
                    new Dependencies.Address("pg_namespace", Namespace.USER.oid(), 0),
                    "standard public schema")),
            objects
                .listClasses()
                .map(entry -> new Comment(new Dependencies.Address(entry), entry.findComment())),
            objects
                .listAttributes()
                .map(column -> new Comment(new Dependencies.Address(column), column.findComment())),
            objects
                .listConstraints()
                .map(
                    key ->
                        new Comment(
                            new Dependencies.Address(key),
                            key.table()
                                .findComment(RelationComments.formatConstraintKey(key.name())))))
        .flatMap(comments -> comments)
        .filter(comment -> comment.text() != null);
  }

  private static VirtualTable.Builder<?> defineClasses() {
    return defineObjectTable("pg_class", CatalogObjects::listClasses)
        .addRowOid(ClassEntry::oid)
        .addName("relname", ClassEntry::name)
        .addOid("relnamespace", entry -> entry.getNamespace().oid())
        .addCode("relkind", entry -> entry.kind().code)
        .addOid("relowner", ClassEntry::getOwnerOid)
        .addOid("relam", RelationTables::getAccessMethod)
        .addOid("reltype reloftype relfilenode reltablespace reltoastrelid", _ -> 0)
        .addOid("relfrozenxid relminmxid", _ -> 0)
        .addSmallint("relnatts", entry -> entry.columns().size())
        .addSmallint("relchecks", entry -> entry.listChecks().size())
        .addInteger("relpages relallvisible", _ -> 0)
        .addColumns(DataType.REAL, "reltuples", _ -> -1.0)
        .addStateColumns(
            DataType.BOOLEAN,
            "relhasindex",
            (state, entry) -> !state.getObjects().listIndexes(entry).isEmpty())
        // PostgreSQL enforces foreign keys by triggers, so clients look for them only if this is
        // true.
        .addStateColumns(
            DataType.BOOLEAN,
            "relhastriggers",
            (state, entry) -> state.getObjects().hasForeignKey(entry))
        .addBoolean("relhasrules", entry -> entry.relation() instanceof ViewDescriptor)
        .addBoolean("relisshared relhassubclass relispartition", _ -> false)
        .addBoolean("relrowsecurity relforcerowsecurity", _ -> false)
        .addBoolean("relispopulated", _ -> true)
        .addCode("relpersistence", entry -> entry.getNamespace().isTemporary() ? "t" : "p")
        .addCode("relreplident", entry -> entry.kind() == Kind.TABLE ? "d" : "n")
        .addText("relpartbound", _ -> null)
        .addTextArray("reloptions", _ -> null)
        .addTextArray("relacl", entry -> entry.findAccessItems(AccessList.Grant.ALL_COLUMNS));
  }

  private static VirtualTable.Builder<?> defineAttributes() {
    return defineObjectTable("pg_attribute", CatalogObjects::listAttributes)
        .addOid("attrelid", column -> column.owner().oid())
        .addName("attname", Attribute::getName)
        .addOid("atttypid", column -> TypeOids.getOid(column.getType()))
        .addSmallint("attlen", column -> TypeOids.getLength(column.getType()))
        .addSmallint("attnum", Attribute::getNumber)
        .addInteger("atttypmod", column -> TypeOids.getModifier(column.getType()))
        .addInteger("attndims", column -> column.getType().elementType() == null ? 0 : 1)
        .addInteger("attstattarget", _ -> -1)
        .addInteger("attinhcount", _ -> 0)
        .addBoolean(
            "attnotnull",
            column ->
                column.isVisible()
                    && !column.getColumn().isNullable()
                    && column.owner().kind() != Kind.INDEX)
        .addBoolean("atthasdef", Attribute::hasDefault)
        .addBoolean("attisdropped", column -> !column.isVisible())
        .addBoolean("attislocal", _ -> true)
        .addBoolean("atthasmissing", _ -> false)
        .addOid("attcollation", column -> BuiltInObjects.getCollation(column.getType()))
        .addCode("attstorage", column -> BuiltInObjects.getStorage(column.getType()))
        .addCode("attalign", _ -> "c")
        .addCode(
            "attidentity",
            column ->
                switch (column.getIdentity()) {
                  case NONE -> "";
                  case ALWAYS -> "a";
                  case BY_DEFAULT -> "d";
                })
        .addCode("attgenerated attcompression", _ -> "")
        .addTextArray(
            "attacl",
            column ->
                column.isVisible() ? column.owner().findAccessItems(column.columnIndex()) : null)
        .addTextArray("attoptions attfdwoptions attmissingval", _ -> null);
  }

  private static VirtualTable.Builder<?> defineIndexes() {
    return defineObjectTable("pg_index", CatalogObjects::listIndexes)
        .addOid("indexrelid", index -> index.entry().oid())
        .addOid("indrelid", index -> index.table().oid())
        .addSmallint("indnatts", index -> index.entry().columns().size())
        .addSmallint("indnkeyatts", index -> index.keyColumns().size())
        .addBoolean("indisprimary", IndexEntry::isPrimary)
        .addBoolean("indisunique", IndexEntry::isUnique)
        .addBoolean("indisvalid", IndexEntry::isValid)
        .addBoolean("indimmediate indisready indislive", _ -> true)
        .addBoolean("indisclustered indisreplident indnullsnotdistinct indisexclusion", _ -> false)
        .addColumns(
            DataType.SMALLINT_VECTOR,
            "indkey",
            index ->
                listNumbers(
                    Stream.concat(index.keyColumns().stream(), index.listIncludedColumns().stream())
                        .toList()))
        .addColumns(DataType.SMALLINT_VECTOR, "indoption", RelationTables::listZeros)
        .addColumns(DataType.OID_VECTOR, "indclass indcollation", RelationTables::listZeros)
        .addText("indexprs indpred", _ -> null);
  }

  private static VirtualTable.Builder<?> defineConstraints() {
    return defineObjectTable("pg_constraint", CatalogObjects::listConstraints)
        .addRowOid(ConstraintEntry::oid)
        .addName("conname", ConstraintEntry::name)
        .addOid("connamespace", key -> key.table().getNamespace().oid())
        .addCode("contype", key -> key.getTypeName().substring(0, 1).toLowerCase(Locale.ROOT))
        .addOid("conrelid", key -> key.table().oid())
        .addOid("conindid", key -> key.isCheck() ? 0 : key.getIndex().entry().oid())
        .addOid("confrelid", key -> key.foreignKey() == null ? 0 : key.getIndex().table().oid())
        .addOid("contypid conparentid", _ -> 0)
        .addBoolean("condeferrable condeferred", _ -> false)
        .addBoolean("convalidated", ConstraintEntry::isValid)
        .addBoolean("conislocal", _ -> true)
        .addBoolean("connoinherit", key -> !key.isCheck())
        .addSmallint("coninhcount", _ -> 0)
        .addCode(
            "confupdtype",
            key -> key.foreignKey() == null ? " " : getCode(key.foreignKey().onUpdate()))
        .addCode(
            "confdeltype",
            key -> key.foreignKey() == null ? " " : getCode(key.foreignKey().onDelete()))
        .addCode("confmatchtype", key -> key.foreignKey() == null ? " " : "s")
        .addColumns(SMALLINT_ARRAY, "conkey", key -> listNumbers(key.columnIndexes()))
        .addColumns(
            SMALLINT_ARRAY,
            "confkey",
            key -> key.foreignKey() == null ? null : listNumbers(key.foreignKey().parentColumns()));
  }

  private static Stream<VirtualTable.Builder<?>> defineParts() {
    return Stream.of(
        defineObjectTable("pg_attrdef", CatalogObjects::listDefaults)
            .addRowOid(CatalogObjects.DefaultEntry::oid)
            .addOid("adrelid", entry -> entry.attribute().owner().oid())
            .addSmallint("adnum", entry -> entry.attribute().getNumber())
            .addStateColumns(
                DataType.TEXT, "adbin", (state, entry) -> findDefault(state, entry.attribute())),
        defineObjectTable("pg_sequence", CatalogObjects::listSequences)
            .addOid("seqrelid", sequence -> sequence.entry().oid())
            .addOid("seqtypid", sequence -> TypeOids.getOid(sequence.parameters().type()))
            .addBigint("seqstart", sequence -> sequence.parameters().start())
            .addBigint("seqincrement", sequence -> sequence.parameters().increment())
            .addBigint("seqmax", sequence -> sequence.parameters().maxValue())
            .addBigint("seqmin", sequence -> sequence.parameters().minValue())
            .addBigint("seqcache", sequence -> sequence.parameters().cacheSize())
            .addBoolean("seqcycle", sequence -> sequence.parameters().cycles()),
        defineObjectTable("pg_rewrite", CatalogObjects::listRules)
            .addRowOid(CatalogObjects.RuleEntry::oid)
            .addName("rulename", _ -> "_RETURN")
            .addOid("ev_class", rule -> rule.entry().oid())
            .addCode("ev_type", _ -> "1")
            .addCode("ev_enabled", _ -> "O")
            .addBoolean("is_instead", _ -> true),
        defineObjectTable("pg_depend", Dependencies::listDependencies)
            .addOid("classid", row -> row.dependent().getTableOid())
            .addOid("objid", row -> row.dependent().oid())
            .addInteger("objsubid", row -> row.dependent().columnNumber())
            .addOid("refclassid", row -> row.referenced().getTableOid())
            .addOid("refobjid", row -> row.referenced().oid())
            .addInteger("refobjsubid", row -> row.referenced().columnNumber())
            .addCode("deptype", Dependencies.Dependency::type),
        defineObjectTable("pg_description", RelationTables::listComments)
            .addOid("objoid", comment -> comment.address().oid())
            .addOid("classoid", comment -> comment.address().getTableOid())
            .addInteger("objsubid", comment -> comment.address().columnNumber())
            .addText("description", Comment::text));
  }

  private static Stream<VirtualTable.Builder<?>> defineViews() {
    return Stream.of(
        defineObjectTable("pg_tables", objects -> objects.listClasses(Kind.TABLE))
            .addName("schemaname", ClassEntry::getSchemaName)
            .addName("tablename", ClassEntry::name)
            .addName("tableowner", ClassEntry::getOwnerName),
        defineObjectTable("pg_views", CatalogObjects::listRules)
            .addName("schemaname", rule -> rule.entry().getSchemaName())
            .addName("viewname", rule -> rule.entry().name())
            .addName("viewowner", rule -> rule.entry().getOwnerName())
            .addStateColumns(DataType.TEXT, "definition", RelationTables::formatView),
        defineObjectTable("pg_indexes", CatalogObjects::listIndexes)
            .addName("schemaname", index -> index.table().getSchemaName())
            .addName("tablename", index -> index.table().name())
            .addName("indexname", index -> index.entry().name())
            .addText("indexdef", index -> index.formatDefinition(false)),
        defineObjectTable("pg_sequences", CatalogObjects::listSequences)
            .addName("schemaname", sequence -> sequence.entry().getSchemaName())
            .addName("sequencename", sequence -> sequence.entry().name())
            .addName("sequenceowner", sequence -> sequence.entry().getOwnerName())
            .addText("data_type", sequence -> sequence.parameters().type().toString())
            .addBigint("start_value", sequence -> sequence.parameters().start())
            .addBigint("min_value", sequence -> sequence.parameters().minValue())
            .addBigint("max_value", sequence -> sequence.parameters().maxValue())
            .addBigint("increment_by", sequence -> sequence.parameters().increment())
            .addBoolean("cycle", sequence -> sequence.parameters().cycles())
            .addBigint("cache_size", sequence -> sequence.parameters().cacheSize()),
        defineObjectTable(
                "lepanto_tables",
                objects ->
                    objects
                        .listClasses(Kind.TABLE)
                        .map(entry -> (TableDescriptor) entry.relation()))
            .addText("tablename", table -> TemporaryNames.removeSchema(table.name()))
            .addBoolean("is_replicated", table -> table.schema().isReplicated())
            .addTextArray("distribution_key", RelationTables::listDistributionKey));
  }

  static String formatView(DatabaseState state, CatalogObjects.RuleEntry rule) {
    return " " + state.getObjects().createPrinter().formatView(rule.view()) + ";";
  }

  static @Nullable String findDefault(DatabaseState state, Attribute column) {
    return column.hasDefault()
        ? state
            .getObjects()
            .createPrinter()
            .formatDefault(requireNonNull(column.getColumn().defaultSql()))
        : null;
  }

  private static long getAccessMethod(ClassEntry entry) {
    return switch (entry.kind()) {
      case TABLE -> BuiltInObjects.HEAP_OID;
      case INDEX -> BuiltInObjects.BTREE_OID;
      case VIEW, SEQUENCE -> 0;
    };
  }

  private static String getCode(ForeignKey.Action action) {
    return switch (action) {
      case NO_ACTION -> "a";
      case RESTRICT -> "r";
      case CASCADE -> "c";
      case SET_NULL -> "n";
      case SET_DEFAULT -> "d";
    };
  }

  private static @Nullable List<Integer> listNumbers(List<Integer> columnIndexes) {
    return columnIndexes.isEmpty() ? null : columnIndexes.stream().map(index -> index + 1).toList();
  }

  private static List<Integer> listZeros(IndexEntry index) {
    return Collections.nCopies(index.keyColumns().size(), 0);
  }

  private static List<String> listDistributionKey(TableDescriptor table) {
    return table.schema().distributionColumns().stream()
        .map(table.columns()::get)
        .filter(column -> !column.isHidden())
        .map(ColumnDescriptor::name)
        .toList();
  }
}

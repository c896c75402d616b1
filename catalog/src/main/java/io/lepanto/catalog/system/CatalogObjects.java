package io.lepanto.catalog.system;

import static java.util.Objects.requireNonNull;

import io.lepanto.catalog.system.ClassEntry.Kind;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Hashing;
import io.lepanto.sql.analyzer.StoredSqlPrinter;
import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.TableProperties;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.catalog.Validity;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.parser.CatalogSql;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The relations of one state of the catalog as PostgreSQL's objects. The OID of a table, view,
 * sequence or secondary index is its id in the catalog. Any other object gets a hash of its name,
 * which is distinct from all other OIDs and so changes only with that name or in a collision.
 */
final class CatalogObjects {
  /** Clients have these OIDs built in. */
  private static final Map<String, Integer> FIXED_OIDS =
      Map.ofEntries(
          Map.entry("pg_type", 1247),
          Map.entry("pg_attribute", 1249),
          Map.entry("pg_proc", 1255),
          Map.entry("pg_class", 1259),
          Map.entry("pg_database", 1262),
          Map.entry("pg_tablespace", 1213),
          Map.entry("pg_am", 2601),
          Map.entry("pg_attrdef", 2604),
          Map.entry("pg_constraint", 2606),
          Map.entry("pg_language", 2612),
          Map.entry("pg_namespace", 2615),
          Map.entry("pg_rewrite", 2618),
          Map.entry("pg_collation", 3456));

  private static final int FIRST_SYSTEM_TABLE_OID = 12_000;
  private static final long FIRST_HASHED_OID = 1L << 30;

  /** A row of pg_attrdef. */
  record DefaultEntry(long oid, Attribute attribute) {}

  /** A row of pg_rewrite: the query of a view. */
  record RuleEntry(long oid, ClassEntry entry, ViewDescriptor view) {}

  /** A row of pg_sequence. {@code owner} is the column of OWNED BY. */
  record SequenceEntry(
      ClassEntry entry, SequenceDescriptor.Parameters parameters, @Nullable Attribute owner) {
    boolean isIdentity() {
      TableProperties.OwnedSequence identity =
          owner == null
              ? null
              : ((TableDescriptor) owner.owner().relation())
                  .properties()
                  .findIdentity(owner.columnIndex());
      return identity != null && identity.name().equals(entry.relation().name());
    }
  }

  private final SystemContext.CatalogState catalog;
  private final Set<Long> hashedOids = new HashSet<>();
  private final Set<String> visibleNames = new HashSet<>();
  private final List<ClassEntry> classes = new ArrayList<>();
  private final Map<String, ClassEntry> classesByRelationName = new LinkedHashMap<>();
  private final Map<Long, List<IndexEntry>> indexesByTableOid = new LinkedHashMap<>();
  private final Set<String> foreignKeyTableNames = new HashSet<>();

  /** Filled on demand, because that analyzes every CHECK condition. */
  private final List<ConstraintEntry> constraints = new ArrayList<>();

  private final Map<String, Attribute> ownersBySequenceName = new HashMap<>();
  private final List<DefaultEntry> defaults = new ArrayList<>();
  private final List<RuleEntry> rules = new ArrayList<>();
  private int systemTableCount;

  CatalogObjects(SystemContext.CatalogState catalog) {
    this.catalog = catalog;
    // Of several relations with one name, the first is visible.
    Map<Boolean, List<Relation>> relationsByTemporariness =
        catalog.listUserRelations().stream()
            .collect(
                Collectors.partitioningBy(relation -> TemporaryNames.isTemporary(relation.name())));
    relationsByTemporariness.getOrDefault(true, List.of()).forEach(this::addRelation);
    SystemTables.listTables().forEach(this::addRelation);
    relationsByTemporariness.getOrDefault(false, List.of()).forEach(this::addRelation);
  }

  /** Returns the OID of a system table whose rows are objects. */
  static long getSystemTableOid(String tableName) {
    return requireNonNull(FIXED_OIDS.get(tableName), tableName);
  }

  Stream<Namespace> listNamespaces() {
    return Stream.concat(Stream.of(Namespace.USER), listClasses().map(ClassEntry::getNamespace))
        .distinct();
  }

  Stream<ClassEntry> listClasses() {
    return classes.stream();
  }

  Stream<ClassEntry> listClasses(Kind kind) {
    return listClasses().filter(entry -> entry.kind() == kind && entry.isUserDefined());
  }

  Stream<Attribute> listAttributes() {
    return listClasses().flatMap(ClassEntry::listAttributes);
  }

  Stream<IndexEntry> listIndexes() {
    return indexesByTableOid.values().stream().flatMap(List::stream);
  }

  List<IndexEntry> listIndexes(ClassEntry table) {
    return indexesByTableOid.getOrDefault(table.oid(), List.of());
  }

  synchronized Stream<ConstraintEntry> listConstraints() {
    if (constraints.isEmpty()) {
      listClasses(Kind.TABLE)
          .forEach(entry -> addConstraints(entry, (TableDescriptor) entry.relation()));
    }
    return constraints.stream();
  }

  /** Returns whether {@code table} is the child or the parent of a foreign key. */
  boolean hasForeignKey(ClassEntry table) {
    return table.kind() == Kind.TABLE && foreignKeyTableNames.contains(table.relation().name());
  }

  Stream<DefaultEntry> listDefaults() {
    return defaults.stream();
  }

  Stream<RuleEntry> listRules() {
    return rules.stream();
  }

  Stream<SequenceEntry> listSequences() {
    return listClasses(Kind.SEQUENCE)
        .map(
            entry ->
                new SequenceEntry(
                    entry,
                    ((SequenceDescriptor) entry.relation()).parameters(),
                    ownersBySequenceName.get(entry.relation().name())));
  }

  ClassEntry getClass(String relationName) {
    return requireNonNull(classesByRelationName.get(relationName), relationName);
  }

  /** Returns the printer of stored SQL for the session's search path. */
  StoredSqlPrinter createPrinter() {
    return BuiltInObjects.ANALYZER.createPrinter(
        catalog, relation -> getClass(relation.name()).formatName());
  }

  private void addRelation(Relation relation) {
    switch (relation) {
      case SystemTable _ ->
          addClass(
              FIXED_OIDS.getOrDefault(relation.name(), FIRST_SYSTEM_TABLE_OID + systemTableCount++),
              relation.name(),
              Kind.VIEW,
              relation.columns(),
              relation);
      case SequenceDescriptor sequence -> addUserClass(sequence.id(), Kind.SEQUENCE, sequence);
      case ViewDescriptor view -> {
        ClassEntry entry = addUserClass(view.version(), Kind.VIEW, view);
        rules.add(new RuleEntry(allocateOid(entry, "rule"), entry, view));
      }
      case TableDescriptor table ->
          addTable(addUserClass(table.schema().tableId(), Kind.TABLE, table), table);
    }
  }

  private ClassEntry addUserClass(long oid, Kind kind, Relation relation) {
    ClassEntry entry =
        addClass(
            oid, TemporaryNames.removeSchema(relation.name()), kind, relation.columns(), relation);
    classesByRelationName.put(relation.name(), entry);
    return entry;
  }

  private ClassEntry addClass(
      long oid, String name, Kind kind, List<ColumnDescriptor> columns, Relation relation) {
    Namespace namespace = Namespace.getForRelation(relation);
    boolean isSearched =
        namespace.equals(Namespace.USER)
            ? catalog.searchesUserSchema()
            : !namespace.equals(Namespace.INFORMATION);
    classes.add(
        new ClassEntry(
            oid,
            name,
            kind,
            columns,
            relation,
            isSearched && visibleNames.add(name),
            catalog.getPolicy()));
    return classes.getLast();
  }

  private void addTable(ClassEntry entry, TableDescriptor table) {
    if (table.hasPrimaryKey()) {
      addIndex(entry, table.primaryKeyName(), table.schema().keyColumns(), null);
    }
    Set<String> indexNames = new HashSet<>();
    for (IndexDescriptor index : table.indexes()) {
      // The replacement that REINDEX is building follows its original, and is not shown.
      if (indexNames.add(index.getName())) {
        addIndex(entry, index.getName(), index.columns(), index);
      }
    }

    entry
        .listAttributes()
        .filter(Attribute::hasDefault)
        .forEach(
            attribute ->
                defaults.add(
                    new DefaultEntry(
                        allocateOid(entry, "default " + attribute.columnIndex()), attribute)));
    table
        .properties()
        .foreignKeys()
        .forEach(key -> foreignKeyTableNames.addAll(List.of(table.name(), key.parentName())));
    table
        .properties()
        .ownedSequences()
        .forEach(
            sequence ->
                ownersBySequenceName.put(
                    sequence.name(), new Attribute(entry, sequence.columnIndex())));
  }

  private void addIndex(
      ClassEntry table,
      String storedName,
      List<Integer> keyColumns,
      @Nullable IndexDescriptor descriptor) {
    String name = TemporaryNames.removeSchema(storedName);
    long oid = descriptor == null ? allocateOid(table, "index " + name) : descriptor.getId();
    List<ColumnDescriptor> columns =
        Stream.concat(
                keyColumns.stream(),
                descriptor == null ? Stream.empty() : descriptor.includedColumns().stream())
            .map(table.columns()::get)
            .toList();
    IndexEntry index =
        new IndexEntry(
            addClass(oid, name, Kind.INDEX, columns, table.relation()),
            table,
            keyColumns,
            descriptor);
    indexesByTableOid.computeIfAbsent(table.oid(), _ -> new ArrayList<>()).add(index);
  }

  private void addConstraints(ClassEntry entry, TableDescriptor table) {
    for (IndexEntry index : listIndexes(entry)) {
      if (index.isConstraint() && index.isValid()) {
        addConstraint(
            entry,
            index.entry().name(),
            index.keyColumns(),
            (index.isPrimary() ? "PRIMARY KEY " : "UNIQUE ")
                + entry.formatColumns(index.keyColumns()),
            true,
            index,
            null);
      }
    }
    entry
        .listChecks()
        .forEach(
            check ->
                addCheck(
                    entry, check.name(), check.conditionSql(), check.validity() == Validity.VALID));
    table.properties().foreignKeys().forEach(key -> addForeignKey(entry, key));
  }

  private void addCheck(ClassEntry table, String name, String condition, boolean isValid) {
    addConstraint(
        table,
        name,
        createPrinter().listCheckColumns((TableDescriptor) table.relation(), condition),
        "CHECK (" + condition + (isValid ? ")" : ") NOT VALID"),
        isValid,
        null,
        null);
  }

  private void addForeignKey(ClassEntry table, ForeignKey key) {
    ClassEntry parent = getClass(key.parentName());
    IndexEntry parentIndex =
        listIndexes(parent).stream()
            .filter(
                index ->
                    index.isUnique()
                        && Set.copyOf(index.keyColumns()).equals(Set.copyOf(key.parentColumns())))
            .findFirst()
            .orElseThrow();

    addConstraint(
        table,
        key.name(),
        key.columns(),
        CatalogSql.formatForeignKey(key, table.relation(), parent.relation(), parent.formatName()),
        key.validity() == Validity.VALID,
        parentIndex,
        key);
  }

  private void addConstraint(
      ClassEntry table,
      String name,
      List<Integer> columnIndexes,
      String definition,
      boolean isValid,
      @Nullable IndexEntry index,
      @Nullable ForeignKey key) {
    constraints.add(
        new ConstraintEntry(
            allocateOid(table, "constraint " + name),
            table,
            name,
            columnIndexes,
            definition,
            isValid,
            index,
            key));
  }

  private long allocateOid(ClassEntry owner, String partName) {
    long hash =
        Hashing.absorbValue(
            Hashing.SEED, ByteString.encodeUtf8(owner.relation().name() + " " + partName));
    long oid;
    do {
      oid = FIRST_HASHED_OID + Math.floorMod(hash++, FIRST_HASHED_OID);
    } while (!hashedOids.add(oid));
    return oid;
  }
}

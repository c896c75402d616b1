package io.lepanto.catalog.system;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.parser.Identifiers;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.AccessPrinter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as PostgreSQL's objects. OIDs derive from the catalog's own ids: a table has its
 * table id, a view its version, and an index the id of its hidden table.
 */
record DatabaseState(SystemContext context) {
  static final String OWNER_NAME = "lepanto";
  static final long OWNER_OID = 10;
  static final Map<String, Long> NAMESPACE_OIDS =
      Map.of(Catalog.SYSTEM_SCHEMA, 11L, Catalog.USER_SCHEMA, 2200L, "information_schema", 13_000L);

  private static final long FIRST_SYSTEM_TABLE_OID = 12_000;
  private static final long PRIMARY_KEY_OID_OFFSET = 1L << 30;
  private static final int CHECK_INDEX_BITS = 32;

  /** A row of pg_class. {@code kind} is r for a table, v for a view and i for an index. */
  record ClassEntry(
      long oid,
      String schema,
      String name,
      String kind,
      List<ColumnDescriptor> columns,
      @Nullable Relation relation,
      long ownerId) {
    @Nullable TableDescriptor findTable() {
      return relation instanceof TableDescriptor table ? table : null;
    }

    boolean hasIndex() {
      return relation instanceof TableDescriptor table && !listTableIndexes(table).isEmpty();
    }
  }

  /** A column, numbered from 1. A hidden column is shown as dropped. */
  record Attribute(ClassEntry owner, int number, ColumnDescriptor column) {}

  /** A constraint. {@code type} is p for a primary key, u for UNIQUE and c for CHECK. */
  record Constraint(
      long oid,
      TableDescriptor table,
      String name,
      String type,
      List<Integer> columnIndexes,
      String condition) {
    boolean isKey() {
      return !type.equals("c");
    }

    List<Integer> getColumnNumbers() {
      return columnIndexes.stream().map(index -> index + 1).toList();
    }

    List<ColumnDescriptor> getColumns() {
      return columnIndexes.stream().map(table.columns()::get).toList();
    }

    String getTypeName() {
      return switch (type) {
        case "p" -> "PRIMARY KEY";
        case "u" -> "UNIQUE";
        default -> "CHECK";
      };
    }

    String formatDefinition() {
      return getTypeName()
          + " "
          + (isKey() ? formatColumns(table, columnIndexes) : "(" + condition + ")");
    }
  }

  /** A row of pg_index. The {@code key} of an index that is no constraint has the type i. */
  record IndexEntry(
      Constraint key, boolean isUnique, boolean isValid, List<Integer> includedColumns) {
    List<Integer> listColumnIndexes() {
      return Stream.concat(key.columnIndexes().stream(), includedColumns.stream()).toList();
    }

    List<ColumnDescriptor> getColumns() {
      return listColumnIndexes().stream().map(key.table().columns()::get).toList();
    }

    String formatDefinition(boolean isSchemaQualified) {
      return "CREATE %sINDEX %s ON %s%s USING btree %s%s"
          .formatted(
              isUnique ? "UNIQUE " : "",
              Identifiers.quoteIdentifier(key.name()),
              isSchemaQualified ? Catalog.USER_SCHEMA + "." : "",
              Identifiers.quoteIdentifier(key.table().name()),
              formatColumns(key.table(), key.columnIndexes()),
              includedColumns.isEmpty()
                  ? ""
                  : " INCLUDE " + formatColumns(key.table(), includedColumns));
    }
  }

  private static String formatColumns(TableDescriptor table, List<Integer> columnIndexes) {
    return columnIndexes.stream()
        .map(index -> Identifiers.quoteIdentifier(table.columns().get(index).name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  Catalog catalog() {
    return context.getCatalog();
  }

  AccessPolicy policy() {
    return context.getCatalog().getPolicy();
  }

  Map<String, String> settings() {
    return context.getSettings();
  }

  long getOwnerId(Relation relation) {
    return policy().getAccessList(relation.name()).ownerId();
  }

  String getOwnerName(Relation relation) {
    return new AccessPrinter(policy()).getRoleName(getOwnerId(relation));
  }

  /** Returns the access list of a column or of the whole relation, or null if it has none. */
  @Nullable List<String> listAccessItems(ClassEntry entry, int columnIndex) {
    return entry.schema().equals(Catalog.USER_SCHEMA) && entry.relation() != null
        ? new AccessPrinter(policy()).formatItems(entry.name(), columnIndex)
        : null;
  }

  Stream<ClassEntry> listClasses() {
    List<ClassEntry> classes = new ArrayList<>();
    for (SystemTable table : SystemTables.listTables()) {
      long oid = FIRST_SYSTEM_TABLE_OID + classes.size();
      classes.add(
          new ClassEntry(
              oid, table.schema(), table.name(), "v", table.columns(), table, OWNER_OID));
    }
    for (Relation relation : catalog().listUserRelations()) {
      if (relation instanceof TableDescriptor table) {
        classes.add(createUserClass(table.schema().tableId(), "r", table));
      } else if (relation instanceof ViewDescriptor view) {
        classes.add(createUserClass(view.version(), "v", view));
      }
    }
    return Stream.concat(classes.stream(), listIndexes().map(this::createIndexClass));
  }

  Stream<Attribute> listAttributes() {
    return listClasses()
        .flatMap(
            entry ->
                IntStream.range(0, entry.columns().size())
                    .mapToObj(
                        index -> new Attribute(entry, index + 1, entry.columns().get(index))));
  }

  Stream<Constraint> listConstraints() {
    return Stream.concat(listKeys(), listTables().flatMap(DatabaseState::listChecks));
  }

  Stream<Constraint> listKeys() {
    return listIndexes().map(IndexEntry::key).filter(key -> !key.type().equals("i"));
  }

  Stream<ViewDescriptor> listViews() {
    return listRelations(ViewDescriptor.class);
  }

  Stream<TableDescriptor> listTables() {
    return listRelations(TableDescriptor.class);
  }

  /** Returns every scalar type and its array type. */
  static Stream<DataType> listTypes() {
    return Stream.of(TypeKind.values())
        .filter(kind -> kind != TypeKind.ARRAY && kind != TypeKind.UNKNOWN)
        .map(DataType::of)
        .flatMap(type -> Stream.of(type, DataType.createArray(type)));
  }

  private <T extends Relation> Stream<T> listRelations(Class<T> type) {
    return catalog().listUserRelations().stream().filter(type::isInstance).map(type::cast);
  }

  Stream<IndexEntry> listIndexes() {
    return listTables().flatMap(table -> listTableIndexes(table).stream());
  }

  private static List<IndexEntry> listTableIndexes(TableDescriptor table) {
    List<IndexEntry> entries = new ArrayList<>();
    if (table.hasPrimaryKey()) {
      Constraint key =
          new Constraint(
              PRIMARY_KEY_OID_OFFSET + table.version(),
              table,
              table.primaryKeyName(),
              "p",
              table.schema().keyColumns(),
              "");
      entries.add(new IndexEntry(key, true, true, List.of()));
    }
    Set<String> names = new HashSet<>();
    for (IndexDescriptor index : table.indexes()) {
      // The replacement that REINDEX is building follows its original, and is not shown.
      if (names.add(index.getName())) {
        String type = index.kind() == IndexDescriptor.Kind.CONSTRAINT ? "u" : "i";
        Constraint key =
            new Constraint(index.getId(), table, index.getName(), type, index.columns(), "");
        entries.add(
            new IndexEntry(key, index.isUnique(), index.isValid(), index.includedColumns()));
      }
    }
    return entries;
  }

  private static Stream<Constraint> listChecks(TableDescriptor table) {
    return IntStream.range(0, table.checks().size())
        .mapToObj(
            index -> {
              TableDescriptor.CheckConstraint check = table.checks().get(index);
              long oid = (index + 1L) << CHECK_INDEX_BITS | table.version();
              return new Constraint(oid, table, check.name(), "c", List.of(), check.conditionSql());
            });
  }

  private ClassEntry createUserClass(long oid, String kind, Relation relation) {
    return new ClassEntry(
        oid,
        Catalog.USER_SCHEMA,
        relation.name(),
        kind,
        relation.columns(),
        relation,
        getOwnerId(relation));
  }

  private ClassEntry createIndexClass(IndexEntry index) {
    Constraint key = index.key();
    return new ClassEntry(
        key.oid(),
        Catalog.USER_SCHEMA,
        key.name(),
        "i",
        index.getColumns(),
        null,
        getOwnerId(key.table()));
  }
}

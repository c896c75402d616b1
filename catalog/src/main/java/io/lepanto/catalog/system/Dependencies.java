package io.lepanto.catalog.system;

import static java.util.Objects.requireNonNull;

import io.lepanto.sql.analyzer.StoredSqlPrinter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Derives the rows of pg_depend, by which clients order the creation and removal of objects. */
final class Dependencies {
  /** An object by its system table and its OID, or one column of a relation. */
  record Address(String tableName, long oid, int columnNumber) {
    Address(ClassEntry entry) {
      this("pg_class", entry.oid(), 0);
    }

    Address(Attribute attribute) {
      this("pg_class", attribute.owner().oid(), attribute.getNumber());
    }

    Address(ConstraintEntry constraint) {
      this("pg_constraint", constraint.oid(), 0);
    }

    long getTableOid() {
      return CatalogObjects.getSystemTableOid(tableName);
    }
  }

  record Dependency(Address dependent, Address referenced, String type) {}

  /** Dropping the referenced object needs CASCADE. */
  private static final String NORMAL = "n";

  /** The dependent object is dropped together with the referenced one. */
  private static final String AUTOMATIC = "a";

  /** The dependent object is a part of the referenced one. */
  private static final String INTERNAL = "i";

  private final Stream.Builder<Dependency> rows = Stream.builder();
  private final Map<String, Address> primaryKeysByTableName = new HashMap<>();

  private Dependencies() {}

  static Stream<Dependency> listDependencies(CatalogObjects objects) {
    Dependencies dependencies = new Dependencies();
    objects.listConstraints().forEach(dependencies::addConstraint);
    dependencies.addRelations(objects);
    dependencies.addStoredSql(objects);
    return dependencies.rows.build().distinct();
  }

  private void addConstraint(ConstraintEntry constraint) {
    Address address = new Address(constraint);
    addColumns(address, constraint.table(), constraint.columnIndexes(), AUTOMATIC);
    IndexEntry index = constraint.index();
    if (index != null && constraint.foreignKey() != null) {
      addColumns(address, index.table(), index.keyColumns(), NORMAL);
      addRow(address, new Address(index.entry()), NORMAL);
    } else if (index != null) {
      addRow(new Address(index.entry()), address, INTERNAL);
      if (index.isPrimary()) {
        primaryKeysByTableName.put(index.table().relation().name(), address);
      }
    }
  }

  private void addRelations(CatalogObjects objects) {
    objects
        .listClasses()
        .filter(entry -> entry.isUserDefined() && entry.kind() != ClassEntry.Kind.INDEX)
        .forEach(
            entry ->
                addRow(
                    new Address(entry),
                    new Address("pg_namespace", entry.getNamespace().oid(), 0),
                    NORMAL));
    objects
        .listIndexes()
        .filter(index -> !index.isConstraint())
        .forEach(
            index ->
                addColumns(
                    new Address(index.entry()), index.table(), index.keyColumns(), AUTOMATIC));
    objects
        .listSequences()
        .forEach(
            sequence -> {
              if (sequence.owner() != null) {
                addRow(
                    new Address(sequence.entry()),
                    new Address(sequence.owner()),
                    sequence.isIdentity() ? INTERNAL : AUTOMATIC);
              }
            });
  }

  private void addStoredSql(CatalogObjects objects) {
    StoredSqlPrinter printer = objects.createPrinter();
    for (CatalogObjects.DefaultEntry entry : objects.listDefaults().toList()) {
      Address address = new Address("pg_attrdef", entry.oid(), 0);
      addRow(address, new Address(entry.attribute()), AUTOMATIC);
      printer
          .listSequences(requireNonNull(entry.attribute().getColumn().defaultSql()))
          .forEach(name -> addRow(address, new Address(objects.getClass(name)), NORMAL));
    }
    for (CatalogObjects.RuleEntry rule : objects.listRules().toList()) {
      Address address = new Address("pg_rewrite", rule.oid(), 0);
      addRow(address, new Address(rule.entry()), INTERNAL);
      rule.view()
          .dependencies()
          .forEach(
              read ->
                  addColumns(
                      address, objects.getClass(read.relationName()), read.usedColumns(), NORMAL));
      printer.listTablesGroupedByKey(rule.view()).stream()
          .flatMap(name -> Stream.ofNullable(primaryKeysByTableName.get(name)))
          .forEach(key -> addRow(address, key, NORMAL));
    }
  }

  /** Without columns, the dependency is on the whole {@code relation}. */
  private void addColumns(
      Address dependent, ClassEntry relation, List<Integer> columnIndexes, String type) {
    if (columnIndexes.isEmpty()) {
      addRow(dependent, new Address(relation), type);
    }
    columnIndexes.forEach(
        index -> addRow(dependent, new Address(new Attribute(relation, index)), type));
  }

  private void addRow(Address dependent, Address referenced, String type) {
    rows.add(new Dependency(dependent, referenced, type));
  }
}

package io.lepanto.session.backup;

import static io.lepanto.sql.parser.Identifiers.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.CheckConstraint;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.TableProperties;
import io.lepanto.sql.catalog.Validity;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.parser.CatalogSql;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Formats the statements that recreate the tables and views of a catalog.
 *
 * <p>A view is stored as SQL text, in which {@code *} means the columns that existed when the view
 * was defined. So each relation first receives only the columns that its oldest dependent view saw,
 * and gains the others after that view is defined. A view that must exist before its own definition
 * starts as a placeholder with the right columns.
 */
final class DefinitionPrinter {
  private final Map<String, Relation> relationsByName = new TreeMap<>();
  private final Map<String, Integer> definedColumnCounts = new HashMap<>();
  private final Set<String> keyedTableNames = new HashSet<>();
  private final Set<String> identityNames = new HashSet<>();
  private final List<String> statements = new ArrayList<>();

  private DefinitionPrinter(Catalog catalog) {
    for (Relation relation : catalog.listUserRelations()) {
      relationsByName.put(relation.name(), relation);
      if (relation instanceof TableDescriptor table) {
        table.properties().ownedSequences().stream()
            .filter(owned -> owned.identity() != TableProperties.Identity.NONE)
            .forEach(owned -> identityNames.add(owned.name()));
      }
    }
  }

  static List<String> formatDefinitions(Catalog catalog) {
    DefinitionPrinter printer = new DefinitionPrinter(catalog);
    List<ViewDescriptor> views = new ArrayList<>();
    List<TableDescriptor> tables = new ArrayList<>();
    for (Relation relation : printer.relationsByName.values()) {
      switch (relation) {
        case ViewDescriptor view -> views.add(view);
        case TableDescriptor table -> tables.add(table);
        case SequenceDescriptor sequence -> printer.defineSequence(sequence);
        case SystemTable _ ->
            throw new IllegalArgumentException("not a user relation: " + relation);
      }
    }
    printer.defineViews(views);
    tables.forEach(printer::attachSequences);
    tables.forEach(printer::finishTable);
    tables.forEach(printer::addForeignKeys);
    return printer.statements;
  }

  /** Defines each view before those that saw more columns of a relation that both use. */
  private void defineViews(List<ViewDescriptor> views) {
    List<ViewDescriptor> remaining = views;
    while (!remaining.isEmpty()) {
      Map<String, Integer> minCounts = new HashMap<>();
      for (ViewDescriptor view : remaining) {
        getColumnCounts(view).forEach((name, count) -> minCounts.merge(name, count, Math::min));
      }
      List<ViewDescriptor> postponed = new ArrayList<>();
      for (ViewDescriptor view : remaining) {
        if (minCounts.entrySet().containsAll(getColumnCounts(view).entrySet())) {
          defineView(view);
        } else {
          postponed.add(view);
        }
      }
      if (postponed.size() == remaining.size()) {
        throw new IllegalStateException("views have no order of definition: " + postponed);
      }
      remaining = postponed;
    }
  }

  /** Returns the column count of the view and of each user relation, as the view saw it. */
  private Map<String, Integer> getColumnCounts(ViewDescriptor view) {
    Map<String, Integer> counts = new TreeMap<>();
    for (ViewDescriptor.Dependency dependency : view.dependencies()) {
      if (relationsByName.containsKey(dependency.relationName())) {
        counts.put(dependency.relationName(), dependency.columnCount());
      }
    }
    counts.put(view.name(), view.columns().size());
    return counts;
  }

  private void defineView(ViewDescriptor view) {
    getColumnCounts(view)
        .forEach(
            (name, count) -> {
              if (!name.equals(view.name())) {
                defineColumns(requireNonNull(relationsByName.get(name)), count);
              }
            });
    addView(view.name(), view.columns(), view.querySql());
  }

  private void addView(String name, List<ColumnDescriptor> columns, String querySql) {
    statements.add(
        "CREATE OR REPLACE VIEW %s %s AS %s"
            .formatted(quoteIdentifier(name), formatNames(columns.stream()), querySql));
    definedColumnCounts.put(name, columns.size());
  }

  /**
   * Makes {@code relation} exist with its first {@code minColumnCount} columns, and a visible one.
   */
  private void defineColumns(Relation relation, int minColumnCount) {
    int columnCount =
        Math.max(
            minColumnCount,
            1 + (int) relation.columns().stream().takeWhile(ColumnDescriptor::isHidden).count());
    int definedCount = definedColumnCounts.getOrDefault(relation.name(), 0);
    if (definedCount >= columnCount) {
      return;
    }
    List<ColumnDescriptor> newColumns = relation.columns().subList(definedCount, columnCount);
    if (!(relation instanceof TableDescriptor table)) {
      List<ColumnDescriptor> columns = relation.columns().subList(0, columnCount);
      String values =
          columns.stream()
              .map(column -> "CAST(NULL AS %s)".formatted(column.type().formatDeclaration()))
              .collect(Collectors.joining(", "));
      addView(relation.name(), columns, "SELECT " + values);
    } else if (definedCount == 0) {
      Stream<String> elements = formatColumns(newColumns);
      if (table.hasPrimaryKey() && Collections.max(table.schema().keyColumns()) < columnCount) {
        elements = Stream.concat(elements, Stream.of(formatPrimaryKey(table)));
        keyedTableNames.add(table.name());
      }
      statements.add(
          "CREATE TABLE %s (%s)%s"
              .formatted(
                  quoteIdentifier(table.name()),
                  elements.collect(Collectors.joining(", ")),
                  formatDistribution(table, columnCount)));
    } else {
      formatColumns(newColumns).forEach(column -> alterTable(table, "ADD COLUMN " + column));
    }
    definedColumnCounts.put(relation.name(), columnCount);
  }

  /** Defines a sequence, unless an identity column does that. */
  private void defineSequence(SequenceDescriptor sequence) {
    definedColumnCounts.put(sequence.name(), sequence.columns().size());
    if (!identityNames.contains(sequence.name())) {
      statements.add(
          "CREATE SEQUENCE %s AS %s %s"
              .formatted(
                  quoteIdentifier(sequence.name()),
                  sequence.parameters().type(),
                  sequence.parameters().formatSql()));
    }
  }

  private void attachSequences(TableDescriptor table) {
    defineColumns(table, table.columns().size());
    for (TableProperties.OwnedSequence owned : table.properties().ownedSequences()) {
      String name = CatalogSql.formatQualifiedName(owned.name());
      String column = quoteIdentifier(table.columns().get(owned.columnIndex()).name());
      if (identityNames.contains(owned.name())
          && relationsByName.get(owned.name()) instanceof SequenceDescriptor sequence) {
        alterTable(
            table,
            "ALTER COLUMN %s ADD GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)"
                .formatted(
                    column,
                    owned.identity().name().replace('_', ' '),
                    name,
                    sequence.parameters().formatSql()));
      } else {
        statements.add(
            "ALTER SEQUENCE %s OWNED BY %s.%s"
                .formatted(name, CatalogSql.formatQualifiedName(table.name()), column));
      }
    }
  }

  private void addForeignKeys(TableDescriptor table) {
    for (ForeignKey key : table.withoutPendingParts(table).properties().foreignKeys()) {
      addConstraint(
          table,
          key.name(),
          CatalogSql.formatForeignKey(
              key,
              table,
              requireNonNull(relationsByName.get(key.parentName())),
              CatalogSql.formatQualifiedName(key.parentName())));
    }
  }

  private void finishTable(TableDescriptor table) {
    // The pattern stops compiling when a table gains a property that a backup would omit.
    if (table
        instanceof
        TableDescriptor(
            _,
            _,
            _,
            _,
            _,
            List<CheckConstraint> checks,
            List<IndexDescriptor> indexes,
            _,
            TableProperties(_, _, _))) {
      if (table.hasPrimaryKey() && !keyedTableNames.contains(table.name())) {
        alterTable(table, "ADD " + formatPrimaryKey(table));
      }
      for (ColumnDescriptor column : table.columns()) {
        // SET DEFAULT accepts expressions that a column definition does not.
        if (column.defaultSql() != null && !column.isHidden()) {
          alterTable(
              table,
              "ALTER COLUMN %s SET DEFAULT %s"
                  .formatted(quoteIdentifier(column.name()), column.defaultSql()));
        }
      }
      indexes.stream().filter(IndexDescriptor::isValid).forEach(index -> addIndex(table, index));
      for (CheckConstraint check : checks) {
        if (check.validity() != Validity.PENDING) {
          String suffix = check.validity() == Validity.VALID ? "" : " NOT VALID";
          addConstraint(
              table, check.name(), "CHECK (%s)%s".formatted(check.conditionSql(), suffix));
        }
      }
    }
  }

  private void addIndex(TableDescriptor table, IndexDescriptor index) {
    String key = formatKey(table, index.columns());
    if (index.kind() == IndexDescriptor.Kind.CONSTRAINT) {
      addConstraint(table, index.getName(), "UNIQUE " + key);
      return;
    }
    statements.add(
        "CREATE %sINDEX %s ON public.%s %s%s"
            .formatted(
                index.isUnique() ? "UNIQUE " : "",
                quoteIdentifier(index.getName()),
                quoteIdentifier(table.name()),
                key,
                index.includedColumns().isEmpty()
                    ? ""
                    : " INCLUDE " + formatKey(table, index.includedColumns())));
  }

  private void addConstraint(TableDescriptor table, String name, String definition) {
    alterTable(table, "ADD CONSTRAINT %s %s".formatted(quoteIdentifier(name), definition));
  }

  private void alterTable(TableDescriptor table, String action) {
    statements.add("ALTER TABLE public.%s %s".formatted(quoteIdentifier(table.name()), action));
  }

  /** Without a clause, a table is distributed at random until it receives a primary key. */
  private static String formatDistribution(TableDescriptor table, int columnCount) {
    List<Integer> key = table.schema().distributionColumns();
    if (table.schema().isReplicated()) {
      return " DISTRIBUTED REPLICATED";
    }
    return key.stream()
            .allMatch(index -> index < columnCount && !table.columns().get(index).isHidden())
        ? " DISTRIBUTED BY " + formatKey(table, key)
        : "";
  }

  private static Stream<String> formatColumns(List<ColumnDescriptor> columns) {
    return columns.stream()
        .filter(column -> !column.isHidden())
        .map(DefinitionPrinter::formatColumn);
  }

  private static String formatColumn(ColumnDescriptor column) {
    return switch (column) {
      case ColumnDescriptor(String name, DataType type, boolean isNullable, _, _) ->
          "%s %s%s"
              .formatted(
                  quoteIdentifier(name), type.formatDeclaration(), isNullable ? "" : " NOT NULL");
    };
  }

  private static String formatPrimaryKey(TableDescriptor table) {
    return "CONSTRAINT %s PRIMARY KEY %s"
        .formatted(
            quoteIdentifier(table.primaryKeyName()), formatKey(table, table.schema().keyColumns()));
  }

  private static String formatKey(TableDescriptor table, List<Integer> columnIndexes) {
    return formatNames(columnIndexes.stream().map(table.columns()::get));
  }

  private static String formatNames(Stream<ColumnDescriptor> columns) {
    return columns
        .map(column -> quoteIdentifier(column.name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }
}

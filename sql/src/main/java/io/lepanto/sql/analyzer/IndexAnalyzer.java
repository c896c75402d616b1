package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.KeyTypes;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns CREATE INDEX, DROP INDEX or REINDEX into catalog changes. An index is part of its table's
 * descriptor, but its name is in one namespace with those of all relations.
 */
final class IndexAnalyzer {
  private final AnalysisContext context;
  private final LongSupplier idGenerator;
  private final DefinitionAnalyzer definitions;

  IndexAnalyzer(AnalysisContext context, LongSupplier idGenerator, DefinitionAnalyzer definitions) {
    this.context = context;
    this.idGenerator = idGenerator;
    this.definitions = definitions;
  }

  /** Returns whether CREATE INDEX has used {@code name}. */
  static boolean isIndexName(Catalog catalog, String name) {
    return catalog.listUserRelations().stream()
        .anyMatch(relation -> relation.listIndexNames().contains(name));
  }

  String createIndex(DefinitionStatement.CreateIndex create) {
    TableDescriptor table = getTable(create.table());
    List<Integer> columns = resolveColumns(table, create.columns());
    List<Integer> includedColumns = resolveColumns(table, create.includedColumns());
    for (TableDescriptor.ColumnDescriptor column :
        WritePlanner.selectByIndex(table.columns(), columns)) {
      if (!KeyTypes.isCanonical(column.type())) {
        throw DatabaseException.createUnsupported("an index column of type " + column.type());
      }
    }
    String name = create.name();
    if (name == null) {
      name =
          TableBuilder.generateName(
              table.name(),
              Stream.concat(columns.stream(), includedColumns.stream())
                  .map(table.columns()::get)
                  .toList(),
              "idx",
              candidate -> isNameTaken(candidate, table));
    }
    if (isNameTaken(name, table)) {
      definitions.skipOrFail(
          create.ifNotExists(),
          SqlState.DUPLICATE_TABLE,
          "relation \"" + name + "\" already exists");
    } else {
      IndexDescriptor.Kind kind =
          create.isUnique() ? IndexDescriptor.Kind.UNIQUE : IndexDescriptor.Kind.NON_UNIQUE;
      buildIndexes(table, List.of(new IndexDefinition(name, kind, columns, includedColumns)));
    }
    return "CREATE INDEX";
  }

  String rebuildIndexes(DefinitionStatement.Reindex reindex) {
    RelationName name = reindex.name();
    TableDescriptor table = reindex.isTable() ? getTable(name) : findParent(name);
    if (table == null) {
      throw AnalysisErrors.createUndefinedRelation(name);
    }
    List<IndexDefinition> indexes =
        table.indexes().stream()
            .filter(index -> reindex.isTable() || index.getName().equals(name.name()))
            .map(IndexDefinition::fromDescriptor)
            .distinct()
            .toList();
    buildIndexes(table, indexes);
    return "REINDEX";
  }

  String dropIndexes(DefinitionStatement.DropIndex drop) {
    Set<String> droppedNames = new HashSet<>();
    for (RelationName name : drop.names()) {
      TableDescriptor table = findParent(name);
      if (table == null) {
        definitions.skipOrFail(
            drop.ifExists(),
            SqlState.UNDEFINED_OBJECT,
            "index \"" + name.name() + "\" does not exist");
      } else if (table.listIndexNames().contains(name.name())) {
        droppedNames.add(name.name());
        replaceIndexes(table, droppedNames, List.of());
      } else {
        throw createError(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop index %1$s because constraint %1$s on table %2$s requires it"
                .formatted(name.name(), table.name()));
      }
    }
    return "DROP INDEX";
  }

  private TableDescriptor getTable(RelationName name) {
    Relation relation = context.getRelation(name);
    DefinitionAnalyzer.checkKind(relation, false);
    return (TableDescriptor) relation;
  }

  private static List<Integer> resolveColumns(TableDescriptor table, List<Identifier> names) {
    return names.stream().map(name -> WritePlanner.resolveColumn(table, name)).distinct().toList();
  }

  /** A new index of {@code table} replaces an invalid one that has its name. */
  private boolean isNameTaken(String name, TableDescriptor table) {
    if (table.listIndexNames().contains(name)) {
      return table.listValidIndexes().stream().anyMatch(index -> index.getName().equals(name));
    }
    return context.getCatalog().listUserRelations().stream()
        .anyMatch(relation -> relation.name().equals(name) || hasIndex(relation, name));
  }

  static boolean hasIndex(Relation relation, String name) {
    return relation instanceof TableDescriptor table
        && ((table.hasPrimaryKey() && table.primaryKeyName().equals(name))
            || table.indexes().stream().anyMatch(index -> index.getName().equals(name)));
  }

  /** Returns the table that has the index or key {@code name}, or null. */
  @Nullable TableDescriptor findParent(RelationName name) {
    if (context.findRelation(name) != null) {
      throw createError(SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" is not an index");
    }
    return context.getCatalog().listUserRelations().stream()
        .filter(relation -> hasIndex(relation, name.name()))
        .filter(
            table ->
                name.schema() == null
                    || TemporaryNames.getSchema(table.name()).equals(name.schema()))
        .max(Comparator.comparing(table -> TemporaryNames.isTemporary(table.name())))
        .map(
            table -> getTable(new RelationName(Catalog.USER_SCHEMA, table.name(), name.position())))
        .orElse(null);
  }

  private void buildIndexes(TableDescriptor table, List<IndexDefinition> declared) {
    List<IndexDescriptor> indexes =
        declared.stream()
            .map(index -> index.createDescriptor(table, idGenerator.getAsLong()))
            .toList();
    replaceIndexes(table, declared.stream().map(IndexDefinition::name).toList(), indexes);
    if (!indexes.isEmpty()) {
      definitions.addStagedTable(table, planBuild(table, indexes));
    }
  }

  /** Plans the load of {@code indexes}, and returns {@code table} with them as invalid ones. */
  TableDescriptor planBuild(TableDescriptor table, List<IndexDescriptor> indexes) {
    List<IndexDescriptor> staged = new ArrayList<>(table.indexes());
    PlanNode.Scan scan = context.createScan(table);
    PlanNode plan = scan;
    for (IndexDescriptor index : indexes) {
      List<Column> entry = WritePlanner.selectByIndex(scan.columns(), index.storedColumns());
      plan = new PlanNode.Write(plan, index.table(), List.of(), entry, List.of(), null);
      staged.removeIf(other -> !other.isValid() && other.getName().equals(index.getName()));
      staged.add(index.withValidity(false));
    }
    definitions.setLoad(
        context.createStatement(
            AnalyzedStatement.Command.INSERT, new QueryResult(plan, List.of())));
    return table.withIndexes(staged, table.version());
  }

  private void replaceIndexes(
      TableDescriptor table, Collection<String> removedNames, List<IndexDescriptor> added) {
    Stream<IndexDescriptor> kept =
        table.indexes().stream().filter(index -> !removedNames.contains(index.getName()));
    definitions.addChange(
        table.name(),
        table,
        table.withIndexes(Stream.concat(kept, added.stream()).toList(), idGenerator.getAsLong()));
  }
}

package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.query.SequenceCalls;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.ast.DefinitionStatement.Rename;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.CheckConstraint;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.parser.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Turns a RENAME into catalog changes. No row moves, because storage knows only ids. */
record RenameAnalyzer(
    AnalysisContext context,
    LongSupplier idGenerator,
    DefinitionAnalyzer definitions,
    IndexAnalyzer indexes,
    Rename rename) {

  String renameObject() {
    Relation relation = context.findRelation(rename.relation());
    if (relation == null) {
      renameIndex();
    } else if (rename.command() == Rename.Command.SEQUENCE
        || (relation instanceof SequenceDescriptor
            && rename.column() == null
            && rename.constraint() == null)) {
      renameSequence(SequenceCalls.requireSequence(relation));
    } else {
      DefinitionAnalyzer.checkKind(
          relation, rename.command() == Rename.Command.VIEW || relation instanceof ViewDescriptor);
      if (rename.column() != null) {
        replaceRelation(relation, relation.name(), renameColumn(relation, rename.column()), null);
      } else if (rename.constraint() != null) {
        renameConstraint(relation, rename.constraint());
      } else {
        replaceRelation(relation, resolveNewName(relation), relation.columns(), null);
      }
    }
    return "ALTER " + rename.command();
  }

  private void renameSequence(SequenceDescriptor sequence) {
    if (context.getCatalog().listUserRelations().stream()
        .anyMatch(
            relation ->
                relation instanceof ViewDescriptor view
                    && view.dependencies().stream()
                        .anyMatch(read -> read.relationName().equals(sequence.name())))) {
      throw DatabaseException.createUnsupported("renaming a sequence that a view uses");
    }
    String name = resolveNewName(sequence);
    moveRelation(
        sequence,
        new SequenceDescriptor(
            name,
            idGenerator.getAsLong(),
            sequence.id(),
            sequence.parameters(),
            sequence.origin()));
  }

  private void moveRelation(Relation before, Relation after) {
    definitions.addChange(before.name(), before, null);
    definitions.addChange(after.name(), null, after);
    definitions.getDependents().renameReferences(before.name(), after.name());
  }

  private String resolveNewName(Relation relation) {
    String name =
        TemporaryNames.getQualifier(relation.name())
            + DefinitionAnalyzer.checkNewName(rename.newName());
    checkNameIsFree(name);
    return name;
  }

  private void renameIndex() {
    String name = rename.relation().name();
    TableDescriptor table =
        rename.column() == null && rename.constraint() == null
            ? indexes.findParent(rename.relation())
            : null;
    if (table == null) {
      definitions.skipOrFail(
          rename.ifExists(),
          SqlState.UNDEFINED_TABLE,
          "relation \"" + rename.relation() + "\" does not exist");
    } else if (table.listIndexNames().contains(name)) {
      checkNameIsFree(rename.newName());
      replaceRelation(table, table.name(), table.columns(), name);
    } else {
      renameConstraint(table, name);
    }
  }

  private void renameConstraint(Relation relation, String name) {
    if (!hasConstraint(relation, name)) {
      throw createError(
          SqlState.UNDEFINED_OBJECT,
          "constraint \"%s\" for table \"%s\" does not exist".formatted(name, relation.name()));
    }
    boolean isKey =
        IndexAnalyzer.hasIndex(relation, name) && !relation.listIndexNames().contains(name);
    if (isKey) {
      checkNameIsFree(rename.newName());
    }
    if (hasConstraint(relation, rename.newName())) {
      throw createError(
          SqlState.DUPLICATE_OBJECT,
          "constraint \"%s\" for relation \"%s\" already exists"
              .formatted(rename.newName(), relation.name()));
    }
    replaceRelation(relation, relation.name(), relation.columns(), isKey ? name : null);
  }

  private boolean hasConstraint(Relation relation, String name) {
    return relation instanceof TableDescriptor table
        && new TableBuilder(context, table).hasConstraint(name);
  }

  private List<ColumnDescriptor> renameColumn(Relation relation, Identifier column) {
    int index = WritePlanner.resolveColumn(relation, column);
    if (WritePlanner.findColumn(relation.columns(), rename.newName()) >= 0) {
      throw createError(
          SqlState.DUPLICATE_COLUMN,
          "column \"%s\" of relation \"%s\" already exists"
              .formatted(rename.newName(), relation.name()));
    }
    List<ColumnDescriptor> columns = new ArrayList<>(relation.columns());
    columns.set(index, columns.get(index).withName(rename.newName()));
    return List.copyOf(columns);
  }

  private void checkNameIsFree(String name) {
    if (context.getCatalog().listUserRelations().stream()
        .anyMatch(other -> other.name().equals(name) || IndexAnalyzer.hasIndex(other, name))) {
      throw createError(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
  }

  /** {@code indexName} is the index or key that gets the new name, if any does. */
  private void replaceRelation(
      Relation before, String name, List<ColumnDescriptor> columns, @Nullable String indexName) {
    long version = idGenerator.getAsLong();
    Relation after =
        before instanceof ViewDescriptor view
            ? new ViewDescriptor(name, version, columns, view.querySql(), view.dependencies())
            : renameTable((TableDescriptor) before, name, columns, indexName).withVersion(version);
    if (name.equals(before.name())) {
      definitions.addChange(name, before, after);
    } else {
      moveRelation(before, after);
    }
    definitions.rewriteDependentViews(before, after);
  }

  private TableDescriptor renameTable(
      TableDescriptor before,
      String name,
      List<ColumnDescriptor> columns,
      @Nullable String indexName) {
    TableDescriptor table = before.withoutPendingParts(before);
    List<CheckConstraint> checks = new ArrayList<>();
    for (CheckConstraint check : table.checks()) {
      checks.add(
          new CheckConstraint(
              replaceName(check.name(), rename.constraint()),
              CheckPlanner.replaceColumns(
                  context,
                  table,
                  check.conditionSql(),
                  index -> Identifiers.quoteIdentifier(columns.get(index).name())),
              check.validity()));
    }
    List<IndexDescriptor> renamedIndexes = new ArrayList<>();
    for (IndexDescriptor index : table.indexes()) {
      List<ColumnDescriptor> stored = WritePlanner.selectByIndex(columns, index.storedColumns());
      renamedIndexes.add(
          index.withTable(
              index.table().withNames(name, stored, replaceName(index.getName(), indexName))));
    }
    return table
        .withNames(name, columns, replaceName(table.primaryKeyName(), indexName))
        .withChecks(checks)
        .withForeignKeys(
            table.properties().foreignKeys().stream()
                .map(
                    key ->
                        key.withNames(
                            replaceName(key.name(), rename.constraint()), key.parentName()))
                .toList())
        .withIndexes(renamedIndexes, table.version());
  }

  private String replaceName(String name, @Nullable String oldName) {
    return name.equals(oldName) ? rename.newName() : name;
  }
}

package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;
import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.CatalogChange;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.TableProperties;
import io.lepanto.sql.catalog.TableProperties.OwnedSequence;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor.Dependency;
import io.lepanto.sql.parser.SourceEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Extends the changes of a DDL statement to the relations that depend on what it drops or renames.
 */
record DependentObjects(
    AnalysisContext context, DefinitionAnalyzer definitions, SequenceAnalyzer sequences) {
  /** Drops the sequences whose column or identity the statement has dropped. */
  void dropOwnedSequences() {
    for (CatalogChange change : definitions.listChanges()) {
      for (String name : listOwnedNames(change.before())) {
        if (!listOwnedNames(change.after()).contains(name)) {
          definitions.addChange(name, definitions.findResult(name), null);
        }
      }
    }
  }

  /**
   * Drops the defaults, views and foreign keys that have lost their sequence or their unique key.
   */
  void dropDependents(boolean isCascade) {
    for (CatalogChange change : definitions.listChanges()) {
      if (change.before() instanceof TableDescriptor) {
        dropForeignKeys(change, isCascade);
      } else if (change.before() instanceof SequenceDescriptor && change.after() == null) {
        String subject = "sequence " + change.name();
        sequences.removeOwner(
            change.name(),
            () ->
                createError(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop " + subject + " because an identity column requires it"));
        dropDependentViews(read -> read.relationName().equals(change.name()), subject, isCascade);
        replaceDefaults(
            change.name(),
            (table, column) -> {
              cascadeOrFail(
                  subject,
                  "default value for column %s of table %s".formatted(column.name(), table.name()),
                  isCascade);
              return null;
            });
      }
    }
  }

  /** Makes the foreign keys, owners and defaults that name {@code oldName} name {@code newName}. */
  void renameReferences(String oldName, String newName) {
    UnaryOperator<String> renamer = name -> name.equals(oldName) ? newName : name;
    for (TableDescriptor table : definitions.listResultTables()) {
      TableProperties properties = table.properties();
      definitions.replaceProperties(
          table,
          properties
              .withForeignKeys(
                  properties.foreignKeys().stream()
                      .map(key -> key.withNames(key.name(), renamer.apply(key.parentName())))
                      .toList())
              .withOwnedSequences(
                  properties.ownedSequences().stream()
                      .map(
                          owned ->
                              new OwnedSequence(
                                  renamer.apply(owned.name()),
                                  owned.columnIndex(),
                                  owned.identity()))
                      .toList()));
    }
    if (definitions.findResult(newName) instanceof SequenceDescriptor) {
      replaceDefaults(
          oldName,
          (_, column) ->
              SourceEditor.replaceSequence(
                  requireNonNull(column.defaultSql()),
                  oldName,
                  SequenceAnalyzer.formatLiteral(newName)));
    }
  }

  /** Fails with 2BP01 unless {@code isCascade} allows dropping {@code dependent} too. */
  void cascadeOrFail(String subject, String dependent, boolean isCascade) {
    if (!isCascade) {
      throw createError(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop " + subject + " because other objects depend on it")
          .withField(ErrorField.DETAIL, dependent + " depends on " + subject)
          .withField(ErrorField.HINT, "Use DROP ... CASCADE to drop the dependent objects too.");
    }
    definitions.addNotice("drop cascades to " + dependent);
  }

  /** Drops the views whose GROUP BY is valid only because of the primary key of {@code table}. */
  void dropViewsGroupedByKey(TableDescriptor table, boolean isCascade) {
    StoredSqlPrinter printer = new StoredSqlPrinter(context, Relation::name);
    dropViews(
        view ->
            view.dependencies().stream().anyMatch(read -> read.relationName().equals(table.name()))
                && printer.listTablesGroupedByKey(view).contains(table.name()),
        "constraint %s on table %s".formatted(table.primaryKeyName(), table.name()),
        isCascade);
  }

  void dropDependentViews(Predicate<Dependency> isAffected, String subject, boolean isCascade) {
    dropViews(view -> view.dependencies().stream().anyMatch(isAffected), subject, isCascade);
  }

  private void dropViews(Predicate<ViewDescriptor> isAffected, String subject, boolean isCascade) {
    for (Relation relation : context.getCatalog().listUserRelations()) {
      if (relation instanceof ViewDescriptor view
          && isAffected.test(view)
          && definitions.findResult(view.name()) != null) {
        cascadeOrFail(subject, "view " + view.name(), isCascade);
        definitions.addChange(view.name(), view, null);
        dropDependentViews(
            dependency -> dependency.relationName().equals(view.name()), subject, true);
      }
    }
  }

  private void dropForeignKeys(CatalogChange change, boolean isCascade) {
    for (TableDescriptor child : definitions.listResultTables()) {
      List<ForeignKey> keys = new ArrayList<>();
      for (ForeignKey key : child.properties().foreignKeys()) {
        if (!key.parentName().equals(change.name())
            || (change.after() instanceof TableDescriptor parent
                && key.findUniqueKey(parent) != null)) {
          keys.add(key);
        } else {
          cascadeOrFail(
              (change.after() == null ? "table " : "a unique key of table ") + change.name(),
              "constraint %s on table %s".formatted(key.name(), child.name()),
              isCascade);
        }
      }
      definitions.replaceProperties(child, child.properties().withForeignKeys(keys));
    }
  }

  /** Gives each column whose default uses a sequence the default that {@code replacer} returns. */
  private void replaceDefaults(
      String sequenceName,
      BiFunction<TableDescriptor, ColumnDescriptor, @Nullable String> replacer) {
    for (TableDescriptor table : definitions.listResultTables()) {
      // A name in a default means a sequence in the table's own schema, or else a permanent one.
      String ownName =
          TemporaryNames.getQualifier(table.name()) + TemporaryNames.removeSchema(sequenceName);
      if (!ownName.equals(sequenceName)
          && (TemporaryNames.isTemporary(sequenceName)
              || definitions.findResult(ownName) != null)) {
        continue;
      }
      List<ColumnDescriptor> columns =
          table.columns().stream()
              .map(
                  column ->
                      SourceEditor.usesSequence(column.defaultSql(), sequenceName)
                          ? new ColumnDescriptor(
                              column.name(),
                              column.type(),
                              column.isNullable(),
                              replacer.apply(table, column),
                              false)
                          : column)
              .toList();
      definitions.replaceTable(
          table, table.withNames(table.name(), columns, table.primaryKeyName()));
    }
  }

  static List<String> listOwnedNames(@Nullable Relation relation) {
    return relation instanceof TableDescriptor table
        ? table.properties().ownedSequences().stream().map(OwnedSequence::name).toList()
        : List.of();
  }
}

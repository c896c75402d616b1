package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.ast.DefinitionStatement.Truncate;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableProperties.CommitAction;
import io.lepanto.sql.catalog.TemporaryNames;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Turns TRUNCATE, DISCARD TEMP or the ON COMMIT clauses into catalog changes. */
record TruncateAnalyzer(
    AnalysisContext context,
    LongSupplier idGenerator,
    DefinitionAnalyzer definitions,
    SequenceAnalyzer sequences) {
  String truncateTables(Truncate truncate) {
    List<TableDescriptor> tables = new ArrayList<>();
    for (RelationName name : truncate.names()) {
      Relation relation = context.getRelation(name);
      DefinitionAnalyzer.checkKind(relation, false);
      tables.add((TableDescriptor) relation);
    }
    for (int index = 0; index < tables.size(); index++) {
      String parentName = tables.get(index).name();
      for (TableDescriptor child : definitions.listResultTables()) {
        if (child.properties().foreignKeys().stream()
                .anyMatch(key -> key.parentName().equals(parentName))
            && !tables.contains(child)) {
          if (!truncate.isCascade()) {
            throw createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot truncate a table referenced in a foreign key constraint")
                .withField(
                    ErrorField.DETAIL,
                    "Table \"%s\" references \"%s\".".formatted(child.name(), parentName));
          }
          definitions.addNotice("truncate cascades to table \"" + child.name() + "\"");
          tables.add(child);
        }
      }
    }
    for (TableDescriptor table : tables) {
      truncateTable(table);
      if (truncate.restartsIdentity()) {
        DependentObjects.listOwnedNames(table).forEach(sequences::restartSequence);
      }
    }
    return "TRUNCATE TABLE";
  }

  private void truncateTable(TableDescriptor table) {
    TableBuilder builder = new TableBuilder(context, table);
    builder.requestNewStorage();
    definitions.addChange(table.name(), table, builder.buildTable(idGenerator));
  }

  String discardTemporary(boolean isCommit) {
    for (Relation relation : context.getCatalog().listUserRelations()) {
      CommitAction action =
          relation instanceof TableDescriptor table
              ? table.properties().commitAction()
              : CommitAction.PRESERVE_ROWS;
      if (isCommit ? action == CommitAction.DROP : TemporaryNames.isTemporary(relation.name())) {
        definitions.addChange(relation.name(), relation, null);
      } else if (action == CommitAction.DELETE_ROWS) {
        truncateTable((TableDescriptor) relation);
      }
    }
    return "DISCARD TEMP";
  }
}

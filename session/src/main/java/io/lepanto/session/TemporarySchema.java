package io.lepanto.session;

import io.lepanto.catalog.CatalogSnapshot;
import io.lepanto.catalog.CatalogWriter;
import io.lepanto.catalog.TemporarySchemas;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.CatalogChange;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableProperties;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.transaction.Transaction;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The committed temporary relations of one session. No cache of the catalog holds them, so their
 * DDL invalidates nothing on other nodes. The event loop changes it, and workers read it.
 */
final class TemporarySchema {
  private record View(CatalogSnapshot permanent, CatalogSnapshot combined) {}

  private final String qualifier;
  private final Map<String, Relation> relationsByName = new LinkedHashMap<>();
  private @Nullable View lastView;
  private volatile boolean mayHaveRelations;

  TemporarySchema(String qualifier) {
    this.qualifier = qualifier;
  }

  static boolean isTemporary(CatalogChange change) {
    return TemporaryNames.isTemporary(change.name());
  }

  synchronized CatalogSnapshot addTo(CatalogSnapshot permanent) {
    if (relationsByName.isEmpty()) {
      return permanent.withTemporarySchema(qualifier, Map.of());
    } else if (lastView == null || !lastView.permanent.equals(permanent)) {
      lastView = new View(permanent, permanent.withTemporarySchema(qualifier, relationsByName));
    }
    return lastView.combined;
  }

  /** Notes changes that may commit, even if the session never learns of that. */
  void expectChanges(List<CatalogChange> changes) {
    if (changes.stream().anyMatch(TemporarySchema::isTemporary)) {
      mayHaveRelations = true;
    }
  }

  synchronized void commitChanges(List<CatalogChange> changes) {
    for (CatalogChange change : changes) {
      if (isTemporary(change)) {
        relationsByName.compute(change.name(), (_, _) -> change.after());
        lastView = null;
      }
    }
  }

  /** Returns whether a table may need work at the commit of a transaction with {@code changes}. */
  synchronized boolean hasCommitAction(List<CatalogChange> changes) {
    return mayHaveRelations
        && Stream.concat(
                relationsByName.values().stream(), changes.stream().map(CatalogChange::after))
            .anyMatch(
                relation ->
                    relation instanceof TableDescriptor table
                        && table.properties().commitAction()
                            != TableProperties.CommitAction.PRESERVE_ROWS);
  }

  /** Drops or empties the tables that have an ON COMMIT clause, in {@code session}. */
  static CompletableFuture<?> runCommitActions(
      SessionServices services, SessionTransaction session) {
    Transaction transaction = session.openTransaction();
    return Worker.startTask(
        services.environment(),
        () -> {
          CatalogWriter writer = services.catalogWriter();
          AnalyzedDefinition definition =
              services
                  .compiler()
                  .getAnalyzer()
                  .analyzeDefinition(
                      new DefinitionStatement.DiscardTemporary(true),
                      session.viewCatalog(CatalogSnapshot.EMPTY),
                      writer::allocateId);
          writer.beginDefinition(transaction, definition);
          session.addCatalogChanges(definition);
          writer.finishDefinition(transaction, definition);
          return definition;
        });
  }

  /** Returns {@code error} with the names of relations as the client knows them. */
  ErrorReport removeQualifier(ErrorReport error) {
    Map<ErrorField, String> fields = new EnumMap<>(ErrorField.class);
    error.fields().forEach((field, text) -> fields.put(field, text.replace(qualifier, "")));
    return new ErrorReport(error.sqlState(), error.message().replace(qualifier, ""), fields);
  }

  /** Ends the schema. */
  void dropRelations(TemporarySchemas schemas) {
    if (mayHaveRelations) {
      schemas.dropRelations(qualifier);
    }
  }
}

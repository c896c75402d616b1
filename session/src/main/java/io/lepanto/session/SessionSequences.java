package io.lepanto.session;

import io.lepanto.catalog.CatalogSnapshot;
import io.lepanto.catalog.RelationVersion;
import io.lepanto.catalog.SequenceScope;
import io.lepanto.catalog.StatementSequences;
import io.lepanto.keyed.Invocation;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.CatalogChange;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.parser.CatalogSql;
import io.lepanto.sql.security.Principal;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.protocol.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A session's use of sequences. It keeps the results of {@code currval} and {@code lastval}. */
final class SessionSequences {
  private final SessionServices services;

  /**
   * Immutable, so that a statement or a transaction that runs again can start from the same values.
   */
  private volatile Map<Long, Long> sessionValues = Map.of();

  SessionSequences(SessionServices services) {
    this.services = services;
  }

  Map<Long, Long> getValues() {
    return sessionValues;
  }

  void setValues(Map<Long, Long> values) {
    sessionValues = values;
  }

  private synchronized void addValues(StatementSequences.Effects effects) {
    Map<Long, Long> values = new HashMap<>(sessionValues);
    values.putAll(effects.sessionValues());
    sessionValues = values;
  }

  /**
   * Evaluates the sequence functions of a keyed statement, on the event loop and in statement
   * order.
   */
  CompletableFuture<Invocation> drawValues(
      SessionState state, CompiledQuery query, Invocation invocation) {
    SessionTransaction transaction = state.getTransaction();
    return state
        .registerCancellable(services.catalogCache().getCatalog().copy())
        .thenCompose(
            committed -> {
              CatalogSnapshot catalog = transaction.viewCatalog(committed);

              SequenceScope scope =
                  createScope(query, catalog, transaction.getRole().id(), transaction.isReadOnly());
              return evaluateWithRefills(
                  state, invocation, new StatementSequences(services.sequences(), scope, false));
            });
  }

  SequenceScope createScope(
      CompiledQuery query, CatalogSnapshot catalog, long roleId, boolean isReadOnly) {
    catalog.checkVersions(query.relations());
    PlanFeatures features = query.features();
    Map<String, SequenceDescriptor> sequences = features.getSequences();
    if (features.needsWorkerForSequences()) {
      sequences = new HashMap<>();
      addSequences(catalog.listUserRelations(), sequences);
    }
    Principal principal = catalog.getPolicy().resolvePrincipal(roleId);
    Map<String, SequenceScope.Entry> entries = new HashMap<>(2);
    sequences.forEach(
        (name, sequence) ->
            entries.put(
                name, SequenceScope.Entry.create(sequence, catalog.getPolicy(), principal)));
    return new SequenceScope(entries, sessionValues, isReadOnly);
  }

  /** Applies what a dataflow has drawn, and returns the changes for its calls of setval. Blocks. */
  List<CatalogChange> applyEffects(
      StatementSequences.Effects effects,
      SequenceScope scope,
      CompiledQuery query,
      Transaction transaction) {
    addValues(effects);
    Map<String, Relation> sequencesByName = new HashMap<>();
    List<Relation> used = new ArrayList<>();
    for (SequenceScope.Entry entry : scope.entriesByName().values()) {
      sequencesByName.put(entry.sequence().name(), entry.sequence());
      if (effects.sessionValues().containsKey(entry.sequence().id())) {
        used.add(entry.sequence());
      }
    }
    // A sequence whose name was computed could not be locked before the statement.
    if (query.features().drawsValues() && query.features().needsWorkerForSequences()) {
      services.catalogWriter().lockRelations(transaction, RelationVersion.listVersions(used));
    }
    return effects.assignments().stream()
        .map(after -> moveOrigin(sequencesByName.get(after.name()), after, after.origin()))
        .toList();
  }

  /**
   * Returns the changes that make each sequence with new parameters continue from its position.
   * {@code definition} must hold its locks, so that the position is final. Blocks.
   */
  List<CatalogChange> continueAlteredSequences(AnalyzedDefinition definition) {
    List<CatalogChange> changes = new ArrayList<>();
    for (CatalogChange change : definition.changes()) {
      if (change.before() instanceof SequenceDescriptor before
          && change.after() instanceof SequenceDescriptor after
          && before.origin().equals(after.origin())
          && !before.parameters().equals(after.parameters())) {
        SequenceDescriptor.Origin position =
            Futures.awaitResult(services.sequences().readPosition(before));
        after.parameters().checkRange("RESTART", position.value());
        changes.add(moveOrigin(after, after, position));
      }
    }
    return changes;
  }

  private CatalogChange moveOrigin(
      @Nullable Relation before, SequenceDescriptor sequence, SequenceDescriptor.Origin position) {
    return new CatalogChange(
        sequence.name(),
        before,
        sequence.withValue(
            position.value(), position.isCalled(), services.catalogWriter().allocateId()));
  }

  private CompletableFuture<Invocation> evaluateWithRefills(
      SessionState state, Invocation invocation, StatementSequences sequences) {
    try {
      Invocation computed = invocation.evaluateSequences(sequences);
      addValues(sequences.getEffects());
      return CompletableFuture.completedFuture(computed);
    } catch (StatementSequences.RefillException empty) {
      return state
          .registerCancellable(empty.awaitRefill())
          .thenCompose(_ -> evaluateWithRefills(state, invocation, sequences));
    }
  }

  static void addSequences(
      Collection<Relation> relations, Map<String, SequenceDescriptor> sequencesByName) {
    for (Relation relation : relations) {
      if (relation instanceof SequenceDescriptor sequence) {
        sequencesByName.put(CatalogSql.formatQualifiedName(sequence.name()), sequence);
      }
    }
  }
}

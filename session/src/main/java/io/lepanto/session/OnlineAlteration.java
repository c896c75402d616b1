package io.lepanto.session;

import static java.util.Objects.requireNonNull;

import io.lepanto.catalog.CatalogSnapshot;
import io.lepanto.catalog.CatalogWriter;
import io.lepanto.catalog.IndexBackfill;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.operator.aggregate.AggregateFunctions;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.CatalogChange;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.Validation;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.protocol.Futures;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the indexes and constraints of a statement while others write their tables. It runs on a
 * worker, and holds no lock for longer than a change of the catalog or a small batch of rows takes.
 *
 * <ol>
 *   <li>It validates the constraints in a snapshot, so that one that cannot hold refuses no write.
 *   <li>It commits the {@linkplain AnalyzedDefinition#stagedTables staged tables}. Every later
 *       write maintains their indexes and enforces their constraints, and no plan relies on either.
 *   <li>An {@link IndexBackfill} adds the entries of the existing rows, and a snapshot confirms
 *       their number. Another snapshot validates the constraints.
 *   <li>The statement's own transaction replaces the staged tables by the final ones.
 * </ol>
 */
final class OnlineAlteration {
  private static final Logger LOGGER = LoggerFactory.getLogger(OnlineAlteration.class);

  /** Runs queries and DDL with the settings of the statement's session. */
  interface Runner {
    /** Returns the only row of {@code plan}, or an empty list if it has none. */
    List<@Nullable Object> queryRow(Transaction reader, Plan plan);

    int getLockTimeoutMillis();

    void runValidation(Transaction reader, Validation validation);

    /** Applies DDL in the statement's transaction, and returns its command tag. */
    String applyDefinition(AnalyzedDefinition definition, CatalogSnapshot analyzed);
  }

  private final SessionServices services;
  private final AnalyzedDefinition definition;
  private final Runner runner;
  private final Map<String, TableDescriptor> stagedTables = new LinkedHashMap<>();

  OnlineAlteration(SessionServices services, AnalyzedDefinition definition, Runner runner) {
    this.services = services;
    this.definition = definition;
    this.runner = runner;
    definition.stagedTables().forEach(table -> stagedTables.put(table.name(), table));
  }

  /** Returns what others see before the statement commits. VALIDATE CONSTRAINT has no such part. */
  List<CatalogChange> listStagingChanges() {
    return definition.changes().stream()
        .map(
            change ->
                new CatalogChange(change.name(), change.before(), stagedTables.get(change.name())))
        .filter(change -> change.after() != null && !change.after().equals(change.before()))
        .toList();
  }

  /**
   * Returns the command tag. After a failure it drops what it has staged, if the cluster permits.
   *
   * @param analyzed the catalog in which the definition was analyzed
   * @param onRollback receives a blocking task to run if {@code statementTransaction} aborts later
   */
  String alterTables(
      CatalogSnapshot analyzed, Transaction statementTransaction, Consumer<Runnable> onRollback) {
    try {
      List<CatalogChange> staging = listStagingChanges();
      if (!staging.isEmpty()) {
        validateConstraints();
        commitChanges(staging, analyzed, runner.getLockTimeoutMillis());
      }
      staging.forEach(this::fillIndexes);
      validateConstraints();
      services.catalogCache().awaitRecovery();
      onRollback.accept(this::dropPendingParts);
      CatalogSnapshot current = readCatalog();
      return runner.applyDefinition(
          new AnalyzedDefinition(
              definition.commandTag(),
              definition.changes().stream().map(change -> rebaseChange(change, current)).toList(),
              definition.dependencies(),
              definition.notices(),
              definition.securityChanges()),
          definition.changes().stream().allMatch(OnlineAlteration::changesOnlyIndexes)
              ? current
              : analyzed);
    } catch (DatabaseException error) {
      statementTransaction.rollback();
      dropPendingParts();
      throw error.getSqlState() == SqlState.UNDEFINED_TABLE ? createConflict() : error;
    }
  }

  private void validateConstraints() {
    for (Validation validation : definition.validations()) {
      IndexBackfill.runTransaction(
          services.transactions(), reader -> runner.runValidation(reader, validation));
    }
  }

  private void fillIndexes(CatalogChange staging) {
    TableDescriptor table = (TableDescriptor) requireNonNull(staging.after());
    for (IndexDescriptor index : listAddedIndexes(staging.before(), table)) {
      new IndexBackfill(
              services.transactions(), services.environment().nodeCount(), table.schema(), index)
          .addEntries();
      IndexBackfill.runTransaction(
          services.transactions(), reader -> verifyIndex(table, index, reader));
    }
  }

  /**
   * Returns {@code change} from the table's current state. A constraint needs the staged version,
   * which proves that it was enforced throughout. An index has an id, so it only needs to exist.
   */
  private CatalogChange rebaseChange(CatalogChange change, CatalogSnapshot catalog) {
    TableDescriptor staged = stagedTables.get(change.name());
    if (staged == null) {
      return change;
    }
    TableDescriptor current = findTable(catalog, staged);
    if (staged.equals(current)) {
      return new CatalogChange(change.name(), current, change.after());
    }
    if (current == null
        || !changesOnlyIndexes(change)
        || !current.indexes().containsAll(listAddedIndexes(change.before(), staged))) {
      throw createConflict();
    }
    List<IndexDescriptor> indexes = new ArrayList<>(current.indexes());
    indexes.removeAll(listAddedIndexes(change.after(), staged));
    indexes.addAll(listAddedIndexes(change.before(), change.after()));
    return new CatalogChange(
        change.name(),
        current,
        current.withIndexes(indexes, services.catalogWriter().allocateId()));
  }

  private static boolean changesOnlyIndexes(CatalogChange change) {
    return change.before() instanceof TableDescriptor before
        && change.after() instanceof TableDescriptor after
        && before.withIndexes(after.indexes(), after.version()).equals(after);
  }

  /** Returns the indexes that only the table {@code after} has. */
  private static List<IndexDescriptor> listAddedIndexes(
      @Nullable Relation before, @Nullable Relation after) {
    List<IndexDescriptor> indexes =
        new ArrayList<>(((TableDescriptor) requireNonNull(after)).indexes());
    indexes.removeAll(((TableDescriptor) requireNonNull(before)).indexes());
    return indexes;
  }

  /**
   * Every entry belongs to a row, so equal counts prove the index complete. A unique index can lack
   * an entry if two rows had its key during the build, and the deletion of one removed the other's
   * entry.
   */
  private void verifyIndex(TableDescriptor table, IndexDescriptor index, Transaction reader) {
    if (!runner
        .queryRow(reader, planCount(table, index.columns()))
        .equals(runner.queryRow(reader, planCount(index.table(), List.of())))) {
      throw createConflict();
    }
  }

  /** Returns a plan that counts the rows in which none of {@code requiredColumns} is NULL. */
  private static Plan planCount(TableDescriptor table, List<Integer> requiredColumns) {
    List<Column> columns = new ArrayList<>();
    table
        .columns()
        .forEach(column -> columns.add(new Column(columns.size(), column.name(), column.type())));
    List<Expression> conditions =
        Expressions.selectReferences(columns, requiredColumns).stream()
            .<Expression>map(value -> new Expression.Not(new Expression.IsNull(value)))
            .toList();
    FunctionSignature count =
        AggregateFunctions.getSignatures().stream()
            .filter(
                function -> function.name().equals("count") && function.argumentTypes().isEmpty())
            .findFirst()
            .orElseThrow();
    AggregateCall call =
        new AggregateCall(
            new Column(columns.size(), "count", DataType.BIGINT),
            count,
            List.of(),
            false,
            null,
            List.of());
    PlanNode scan =
        new PlanNode.Scan(table, columns, List.of(), Expressions.combineConjuncts(conditions));
    return new Plan(List.of(), List.of(), new PlanNode.Aggregate(scan, List.of(), List.of(call)));
  }

  private void dropPendingParts() {
    boolean wasInterrupted = Thread.interrupted();
    try {
      CatalogSnapshot catalog = readCatalog();
      List<CatalogChange> changes = new ArrayList<>();
      for (TableDescriptor staged : stagedTables.values()) {
        TableDescriptor table = findTable(catalog, staged);
        if (table != null && !table.withoutPendingParts(staged).equals(table)) {
          long version = services.catalogWriter().allocateId();
          changes.add(
              new CatalogChange(
                  table.name(), table, table.withoutPendingParts(staged).withVersion(version)));
        }
      }
      if (!changes.isEmpty()) {
        commitChanges(changes, catalog, 0);
      }
    } catch (DatabaseException error) {
      LOGGER.warn(
          "An invalid index or a pending constraint may remain: tables={}, reason={}",
          stagedTables.keySet(),
          error.getMessage());
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void commitChanges(
      List<CatalogChange> changes, CatalogSnapshot analyzed, int lockTimeoutMillis) {
    AnalyzedDefinition change =
        new AnalyzedDefinition(definition.commandTag(), changes, List.of(), List.of(), List.of());
    IndexBackfill.runTransaction(
        services.transactions(),
        transaction -> {
          transaction.setLockTimeout(lockTimeoutMillis);
          services.catalogWriter().beginDefinition(transaction, change);
          CatalogWriter.checkDefinition(change, analyzed, readCatalog());
          services.catalogWriter().finishDefinition(transaction, change);
        });
    Futures.awaitResult(services.catalogCache().invalidateCluster());
  }

  private CatalogSnapshot readCatalog() {
    return Futures.awaitResult(services.catalogCache().refreshCatalog());
  }

  private static @Nullable TableDescriptor findTable(CatalogSnapshot catalog, Relation staged) {
    return catalog.findRelation(Catalog.USER_SCHEMA, staged.name()) instanceof TableDescriptor table
        ? table
        : null;
  }

  private DatabaseException createConflict() {
    return new DatabaseException(
        SqlState.SERIALIZATION_FAILURE,
        "could not add an index or a constraint due to a concurrent change of relation \"%s\""
            .formatted(definition.stagedTables().getFirst().name()));
  }
}

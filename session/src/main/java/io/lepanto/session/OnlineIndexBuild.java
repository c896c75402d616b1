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
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.IndexDescriptor;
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
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the new indexes of a statement while others write their table. It runs on a worker.
 *
 * <ol>
 *   <li>It commits the indexes as invalid. Every later write maintains them, and no plan reads
 *       them.
 *   <li>An {@link IndexBackfill} adds the entries of the existing rows.
 *   <li>It compares the numbers of rows and entries in a snapshot.
 *   <li>The statement's own transaction makes the indexes valid.
 * </ol>
 */
final class OnlineIndexBuild {
  private static final Logger LOGGER = LoggerFactory.getLogger(OnlineIndexBuild.class);

  /** Runs a plan whose result is one bigint. */
  @FunctionalInterface
  interface Counter {
    long countRows(Transaction transaction, Plan plan);
  }

  private final SessionServices services;
  private final AnalyzedDefinition definition;
  private final TableDescriptor original;
  private final List<IndexDescriptor> newIndexes;

  /** {@code definition} changes one table, and only in its indexes. */
  OnlineIndexBuild(SessionServices services, AnalyzedDefinition definition) {
    this.services = services;
    this.definition = definition;
    CatalogChange change = definition.changes().getFirst();
    original = (TableDescriptor) requireNonNull(change.before());
    newIndexes =
        ((TableDescriptor) requireNonNull(change.after()))
            .indexes().stream()
                .filter(index -> !original.indexes().contains(index))
                .map(index -> index.withValidity(false))
                .toList();
  }

  /**
   * Returns the command tag. After a failure it drops the new indexes, if the cluster permits that.
   *
   * @param analyzed the catalog in which the definition was analyzed
   * @param applier applies DDL in the statement's transaction
   */
  String buildIndexes(
      CatalogSnapshot analyzed,
      Counter counter,
      Transaction statementTransaction,
      BiFunction<AnalyzedDefinition, CatalogSnapshot, String> applier) {
    try {
      commitChange(
          replaceIndexes(original, index -> !index.isValid() && isReplaced(index), newIndexes),
          analyzed);
      for (IndexDescriptor index : newIndexes) {
        new IndexBackfill(
                services.transactions(),
                services.environment().nodeCount(),
                original.schema(),
                index)
            .addEntries();
        IndexBackfill.runTransaction(
            services.transactions(), transaction -> verifyIndex(index, transaction, counter));
      }
      CatalogSnapshot catalog = readCatalog();
      TableDescriptor table = findTable(catalog);
      if (table == null || !table.indexes().containsAll(newIndexes)) {
        throw createConflict();
      }
      List<IndexDescriptor> validIndexes =
          newIndexes.stream().map(index -> index.withValidity(true)).toList();
      return applier.apply(replaceIndexes(table, this::isReplaced, validIndexes), catalog);
    } catch (DatabaseException error) {
      statementTransaction.rollback();
      dropNewIndexes();
      throw error.getSqlState() == SqlState.UNDEFINED_TABLE ? createConflict() : error;
    }
  }

  private boolean isReplaced(IndexDescriptor index) {
    return newIndexes.stream().anyMatch(newIndex -> newIndex.getName().equals(index.getName()));
  }

  /**
   * Every entry belongs to a row, so equal counts prove the index complete. A unique index can lack
   * an entry if two rows had its key during the build, and the deletion of one removed the other's
   * entry.
   */
  private void verifyIndex(IndexDescriptor index, Transaction transaction, Counter counter) {
    if (counter.countRows(transaction, planCount(original, index.columns()))
        != counter.countRows(transaction, planCount(index.table(), List.of()))) {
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

  private void dropNewIndexes() {
    boolean wasInterrupted = Thread.interrupted();
    try {
      CatalogSnapshot catalog = readCatalog();
      TableDescriptor table = findTable(catalog);
      if (table != null && !Collections.disjoint(table.indexes(), newIndexes)) {
        commitChange(replaceIndexes(table, newIndexes::contains, List.of()), catalog);
      }
    } catch (DatabaseException error) {
      LOGGER.warn(
          "An invalid index may remain: table={}, reason={}", original.name(), error.getMessage());
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private AnalyzedDefinition replaceIndexes(
      TableDescriptor table, Predicate<IndexDescriptor> isRemoved, List<IndexDescriptor> added) {
    List<IndexDescriptor> indexes =
        Stream.concat(table.indexes().stream().filter(isRemoved.negate()), added.stream()).toList();
    CatalogChange change =
        new CatalogChange(
            table.name(), table, table.withIndexes(indexes, services.catalogWriter().allocateId()));
    return new AnalyzedDefinition(
        definition.commandTag(), List.of(change), null, List.of(), List.of(), List.of());
  }

  private void commitChange(AnalyzedDefinition change, CatalogSnapshot analyzed) {
    IndexBackfill.runTransaction(
        services.transactions(),
        transaction -> {
          services.catalogWriter().beginDefinition(transaction, change);
          CatalogWriter.checkDefinition(change, analyzed, readCatalog());
          services.catalogWriter().finishDefinition(transaction, change);
        });
    Futures.awaitResult(services.catalogCache().invalidateCluster());
  }

  private CatalogSnapshot readCatalog() {
    return Futures.awaitResult(services.catalogCache().refreshCatalog());
  }

  private @Nullable TableDescriptor findTable(CatalogSnapshot catalog) {
    return catalog.findRelation(Catalog.USER_SCHEMA, original.name())
            instanceof TableDescriptor table
        ? table
        : null;
  }

  private DatabaseException createConflict() {
    return new DatabaseException(
        SqlState.SERIALIZATION_FAILURE,
        "could not build an index due to a concurrent change of relation \"%s\""
            .formatted(original.name()));
  }
}

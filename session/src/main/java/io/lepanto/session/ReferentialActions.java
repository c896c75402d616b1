package io.lepanto.session;

import static io.lepanto.sql.parser.Identifiers.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.lepanto.catalog.CatalogSnapshot;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.type.Values;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.keyed.Invocation;
import io.lepanto.keyed.KeyedOutcome;
import io.lepanto.keyed.KeyedStatement;
import io.lepanto.operator.Columns;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.write.RowValidator;
import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.analyzer.result.ReferentialAction;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.ForeignKey.Action;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.parser.CatalogSql;
import io.lepanto.sql.parser.Parser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the foreign keys that refer to the keys that a statement has removed. Each action is a
 * further statement of the same transaction, whose own actions follow it. It runs on a worker.
 */
final class ReferentialActions {
  /** Up to this many deleted keys get one keyed statement each, instead of one scan for all. */
  private static final int MAX_LOOKUP_COUNT = 256;

  private static final String KEYS_TABLE = "lepanto_removed_keys";

  /**
   * Runs a statement as a dataflow, without its actions, and returns the number of rows written.
   */
  @FunctionalInterface
  interface Runner {
    long runDataflow(
        CompiledQuery query,
        List<@Nullable Object> parameters,
        Map<String, RowSource> sources,
        Consumer<RowBatch> results);
  }

  private final StatementCompiler compiler;
  private final CatalogSnapshot catalog;
  private final WorkerStatement.Inputs inputs;
  private final Runner runner;
  private final Consumer<CompiledQuery> auditor;
  private final Set<ReferentialAction> auditedActions = new HashSet<>();

  /** For each action that has yet to run, the old and then any new values of its keys. */
  private final SequencedMap<ReferentialAction, RowBatch> pendingKeys = new LinkedHashMap<>();

  /** The actions that were pending when the current one began. */
  private Set<ReferentialAction> earlierActions = Set.of();

  ReferentialActions(
      WorkerStatement.Inputs inputs,
      CatalogSnapshot catalog,
      Consumer<CompiledQuery> auditor,
      Runner runner) {
    this.auditor = auditor;
    compiler = inputs.services().compiler();
    this.catalog = catalog;
    this.inputs = inputs;
    this.runner = runner;
  }

  /**
   * Runs the portal's write, by keys if possible, and its actions. Returns the number of rows
   * written.
   */
  long runWrite(CompiledQuery query, Consumer<RowBatch> results) {
    return runWithActions(
        query, results, outputs -> runStatement(query, inputs.context().parameters(), outputs));
  }

  /**
   * {@code write} runs {@code query}. Of its outputs, {@code results} receives those of RETURNING.
   */
  <T> T runWithActions(
      CompiledQuery query, Consumer<RowBatch> results, Function<Consumer<RowBatch>, T> write) {
    int[] returnedColumns =
        IntStream.range(0, query.actions().getFirst().oldOutputs().getFirst()).toArray();
    T result =
        write.apply(
            batch -> {
              addRows(query, batch);
              if (returnedColumns.length > 0) {
                results.accept(batch.selectColumns(returnedColumns));
              }
            });
    runActions();
    return result;
  }

  private long runStatement(
      CompiledQuery query, List<@Nullable Object> parameters, Consumer<RowBatch> outputs) {
    KeyedStatement keyed = query.keyed();
    if (keyed != null && !query.features().usesSequences()) {
      SessionServices services = inputs.services();
      List<Invocation> invocations =
          List.of(
              new Invocation(
                  keyed,
                  inputs.context().withParameters(parameters),
                  null,
                  inputs.settings().getTableScanPolicy()));
      // An interrupt does not end the wait, so that no stage of the statement outlives its worker.
      KeyedOutcome outcome =
          CompletableFuture.supplyAsync(
                  () -> services.keyedExecutor().execute(inputs.transaction(), invocations, null),
                  services.environment().eventLoop())
              .join()
              .join();
      if (outcome.error() != null) {
        throw outcome.error();
      } else if (!outcome.isDeclined()) {
        RowBatch batch =
            RowBatch.create(Columns.getRepresentations(query.plan().root().getOutputs()));
        outcome.results().getFirst().rows().forEach(batch::appendValues);
        outputs.accept(batch);
        return outcome.results().getFirst().rowCount();
      }
    }
    return runner.runDataflow(query, parameters, Map.of(), outputs);
  }

  /** Collects the removed keys from a batch of the outputs of {@code query}. */
  private void addRows(CompiledQuery query, RowBatch batch) {
    for (ReferentialAction action : query.actions()) {
      int keyLength = action.oldOutputs().size();
      RowBatch keys =
          batch.selectColumns(
              Stream.concat(action.oldOutputs().stream(), action.newOutputs().stream())
                  .mapToInt(index -> index)
                  .toArray());
      int[] removed =
          IntStream.range(0, keys.getRowCount())
              .filter(index -> isRemoved(keys.getRow(index), keyLength))
              .toArray();
      if (removed.length > 0) {
        if (!action.isDelete() && earlierActions.contains(action)) {
          throw DatabaseException.createUnsupported(
              "a cascade that changes referenced columns of \"%s\" a second time"
                  .formatted(action.parent().name()));
        }
        RowBatch pending =
            pendingKeys.computeIfAbsent(action, _ -> RowBatch.create(keys.getRepresentations()));
        pending.appendSelected(keys, removed, 0, removed.length);
        if (!action.isDelete()) {
          // The children must follow before another cascade changes the same key again.
          pendingKeys.putFirst(action, pending);
        }
      }
    }
  }

  /** Fails with 23503 if a row would be left without its parent. */
  private void runActions() {
    List<Runnable> finalChecks = new ArrayList<>();
    while (!pendingKeys.isEmpty()) {
      ReferentialAction action =
          pendingKeys.keySet().stream()
              .filter(pending -> pending.getAction() == Action.RESTRICT)
              .findFirst()
              .orElse(pendingKeys.firstEntry().getKey());
      RowBatch keys = requireNonNull(pendingKeys.remove(action));
      earlierActions = Set.copyOf(pendingKeys.keySet());
      if (action.getAction() != Action.NO_ACTION) {
        runAction(action, action.getAction(), keys);
      }
      // A default may be one of the removed keys.
      if (action.getAction() == Action.NO_ACTION || action.getAction() == Action.SET_DEFAULT) {
        finalChecks.add(() -> runAction(action, Action.NO_ACTION, keys));
      }
    }
    finalChecks.forEach(Runnable::run);
  }

  private static boolean isRemoved(List<@Nullable Object> values, int keyLength) {
    return !values.subList(0, keyLength).contains(null)
        && (values.size() == keyLength
            || values.contains(null)
            || IntStream.range(0, keyLength)
                .anyMatch(
                    index ->
                        Values.compare(
                                requireNonNull(values.get(index)),
                                requireNonNull(values.get(keyLength + index)))
                            != 0));
  }

  private void runAction(ReferentialAction action, Action kind, RowBatch keys) {
    List<ColumnDescriptor> columns = new ArrayList<>();
    List<ColumnDescriptor> referenced =
        action.key().parentColumns().stream().map(action.parent().columns()::get).toList();
    while (columns.size() < keys.getColumnCount()) {
      columns.add(
          new ColumnDescriptor(
              "v" + (columns.size() + 1),
              referenced.get(columns.size() % referenced.size()).type(),
              true,
              null,
              false));
    }
    BiConsumer<CompiledQuery, RowBatch> receiver =
        kind != Action.NO_ACTION && kind != Action.RESTRICT
            ? this::addRows
            : (_, violations) -> {
              if (violations.getRowCount() > 0) {
                throw createViolation(
                    action,
                    RowValidator.formatKey(referenced, violations.getRow(0), inputs.context()));
              }
            };
    // Several updates must be simultaneous, because one's new key can be another's old key.
    if (keys.getRowCount() <= (action.isDelete() ? MAX_LOOKUP_COUNT : 1)) {
      CompiledQuery query =
          compiler.compileText(
              formatStatement(action, kind, false),
              columns.stream().map(ColumnDescriptor::type).toList(),
              catalog);
      if (query.keyed() != null || keys.getRowCount() == 1) {
        auditAction(action, query);
        for (int index = 0; index < keys.getRowCount(); index++) {
          WorkMeter.runCheckpoint();
          runStatement(query, keys.getRow(index), batch -> receiver.accept(query, batch));
        }
        return;
      }
    }
    SystemTable table = new SystemTable(Catalog.SYSTEM_SCHEMA, KEYS_TABLE, columns);
    AnalyzedStatement analyzed =
        compiler
            .getAnalyzer()
            .analyzeStatement(
                (DataStatement)
                    Parser.parseStatements(formatStatement(action, kind, true)).getFirst(),
                new ExtendedCatalog(catalog, table),
                List.of());
    CompiledQuery query = compiler.optimizeStatement(analyzed, analyzed.relations());
    auditAction(action, query);
    runner.runDataflow(
        query,
        List.of(),
        Map.of(table.getQualifiedName(), RowSource.of(keys)),
        batch -> receiver.accept(query, batch));
  }

  private void auditAction(ReferentialAction action, CompiledQuery query) {
    if (query.isWrite() && auditedActions.add(action)) {
      auditor.accept(query);
    }
  }

  /** Returns a statement that takes its keys from {@link #KEYS_TABLE}, or one key as parameters. */
  private static String formatStatement(
      ReferentialAction action, Action kind, boolean readsKeysTable) {
    ForeignKey key = action.key();
    String prefix = readsKeysTable ? "k.v" : "$";
    IntFunction<String> oldValues = index -> prefix + (index + 1);
    UnaryOperator<String> join =
        keyword -> readsKeysTable ? "%s pg_catalog.%s k".formatted(keyword, KEYS_TABLE) : "";
    String child = CatalogSql.formatQualifiedName(action.child().name());
    String condition = "c." + formatPairs(action.child(), key.columns(), oldValues, " AND c.");
    if (kind == Action.CASCADE && action.isDelete()) {
      return "DELETE FROM %s c %s WHERE %s".formatted(child, join.apply("USING"), condition);
    } else if (kind != Action.NO_ACTION && kind != Action.RESTRICT) {
      IntFunction<String> newValues =
          index ->
              kind == Action.CASCADE
                  ? oldValues.apply(key.columns().size() + index)
                  : kind == Action.SET_NULL ? "NULL" : "DEFAULT";
      return "UPDATE %s c SET %s %s WHERE %s"
          .formatted(
              child,
              formatPairs(action.child(), key.columns(), newValues, ", "),
              join.apply("FROM"),
              condition);
    } else if (kind == Action.NO_ACTION && !action.isDelete()) {
      condition +=
          " AND NOT EXISTS (SELECT 1 FROM %s p WHERE p.%s)"
              .formatted(
                  CatalogSql.formatQualifiedName(key.parentName()),
                  formatPairs(action.parent(), key.parentColumns(), oldValues, " AND p."));
    }
    // With FOR UPDATE, a keyed query locks its range and needs no snapshot.
    return "SELECT %s FROM %s c%s WHERE %s LIMIT 1%s"
        .formatted(
            IntStream.range(0, key.columns().size())
                .mapToObj(oldValues)
                .collect(Collectors.joining(", ")),
            child,
            join.apply(","),
            condition,
            readsKeysTable ? "" : " FOR UPDATE");
  }

  private static String formatPairs(
      Relation table, List<Integer> columnIndexes, IntFunction<String> values, String separator) {
    return IntStream.range(0, columnIndexes.size())
        .mapToObj(
            index ->
                quoteIdentifier(table.columns().get(columnIndexes.get(index)).name())
                    + " = "
                    + values.apply(index))
        .collect(Collectors.joining(separator));
  }

  private static DatabaseException createViolation(ReferentialAction action, String keyText) {
    String childName = action.child().name();
    return new DatabaseException(
            SqlState.FOREIGN_KEY_VIOLATION,
            "update or delete on table \"%s\" violates foreign key constraint \"%s\" on table \"%s\""
                .formatted(action.parent().name(), action.key().name(), childName))
        .withField(
            ErrorField.DETAIL,
            "%s is still referenced from table \"%s\".".formatted(keyText, childName))
        .withField(ErrorField.TABLE, childName)
        .withField(ErrorField.CONSTRAINT, action.key().name());
  }

  private record ExtendedCatalog(Catalog catalog, SystemTable table) implements Catalog {
    @Override
    public @Nullable Relation findRelation(String schema, String name) {
      return table.schema().equals(schema) && table.name().equals(name)
          ? table
          : catalog.findRelation(schema, name);
    }

    @Override
    public Collection<Relation> listUserRelations() {
      return catalog.listUserRelations();
    }
  }
}

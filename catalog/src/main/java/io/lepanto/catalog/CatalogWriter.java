package io.lepanto.catalog;

import io.lepanto.catalog.CatalogRequest.FencePage;
import io.lepanto.catalog.CatalogRequest.FirstId;
import io.lepanto.catalog.CatalogRequest.Row;
import io.lepanto.catalog.CatalogRequest.RowChange;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.StatementThreads;
import io.lepanto.common.table.TableSchema;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.CatalogChange;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.parser.SourceEditor;
import io.lepanto.sql.security.SecurityEntry;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionManager;
import io.lepanto.transaction.protocol.Futures;
import io.lepanto.transaction.protocol.PacedRequests;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Locks and changes the catalog within a transaction. Thread-safe; methods block and are
 * interruptible. A relation that differs from what was analyzed gives {@link SqlState#STALE_PLAN}.
 */
public final class CatalogWriter {
  /** Bounds the time for which reading the catalog occupies an event loop. */
  private static final int MAX_RELATION_COUNT = 10_000;

  private static final int ID_BLOCK_SIZE = 64;

  private final TransactionManager transactions;
  private final CopySelector copies;
  private final int fragmentCount;
  private long nextId;
  private long idLimit;

  public CatalogWriter(TransactionManager transactions, CopySelector copies, int fragmentCount) {
    this.transactions = transactions;
    this.copies = copies;
    this.fragmentCount = fragmentCount;
  }

  /** Returns an id that the cluster has never used. A rollback does not return it. */
  public synchronized long allocateId() {
    if (nextId == idLimit) {
      List<ProcedureCall> calls = createCalls(new CatalogRequest.AllocateIds(ID_BLOCK_SIZE));
      ProcedureResult result = Futures.awaitResult(transactions.executeAndCommit(calls)).getFirst();
      nextId = RecordCodec.of(FirstId.class).decode(result.response()).id();
      idLimit = nextId + ID_BLOCK_SIZE;
    }
    return nextId++;
  }

  /** Fails if the session is fenced, or delays that until the transaction ends. Does not block. */
  public CompletableFuture<?> lockFence(Transaction transaction, SessionFence fence) {
    byte[] request = CatalogProcedures.encodeRequest(new CatalogRequest.LockFence(fence));
    return transaction.execute(List.of(new ProcedureCall(copies.selectFragment(), request)));
  }

  /**
   * Fences a session, with a transaction for each fragment so that none is in doubt. Does not
   * block.
   */
  public CompletableFuture<Void> insertFence(SessionFence fence, int ownerNodeId) {
    return transactions.commitSeparately(
        createCalls(new CatalogRequest.InsertFence(fence, ownerNodeId)));
  }

  /** Returns the fences that {@code ownerNodeId} has inserted on any fragment. Does not block. */
  public CompletableFuture<FencePage> listFences(NodeEnvironment owner) {
    List<ProcedureCall> calls = createCalls(new CatalogRequest.ListFences(owner.nodeId()));
    return PacedRequests.sendToAll(owner, id -> transactions.readApplied(calls.get(id)))
        .thenApply(
            results -> {
              List<FencePage> pages =
                  results.stream()
                      .map(result -> RecordCodec.of(FencePage.class).decode(result.response()))
                      .toList();
              return new FencePage(
                  pages.stream().flatMap(page -> page.fences().stream()).distinct().toList(),
                  pages.stream().allMatch(FencePage::isComplete));
            });
  }

  /** Deletes the rows of fences whose sessions and requests have all ended. Does not block. */
  public CompletableFuture<Void> deleteFences(List<SessionFence> fences) {
    return transactions.commitSeparately(createCalls(new CatalogRequest.DeleteFences(fences)));
  }

  /** Keeps {@code relations} unchanged until the transaction ends. */
  public void lockRelations(Transaction transaction, List<RelationVersion> relations) {
    // DDL writes every fragment's copy, so a lock on one of them excludes it.
    byte[] request = CatalogProcedures.encodeRequest(new CatalogRequest.LockRelations(relations));
    Futures.awaitResult(
        transaction.execute(List.of(new ProcedureCall(copies.selectFragment(), request))));
  }

  /** Writes the catalog rows of {@code definition}, and creates and alters its physical tables. */
  public void beginDefinition(Transaction transaction, AnalyzedDefinition definition) {
    StatementThreads.extendShortWork();
    Map<Long, TableSchema> before = collectSchemas(definition, CatalogChange::before);
    Map<Boolean, List<TableSchema>> changedSchemasByExistence =
        collectSchemas(definition, CatalogChange::after).values().stream()
            .filter(schema -> !schema.equals(before.get(schema.tableId())))
            .collect(Collectors.partitioningBy(schema -> before.containsKey(schema.tableId())));
    Set<String> changedNames = collectChangedNames(definition);
    CatalogRequest request =
        new CatalogRequest.Define(
            Stream.of(
                    definition.changes().stream().map(CatalogWriter::convertChange),
                    // An index has no row of its own. Locking its name lets checkDefinition see a
                    // rival.
                    definition.changes().stream()
                        .flatMap(CatalogWriter::listNewIndexNames)
                        .map(name -> new RowChange(name, null, null)),
                    definition.securityChanges().stream().map(CatalogWriter::convertSecurityChange))
                .flatMap(Function.identity())
                .toList(),
            RelationVersion.listVersions(definition.dependencies()).stream()
                .filter(dependency -> !changedNames.contains(dependency.name()))
                .toList(),
            changedSchemasByExistence.getOrDefault(false, List.of()),
            changedSchemasByExistence.getOrDefault(true, List.of()));
    Futures.awaitResult(transaction.execute(createCalls(request)));
  }

  /**
   * Checks what row locks cannot: that no view or default has come to depend on a changed relation
   * since the analysis, and that no index has taken a new name. {@code current} must have been read
   * after {@link #beginDefinition}.
   */
  public static void checkDefinition(
      AnalyzedDefinition definition, CatalogSnapshot analyzed, CatalogSnapshot current) {
    Set<String> changedNames = collectChangedNames(definition);
    Set<String> usedNames = new HashSet<>(changedNames);
    definition.changes().stream().flatMap(CatalogWriter::listNewIndexNames).forEach(usedNames::add);
    for (Relation relation : current.listUserRelations()) {
      if (!Collections.disjoint(usedNames, relation.listIndexNames())) {
        throw RelationVersion.createStaleError(relation.name());
      }
      if (relation instanceof ViewDescriptor view
          && analyzed.findVersion(view.name(), view.version()) == null
          && view.dependencies().stream()
              .anyMatch(dependency -> changedNames.contains(dependency.relationName()))) {
        throw RelationVersion.createStaleError(view.name());
      }
      if (relation instanceof TableDescriptor table
          && analyzed.findVersion(table.name(), table.version()) == null
          && table.columns().stream()
              .anyMatch(
                  column ->
                      changedNames.stream()
                          .anyMatch(
                              name -> SourceEditor.usesSequence(column.defaultSql(), name)))) {
        throw RelationVersion.createStaleError(table.name());
      }
    }
    boolean createsRelation =
        definition.changes().stream()
            .anyMatch(
                change ->
                    change.before() == null
                        && !change.name().equals(RestoreGuard.PROGRESS_TABLE_NAME));
    if (createsRelation && current.listUserRelations().size() >= MAX_RELATION_COUNT) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "too many tables and views: the limit is " + MAX_RELATION_COUNT);
    }
  }

  /** Drops the physical tables that {@code definition} has replaced or removed. */
  public void finishDefinition(Transaction transaction, AnalyzedDefinition definition) {
    Set<Long> tableIds = collectSchemas(definition, CatalogChange::before).keySet();
    tableIds.removeAll(collectSchemas(definition, CatalogChange::after).keySet());
    if (!tableIds.isEmpty()) {
      CatalogRequest request = new CatalogRequest.DropTables(List.copyOf(tableIds));
      Futures.awaitResult(transaction.execute(createCalls(request)));
    }
  }

  private List<ProcedureCall> createCalls(CatalogRequest request) {
    byte[] bytes = CatalogProcedures.encodeRequest(request);
    return IntStream.range(0, fragmentCount)
        .mapToObj(fragmentId -> new ProcedureCall(fragmentId, bytes))
        .toList();
  }

  private static Stream<String> listNewIndexNames(CatalogChange change) {
    Relation before = change.before();
    Relation after = change.after();
    return before == null || after == null
        ? Stream.empty()
        : after.listIndexNames().stream()
            .filter(name -> !before.listIndexNames().contains(name))
            .map(name -> TemporaryNames.getQualifier(change.name()) + name);
  }

  private static Set<String> collectChangedNames(AnalyzedDefinition definition) {
    return definition.changes().stream().map(CatalogChange::name).collect(Collectors.toSet());
  }

  private static Map<Long, TableSchema> collectSchemas(
      AnalyzedDefinition definition, Function<CatalogChange, @Nullable Relation> side) {
    Map<Long, TableSchema> schemasById = new TreeMap<>();
    for (CatalogChange change : definition.changes()) {
      Relation relation = side.apply(change);
      if (relation != null) {
        relation.getStoredSchemas().forEach(schema -> schemasById.put(schema.tableId(), schema));
      }
    }
    return schemasById;
  }

  private static RowChange convertSecurityChange(SecurityEntry.Change change) {
    SecurityEntry before = change.before();
    SecurityEntry after = change.after();
    return new RowChange(
        change.key(),
        before == null ? null : before.version(),
        after == null
            ? null
            : new Row(change.key(), after.version(), RelationCodec.encodeEntry(after)));
  }

  private static RowChange convertChange(CatalogChange change) {
    Relation before = change.before();
    Relation after = change.after();
    return new RowChange(
        change.name(),
        before == null ? null : RelationVersion.getVersion(before),
        after == null
            ? null
            : new Row(
                change.name(),
                RelationVersion.getVersion(after),
                RelationCodec.encodeRelation(after)));
  }
}

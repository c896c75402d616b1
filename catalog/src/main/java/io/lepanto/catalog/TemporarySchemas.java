package io.lepanto.catalog;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.type.ByteString;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.storage.KeyRange;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureContext;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.TransactionManager;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Names the temporary schemas of a gateway's sessions, and drops those that have ended. A name
 * contains the node and a random number of its process, so a process can tell what its predecessors
 * have left. Confined to the event loop.
 */
public final class TemporarySchemas {
  /** Bounds the time for which one call occupies an event loop. */
  private static final int MAX_BATCH_SIZE = 32;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final long TABLE_ID = CatalogTable.SCHEMA.tableId();

  private final NodeEnvironment environment;
  private final TransactionManager transactions;
  private final CopySelector copies;
  private final String nodePrefix;
  private final String processPrefix;

  /**
   * The prefixes of the names to drop. Only the first is in progress, since each needs all
   * fragments.
   */
  private final Queue<String> endedPrefixes = new ArrayDeque<>();

  private long schemaCount;

  public TemporarySchemas(
      NodeEnvironment environment, TransactionManager transactions, CopySelector copies) {
    this.environment = environment;
    this.transactions = transactions;
    this.copies = copies;
    nodePrefix = TemporaryNames.PREFIX + environment.nodeId() + "_";
    processPrefix = nodePrefix + HexFormat.of().toHexDigits(environment.random().nextLong()) + "_";
  }

  /** Runs at a fragment. */
  static CatalogRequest.Rows visitRelations(
      ProcedureContext context, CatalogRequest.VisitTemporary request) {
    KeyRange range =
        new KeyRange(
            encodeBound(request.prefix()),
            encodeBound(
                request.prefix() + Character.toString(Character.MAX_CODE_POINT).repeat(16)));
    List<CatalogRequest.Row> rows = new ArrayList<>();
    for (List<@Nullable Object> values :
        context.getRows(
            TABLE_ID,
            range,
            LockMode.EXCLUSIVE,
            request.drops() ? MAX_BATCH_SIZE : Integer.MAX_VALUE)) {
      byte[] name = ((ByteString) requireNonNull(values.getFirst())).getBytes();
      rows.add(
          new CatalogRequest.Row(
              new String(name, 1, name.length - 1, StandardCharsets.UTF_8), 0, ByteString.EMPTY));
      if (request.drops()) {
        context.deleteRow(TABLE_ID, CatalogTable.encodeKey(rows.getLast().name()));
        RelationCodec.decodeRelation((ByteString) requireNonNull(values.getLast()))
            .getStoredSchemas()
            .forEach(schema -> context.dropTable(schema.tableId()));
      }
    }
    return new CatalogRequest.Rows(rows);
  }

  /**
   * Returns a {@linkplain TemporaryNames#getQualifier qualifier} that the cluster has never used.
   */
  public String allocateQualifier() {
    return processPrefix + ++schemaCount + ".";
  }

  /** Drops, in the background, the relations of this node's earlier processes. */
  public void dropAbandonedSchemas() {
    byte[] request =
        CatalogProcedures.encodeRequest(new CatalogRequest.VisitTemporary(nodePrefix, false));
    copies
        .readAnyFragment(id -> transactions.readLatest(new ProcedureCall(id, request)))
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                decodeRows(result).stream()
                    .map(row -> row.name().substring(0, processPrefix.length()))
                    .filter(prefix -> !prefix.equals(processPrefix))
                    .distinct()
                    .forEach(this::dropRelations);
              } else {
                environment.eventLoop().schedule(RETRY_DELAY, this::dropAbandonedSchemas);
              }
            });
  }

  /**
   * Drops, in the background and with retries, the relations whose names begin with {@code prefix}.
   */
  public void dropRelations(String prefix) {
    endedPrefixes.add(prefix);
    if (endedPrefixes.size() == 1) {
      dropBatch();
    }
  }

  private void dropBatch() {
    byte[] request =
        CatalogProcedures.encodeRequest(
            new CatalogRequest.VisitTemporary(endedPrefixes.element(), true));
    transactions
        .executeAndCommit(
            IntStream.range(0, environment.nodeCount())
                .mapToObj(id -> new ProcedureCall(id, request))
                .toList())
        .whenComplete(
            (results, failure) -> {
              if (failure == null && decodeRows(results.getFirst()).size() < MAX_BATCH_SIZE) {
                endedPrefixes.remove();
              }
              if (!endedPrefixes.isEmpty()) {
                environment
                    .eventLoop()
                    .schedule(failure == null ? Duration.ZERO : RETRY_DELAY, this::dropBatch);
              }
            });
  }

  private static ByteString encodeBound(String name) {
    return RowKeys.encodeKey(CatalogTable.SCHEMA, List.of(CatalogTable.encodeUnlistedName(name)));
  }

  private static List<CatalogRequest.Row> decodeRows(ProcedureResult result) {
    return RecordCodec.of(CatalogRequest.Rows.class).decode(result.response()).rows();
  }
}

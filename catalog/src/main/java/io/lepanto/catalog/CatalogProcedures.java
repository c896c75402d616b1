package io.lepanto.catalog;

import static java.util.Objects.requireNonNull;

import io.lepanto.catalog.CatalogRequest.FirstId;
import io.lepanto.catalog.CatalogRequest.Row;
import io.lepanto.catalog.CatalogRequest.RowChange;
import io.lepanto.catalog.CatalogRequest.Rows;
import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.Codec;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.KeyRange;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureContext;
import io.lepanto.transaction.ProcedureHandler;
import io.lepanto.transaction.ProcedureResult;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link CatalogRequest}s at a fragment's primary. A request starts with {@link #REQUEST_TAG};
 * every other request goes to the handler of keyed statements.
 */
public final class CatalogProcedures implements ProcedureHandler {
  private static final byte REQUEST_TAG = (byte) 0xff;
  private static final long TABLE_ID = CatalogTable.SCHEMA.tableId();
  private static final Codec<CatalogRequest> REQUEST_CODEC = RecordCodec.of(CatalogRequest.class);
  private static final ProcedureResult SUCCESS = new ProcedureResult(new byte[0], false);

  /** The row that holds the next id as its version. No relation can have this name. */
  private static final String COUNTER_NAME = "";

  /** Ids double as OIDs, and PostgreSQL's clients regard lower OIDs as built in. */
  private static final long FIRST_ID = 16_384;

  private final ProcedureHandler statementHandler;

  public CatalogProcedures(ProcedureHandler statementHandler) {
    this.statementHandler = statementHandler;
  }

  static byte[] encodeRequest(CatalogRequest request) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeByte(REQUEST_TAG);
    REQUEST_CODEC.write(writer, request);
    return writer.toByteArray();
  }

  @Override
  public ProcedureResult runProcedure(ProcedureContext context, byte[] request) {
    if (request[0] != REQUEST_TAG) {
      return statementHandler.runProcedure(context, request);
    }
    return switch (REQUEST_CODEC.read(new BinaryReader(request, 1, request.length - 1))) {
      case CatalogRequest.ReadRows page -> createResult(Rows.class, readRows(context, page));
      case CatalogRequest.ReadVersion(String name) ->
          createResult(
              CatalogRequest.Version.class,
              new CatalogRequest.Version(
                  readVersion(context, CatalogTable.encodeKey(name), LockMode.SHARED)));
      case CatalogRequest.AllocateIds(int count) ->
          createResult(FirstId.class, allocateIds(context, count));
      case CatalogRequest.LockRelations(List<RelationVersion> relations) -> {
        lockRelations(context, relations);
        yield SUCCESS;
      }
      case CatalogRequest.Define definition -> {
        definition.changes().forEach(change -> changeRow(context, change));
        lockRelations(context, definition.dependencies());
        definition.createdTables().forEach(context::createTable);
        definition.alteredTables().forEach(context::alterTable);
        yield SUCCESS;
      }
      case CatalogRequest.ClaimIndexes claim ->
          createResult(CatalogRequest.CounterState.class, SequenceCounter.runClaim(context, claim));
      case CatalogRequest.VisitTemporary visit ->
          createResult(Rows.class, TemporarySchemas.visitRelations(context, visit));
      case CatalogRequest.LockFence(SessionFence fence) -> {
        fence.lockRow(context);
        yield SUCCESS;
      }
      case CatalogRequest.InsertFence(SessionFence fence, int ownerNodeId) -> {
        fence.insertRow(context, ownerNodeId);
        yield SUCCESS;
      }
      case CatalogRequest.ListFences(int ownerNodeId) ->
          createResult(CatalogRequest.FencePage.class, SessionFence.listRows(context, ownerNodeId));
      case CatalogRequest.DeleteFences(List<SessionFence> fences) -> {
        fences.forEach(fence -> fence.deleteRow(context));
        yield SUCCESS;
      }
      case CatalogRequest.SwapLockToken swap ->
          createResult(
              CatalogRequest.Version.class,
              new CatalogRequest.Version(AdvisoryLocks.runSwap(context, swap)));
      case CatalogRequest.FindBatchEnd find ->
          createResult(
              CatalogRequest.RangeEnd.class, BackfillProcedures.findBatchEnd(context, find));
      case CatalogRequest.ReadEntries read ->
          createResult(CatalogRequest.Entries.class, BackfillProcedures.readEntries(context, read));
      case CatalogRequest.InsertEntries insert ->
          createResult(
              CatalogRequest.Entries.class, BackfillProcedures.insertEntries(context, insert));
      case CatalogRequest.DropTables(List<Long> tableIds) -> {
        tableIds.forEach(context::dropTable);
        yield SUCCESS;
      }
    };
  }

  private static <T> ProcedureResult createResult(Class<T> type, T response) {
    return new ProcedureResult(RecordCodec.of(type).encode(response), false);
  }

  private static Rows readRows(ProcedureContext context, CatalogRequest.ReadRows page) {
    // No name is before that of the counter, so the range never includes it.
    KeyRange range =
        new KeyRange(
            KeyRange.computeSuccessor(CatalogTable.encodeKey(page.lastName())),
            SessionFence.FIRST_KEY);
    return new Rows(
        context.getRows(TABLE_ID, range, LockMode.SHARED, page.maxCount()).stream()
            .map(CatalogProcedures::decodeRow)
            .toList());
  }

  private static FirstId allocateIds(ProcedureContext context, int count) {
    Long nextId = readVersion(context, CatalogTable.encodeKey(COUNTER_NAME), LockMode.EXCLUSIVE);
    long firstId = nextId == null ? FIRST_ID : nextId;
    Row newRow = new Row(COUNTER_NAME, firstId + count, ByteString.EMPTY);
    changeRow(context, new RowChange(COUNTER_NAME, nextId, newRow));
    return new FirstId(firstId);
  }

  private static void lockRelations(ProcedureContext context, List<RelationVersion> relations) {
    for (RelationVersion relation : relations) {
      relation.checkVersion(readVersion(context, relation.key(), LockMode.SHARED));
    }
  }

  private static void changeRow(ProcedureContext context, RowChange change) {
    ByteString key = CatalogTable.encodeKey(change.name());
    if (!Objects.equals(readVersion(context, key, LockMode.EXCLUSIVE), change.expectedVersion())) {
      throw RelationVersion.createStaleError(change.name());
    }
    Row row = change.newRow();
    if (row == null) {
      if (change.expectedVersion() != null) {
        context.deleteRow(TABLE_ID, key);
      }
      return;
    }
    List<@Nullable Object> values =
        List.of(CatalogTable.encodeName(row.name()), row.version(), row.definition());
    if (change.expectedVersion() == null) {
      context.insertRow(TABLE_ID, key, values);
    } else {
      context.updateRow(TABLE_ID, key, values);
    }
  }

  private static @Nullable Long readVersion(
      ProcedureContext context, ByteString key, LockMode mode) {
    List<@Nullable Object> values = context.getRow(TABLE_ID, key, mode);
    return values == null ? null : (Long) values.get(CatalogTable.VERSION_COLUMN);
  }

  private static Row decodeRow(List<@Nullable Object> values) {
    return new Row(
        ((ByteString) requireNonNull(values.getFirst())).decodeUtf8(),
        (Long) requireNonNull(values.get(CatalogTable.VERSION_COLUMN)),
        (ByteString) requireNonNull(values.getLast()));
  }
}

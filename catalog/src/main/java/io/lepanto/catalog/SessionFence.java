package io.lepanto.catalog;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.KeyRange;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureContext;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lets a client end, from any node, the writes of a session that it can no longer reach. Every
 * transaction that the session writes in share-locks the fence's row on one of its fragments, and
 * fails if the row exists. Once the row has been inserted on all fragments, each such transaction
 * has therefore been decided or will never commit, however long a request was delayed.
 *
 * @param rowName the name of the row in {@link CatalogTable}. It begins with a byte that UTF-8 does
 *     not use, so it follows all names of the catalog itself.
 */
public record SessionFence(ByteString rowName) {

  private static final long TABLE_ID = CatalogTable.SCHEMA.tableId();

  /** No fence has a lower key, and no listed row a higher one. */
  static final ByteString FIRST_KEY =
      new SessionFence(CatalogTable.encodeUnlistedName("")).encodeKey();

  /** Among the unlisted names, only that of a fence begins with a digit. */
  private static final KeyRange ALL_KEYS =
      new KeyRange(FIRST_KEY, new SessionFence(CatalogTable.encodeUnlistedName(":")).encodeKey());

  private static final int PAGE_ROW_COUNT = 512;

  /** Returns the fence of the sessions of {@code roleId} that have {@code token}. */
  public static SessionFence createForToken(long roleId, String token) {
    return new SessionFence(CatalogTable.encodeUnlistedName(roleId + " " + token));
  }

  /** Fails with 55000 if the session is fenced, and otherwise prevents that until the commit. */
  public void lockRow(ProcedureContext context) {
    if (context.getRow(TABLE_ID, encodeKey(), LockMode.SHARED) != null) {
      throw new DatabaseException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the session cannot write, because lepanto_fence was called with its lepanto.fence_token");
    }
  }

  /** Does nothing if the row exists. Its version column holds {@code ownerNodeId}. */
  void insertRow(ProcedureContext context, long ownerNodeId) {
    context.insertRow(TABLE_ID, encodeKey(), List.of(rowName, ownerNodeId, ByteString.EMPTY));
  }

  void deleteRow(ProcedureContext context) {
    if (context.getRow(TABLE_ID, encodeKey(), LockMode.EXCLUSIVE) != null) {
      context.deleteRow(TABLE_ID, encodeKey());
    }
  }

  static CatalogRequest.FencePage listRows(ProcedureContext context, long ownerNodeId) {
    List<List<@Nullable Object>> rows =
        context.getRows(TABLE_ID, ALL_KEYS, LockMode.SHARED, PAGE_ROW_COUNT);
    return new CatalogRequest.FencePage(
        rows.stream()
            .filter(row -> Objects.equals(row.get(CatalogTable.VERSION_COLUMN), ownerNodeId))
            .map(row -> new SessionFence((ByteString) Objects.requireNonNull(row.getFirst())))
            .toList(),
        rows.size() < PAGE_ROW_COUNT);
  }

  private ByteString encodeKey() {
    return RowKeys.encodeKey(CatalogTable.SCHEMA, List.of(rowName));
  }
}

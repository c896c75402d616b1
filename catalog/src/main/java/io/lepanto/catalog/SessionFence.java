package io.lepanto.catalog;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.RowKeys;
import io.lepanto.common.type.ByteString;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.ProcedureContext;
import java.util.List;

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

  /** Does nothing if the row exists. */
  void insertRow(ProcedureContext context) {
    context.insertRow(TABLE_ID, encodeKey(), List.of(rowName, 0L, ByteString.EMPTY));
  }

  private ByteString encodeKey() {
    return RowKeys.encodeKey(CatalogTable.SCHEMA, List.of(rowName));
  }
}

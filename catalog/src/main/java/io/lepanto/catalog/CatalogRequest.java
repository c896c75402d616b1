package io.lepanto.catalog;

import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link CatalogProcedures} can do at a fragment. */
public sealed interface CatalogRequest {
  /**
   * Returns as {@link Rows} the first {@code maxCount} rows whose name is after {@code lastName}.
   */
  record ReadRows(String lastName, int maxCount) implements CatalogRequest {
    static final ReadRows ALL = new ReadRows("", Integer.MAX_VALUE);
  }

  /** Returns the version of one row as {@link Version}. */
  record ReadVersion(String name) implements CatalogRequest {}

  /** Advances the id counter, and returns its previous value as {@link FirstId}. */
  record AllocateIds(int count) implements CatalogRequest {}

  /** Share-locks the rows of {@code relations}, and checks their versions. */
  record LockRelations(List<RelationVersion> relations) implements CatalogRequest {}

  /** Replaces rows, and creates and alters physical tables. */
  record Define(
      List<RowChange> changes,
      List<RelationVersion> dependencies,
      List<TableSchema> createdTables,
      List<TableSchema> alteredTables)
      implements CatalogRequest {}

  /** Returns as {@link RangeEnd} where the next batch of {@code range} ends. */
  record FindBatchEnd(TableSchema table, KeyRange range) implements CatalogRequest {}

  /** Share-locks {@code range}, and returns as {@link Entries} the {@code columns} of its rows. */
  record ReadEntries(long tableId, KeyRange range, List<Integer> columns)
      implements CatalogRequest {}

  /**
   * Inserts the entries that an index lacks, and returns as {@link Entries} those whose key another
   * has.
   */
  record InsertEntries(String tableName, TableSchema index, Entries entries)
      implements CatalogRequest {}

  record DropTables(List<Long> tableIds) implements CatalogRequest {}

  /**
   * Proposes or accepts a range of a {@link SequenceCounter}, and returns a {@link CounterState}.
   */
  record ClaimIndexes(long counterId, int sourceId, long start, long count)
      implements CatalogRequest {}

  /** Returns as {@link Rows} the temporary names with {@code prefix}, or drops and returns some. */
  record VisitTemporary(String prefix, boolean drops) implements CatalogRequest {}

  record LockFence(SessionFence fence) implements CatalogRequest {}

  /** Inserts the row of {@code fence}, which {@code ownerNodeId} later deletes. */
  record InsertFence(SessionFence fence, int ownerNodeId) implements CatalogRequest {}

  /** Returns the fences of one node as {@link FencePage}. */
  record ListFences(int ownerNodeId) implements CatalogRequest {}

  record DeleteFences(List<SessionFence> fences) implements CatalogRequest {}

  /** {@code isComplete} is false if there were too many rows to examine at once. */
  record FencePage(List<SessionFence> fences, boolean isComplete) {}

  /** A compare-and-set of the row of an advisory lock. Returns its token as {@link Version}. */
  record SwapLockToken(String key, long expectedToken, long newToken) implements CatalogRequest {}

  /** A compare-and-set of one row. Null means that the row is absent. */
  record RowChange(String name, @Nullable Long expectedVersion, @Nullable Row newRow) {}

  /** The content of a row of {@link CatalogTable}. */
  record Row(String name, long version, ByteString definition) {}

  record Rows(List<Row> rows) {}

  /** {@code value} is null if the row is absent. */
  record Version(@Nullable Long value) {}

  record CounterState(boolean isAccepted, long end) {}

  record FirstId(long id) {}

  /** {@code key} is null if the range has no row. */
  record RangeEnd(@Nullable ByteString key) {}

  record Entries(List<List<@Nullable Object>> rows) {}
}

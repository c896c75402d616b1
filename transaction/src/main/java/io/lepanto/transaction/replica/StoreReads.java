package io.lepanto.transaction.replica;

import io.lepanto.storage.ReadResult;
import io.lepanto.storage.StoredRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Unpacks the results of non-blocking reads during a procedure's run. */
final class StoreReads {
  private StoreReads() {}

  /** Returns the rows, or suspends the run until their blocks are cached. */
  static ReadResult.Rows requireCached(ReadResult result) {
    return switch (result) {
      case ReadResult.Rows rows -> rows;
      case ReadResult.Cold cold -> throw new RunSuspension(cold.loaded());
    };
  }

  static @Nullable List<@Nullable Object> getOnlyRow(List<StoredRow> rows) {
    return rows.isEmpty() ? null : rows.getFirst().values();
  }
}

package io.lepanto.workload.promise;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The rows that one transaction inserts, which all hold {@code batchId}. */
record RowBatch(long batchId, long rowCount) {
  /** Requires that {@code tableName} has all rows of each write or none, as its outcome says. */
  static Attempt checkWrites(
      ClientSession session,
      String tableName,
      String idColumnName,
      Collection<Operation<RowBatch, Boolean>> writes,
      Findings findings)
      throws InterruptedException {
    SqlCall query =
        new SqlCall("SELECT %s, count(*) FROM %s GROUP BY 1".formatted(idColumnName, tableName));
    Map<Long, Long> rowCounts = new HashMap<>();
    Operation<String, Integer> read =
        session.runImplicit(
            "final read",
            tableName,
            connection -> {
              query
                  .fetchRows(connection)
                  .forEach(row -> rowCounts.put(row.getLong(0), row.getLong(1)));
              return rowCounts.size();
            });
    if (read.isCommitted()) {
      for (Operation<RowBatch, Boolean> write : writes) {
        long rowCount = rowCounts.getOrDefault(write.request().batchId, 0L);
        findings.checkOutcome(write, rowCount > 0);
        if (rowCount > 0 && rowCount != write.request().rowCount) {
          findings.addViolation(
              Property.ATOMICITY, "the final state has %d rows: %s".formatted(rowCount, write));
        }
      }
    }
    return read.attempt();
  }
}

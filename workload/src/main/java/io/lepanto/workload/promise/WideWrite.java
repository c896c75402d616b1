package io.lepanto.workload.promise;

/** Statements whose locks, while in doubt, could block the probes of every fragment. */
enum WideWrite {
  REPLICATED_UPDATE("UPDATE promise_games SET jackpot = %d WHERE game_id = 1", 0),
  /** Its scan matches the probes of the fault schedule, and no concurrent write. */
  BULK_LOAD(
      """
      INSERT INTO promise_probes SELECT 100000 * n, %d, 1 FROM generate_series(-10000, 9999) AS n
      WHERE (SELECT count(*) FROM promise_probes WHERE probe_id < 0) >= 0""",
      20_000),
  DDL("ALTER TABLE promise_games ADD COLUMN column_%d integer", 0);

  private final String template;
  private final int insertedRowCount;

  WideWrite(String template, int insertedRowCount) {
    this.template = template;
    this.insertedRowCount = insertedRowCount;
  }

  SqlCall buildCall(long probeId) {
    return new SqlCall(template.formatted(probeId));
  }

  int getInsertedRowCount() {
    return insertedRowCount;
  }
}

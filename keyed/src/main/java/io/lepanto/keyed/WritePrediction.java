package io.lepanto.keyed;

/**
 * Predicts, from the transactions that ran a keyed {@code SELECT} before, whether the next one will
 * go on to write. Such a transaction reads under locks, which spares it a snapshot of the cluster.
 * A wrong prediction can cause 40001, but no wrong answer. Confined to the event loop. See
 * journal/interactive-transactions.md.
 */
final class WritePrediction {
  static final int MIN_WRITE_SCORE = 16;
  private static final int MAX_WRITE_SCORE = 64;

  /** Tolerates about one rejected purchase in five. */
  private static final int REJECTION_PENALTY = 4;

  private static final int QUERY_SCORE = -256;

  private static final int MIN_UPDATE_STREAK = 8;

  private int writeScore;
  private int updateStreak;

  boolean predictsWrite() {
    return writeScore >= MIN_WRITE_SCORE;
  }

  boolean hasPrecededWrites() {
    return writeScore > 0;
  }

  /** Returns whether the write is likely to affect the rows that the statement reads. */
  boolean predictsUpdate() {
    return updateStreak >= MIN_UPDATE_STREAK;
  }

  void recordWrite(boolean isUpdate) {
    writeScore = Math.min(writeScore + 1, MAX_WRITE_SCORE);
    updateStreak = isUpdate ? Math.min(updateStreak + 1, MIN_UPDATE_STREAK) : 0;
  }

  /**
   * Records a transaction that a snapshot serves better: a long one, or several reads and no write.
   */
  void recordQuery() {
    writeScore = QUERY_SCORE;
  }

  void recordRejection() {
    writeScore = Math.min(writeScore, Math.max(0, writeScore - REJECTION_PENALTY));
  }
}

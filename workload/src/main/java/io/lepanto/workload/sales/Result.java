package io.lepanto.workload.sales;

/** How a purchase or a claim ended, as its terminal saw it. Ledger files store the ordinal. */
public enum Result {
  COMMITTED,
  DRAW_CLOSED,
  INSUFFICIENT_BALANCE,
  SERIAL_NUMBER_SOLD,
  ALREADY_CLAIMED,
  /** Not applied, for a reason that the workload does not expect. */
  FAILED,
  /** Timed out; only the read-back can tell whether it committed. */
  UNKNOWN;

  /** Whether the database failed to give one of the answers that the workload expects. */
  public boolean isFailure() {
    return this == FAILED || this == UNKNOWN;
  }
}

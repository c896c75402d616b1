package io.lepanto.workload.sales;

/** Something that a customer asks a terminal to do, at a time that the schedule fixes. */
sealed interface Request {
  record PurchaseRequest(long scheduledMicros, boolean usesAccount, long serialNumber)
      implements Request {}

  /** {@code claimedAtMicros} is unique, so that the stored value identifies the paid claim. */
  record ClaimRequest(WinningTicket ticket, long claimedAtMicros) implements Request {}

  /** Follows a terminal's last request. */
  record EndOfSales() implements Request {}
}

package io.lepanto.workload.data;

/**
 * Everything that determines the generated rows.
 *
 * @param ticketCount the rows of history in {@code tickets}
 * @param hotShare the share of tickets that play the one hot combination
 * @param historyReceiptBytes the width of a history ticket's receipt; 0 stores NULL
 */
public record DatasetParameters(
    long ticketCount, long seed, double hotShare, int historyReceiptBytes) {
  public static final double DEFAULT_HOT_SHARE = 0.11;
  public static final int MAX_RECEIPT_BYTES = 65_536;

  private static final long MIN_TICKET_COUNT = 4000;
  private static final long MAX_TICKET_COUNT = 80_000_000_000L;

  public DatasetParameters {
    checkRange("tickets", ticketCount, MIN_TICKET_COUNT, MAX_TICKET_COUNT);
    checkRange("history-receipt-bytes", historyReceiptBytes, 0, MAX_RECEIPT_BYTES);
    if (!(hotShare >= 0 && hotShare <= 1)) {
      throw new IllegalArgumentException("hot-share must be between 0 and 1, but is " + hotShare);
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code value} is in the inclusive range. */
  public static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be between %d and %d, but is %d".formatted(name, minimum, maximum, value));
    }
  }

  /** Returns the command-line options that reproduce these parameters. */
  public String formatOptions() {
    return "--tickets %d --seed %d --hot-share %s --history-receipt-bytes %d"
        .formatted(ticketCount, seed, hotShare, historyReceiptBytes);
  }
}

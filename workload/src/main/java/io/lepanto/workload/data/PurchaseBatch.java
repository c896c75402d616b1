package io.lepanto.workload.data;

/**
 * Purchases of one draw with their tickets, in columns. The generator overwrites a batch, so that
 * it allocates nothing per row. The tickets of purchase {@code p} are the indexes from {@code
 * firstTickets[p]} up to {@code firstTickets[p + 1]}, and their line numbers start at 1.
 */
public final class PurchaseBatch {
  private final long[] purchaseIds;
  private final int[] retailerIds;
  private final int[] terminalIds;
  private final long[] playerIds;
  private final int[] amountsCents;
  private final long[] soldAtMicros;
  private final int[] firstTickets;
  private final int[] purchaseIndexes;
  private final long[] numbers;
  private final int[] stakesCents;
  private int drawId;
  private int purchaseCount;
  private int ticketCount;

  PurchaseBatch(int purchaseCapacity, int ticketCapacity) {
    purchaseIds = new long[purchaseCapacity];
    retailerIds = new int[purchaseCapacity];
    terminalIds = new int[purchaseCapacity];
    playerIds = new long[purchaseCapacity];
    amountsCents = new int[purchaseCapacity];
    soldAtMicros = new long[purchaseCapacity];
    firstTickets = new int[purchaseCapacity + 1];
    purchaseIndexes = new int[ticketCapacity];
    numbers = new long[ticketCapacity];
    stakesCents = new int[ticketCapacity];
  }

  public int getDrawId() {
    return drawId;
  }

  public int getPurchaseCount() {
    return purchaseCount;
  }

  public int getTicketCount() {
    return ticketCount;
  }

  public long getPurchaseId(int purchase) {
    return purchaseIds[purchase];
  }

  public int getRetailerId(int purchase) {
    return retailerIds[purchase];
  }

  public int getTerminalId(int purchase) {
    return terminalIds[purchase];
  }

  /** Returns the player's id, or {@link Players#ANONYMOUS}. */
  public long getPlayerId(int purchase) {
    return playerIds[purchase];
  }

  public int getAmountCents(int purchase) {
    return amountsCents[purchase];
  }

  /** Returns microseconds since the Unix epoch. */
  public long getSoldAtMicros(int purchase) {
    return soldAtMicros[purchase];
  }

  public int getLineNumber(int purchase, int ticket) {
    return ticket - firstTickets[purchase] + 1;
  }

  public int getPurchaseIndex(int ticket) {
    return purchaseIndexes[ticket];
  }

  public long getNumbers(int ticket) {
    return numbers[ticket];
  }

  public int getStakeCents(int ticket) {
    return stakesCents[ticket];
  }

  /** Calls {@code visitor} for every ticket, in key order. */
  public void forEachTicket(TicketVisitor visitor) {
    for (int purchase = 0; purchase < purchaseCount; purchase++) {
      for (int ticket = firstTickets[purchase]; ticket < firstTickets[purchase + 1]; ticket++) {
        visitor.visitTicket(purchase, ticket);
      }
    }
  }

  void resetBatch(int newDrawId) {
    drawId = newDrawId;
    purchaseCount = 0;
    ticketCount = 0;
  }

  void addPurchase(long purchaseId, int retailerId, int terminalId, long playerId, long soldAt) {
    purchaseIds[purchaseCount] = purchaseId;
    retailerIds[purchaseCount] = retailerId;
    terminalIds[purchaseCount] = terminalId;
    playerIds[purchaseCount] = playerId;
    soldAtMicros[purchaseCount] = soldAt;
    amountsCents[purchaseCount] = 0;
    purchaseCount++;
  }

  /** Adds a ticket to the last purchase. */
  void addTicket(long ticketNumbers, int stakeCents) {
    purchaseIndexes[ticketCount] = purchaseCount - 1;
    numbers[ticketCount] = ticketNumbers;
    stakesCents[ticketCount] = stakeCents;
    amountsCents[purchaseCount - 1] += stakeCents;
    firstTickets[purchaseCount] = ++ticketCount;
  }

  void replaceNumbers(int ticket, long ticketNumbers) {
    numbers[ticket] = ticketNumbers;
  }

  /** Receives the index of a ticket and that of its purchase. */
  @FunctionalInterface
  public interface TicketVisitor {
    void visitTicket(int purchase, int ticket);
  }
}

package io.lepanto.workload.data;

import java.util.Arrays;

/** Ascending ids of history purchases with their ticket counts, in four bytes each. */
public final class PurchaseList {
  private static final int COUNT_BITS = 4;

  /** The difference from the previous id, above the ticket count. */
  private int[] entries = new int[64];

  private int size;
  private long firstId;
  private long lastId;
  private long ticketCount;

  /** Receives a history purchase. */
  @FunctionalInterface
  public interface Visitor {
    void visitPurchase(long purchaseId, int ticketCount);
  }

  public void addPurchase(long purchaseId, int purchaseTicketCount) {
    if (size == 0) {
      firstId = purchaseId;
      lastId = purchaseId;
    } else if (size == entries.length) {
      entries = Arrays.copyOf(entries, size + size / 2);
    }
    entries[size++] = Math.toIntExact((purchaseId - lastId) << COUNT_BITS | purchaseTicketCount);
    lastId = purchaseId;
    ticketCount += purchaseTicketCount;
  }

  public long getFirstId() {
    return firstId;
  }

  public long getTicketCount() {
    return ticketCount;
  }

  void forEachPurchase(Visitor visitor) {
    long purchaseId = firstId;
    for (int index = 0; index < size; index++) {
      purchaseId += entries[index] >>> COUNT_BITS;
      visitor.visitPurchase(purchaseId, entries[index] & ((1 << COUNT_BITS) - 1));
    }
  }
}

package io.lepanto.execution.exchange;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Bounds the bytes that are on their way to this node, over all senders and queries. That keeps an
 * all-to-all exchange from overflowing the node's link (incast). Receivers take turns.
 *
 * <p>Its lock also guards every {@link ExchangeReceiver} of the node, and callers must hold it.
 */
final class CreditFlowController {
  private final ReentrantLock lock = new ReentrantLock();
  private final Deque<ExchangeReceiver> receivers = new ArrayDeque<>();
  private final long budgetBytes;
  private long grantedBytes;

  CreditFlowController(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  ReentrantLock getLock() {
    return lock;
  }

  long getBudgetBytes() {
    return budgetBytes;
  }

  void addReceiver(ExchangeReceiver receiver) {
    receivers.add(receiver);
    grantCredit();
  }

  void removeReceiver(ExchangeReceiver receiver) {
    receivers.remove(receiver);
  }

  /** Returns the credit of pages that have arrived or never will. */
  void releaseCredit(long byteCount) {
    grantedBytes -= byteCount;
    grantCredit();
  }

  /** Grants offers until the budget is spent, which the last page may exceed. */
  void grantCredit() {
    int idleReceiverCount = 0;
    while (grantedBytes < budgetBytes && idleReceiverCount < receivers.size()) {
      ExchangeReceiver receiver = receivers.removeFirst();
      receivers.addLast(receiver);
      int byteCount = receiver.grantNextOffer();
      grantedBytes += byteCount;
      idleReceiverCount = byteCount == 0 ? idleReceiverCount + 1 : 0;
    }
  }
}

package io.lepanto.dataflow.exchange;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Bounds the bytes that are on their way to this node, and the number of senders that they come
 * from, over all queries. That keeps an all-to-all exchange from overflowing the node's link
 * (incast). Receivers take turns.
 *
 * <p>Its lock also guards every {@link ExchangeReceiver} of the node, and callers must hold it.
 */
final class CreditFlowController {
  private final ReentrantLock lock = new ReentrantLock();
  private final Deque<ExchangeReceiver> receivers = new ArrayDeque<>();
  private final long maxBudgetBytes;
  private final AdaptiveCreditBudget adaptiveBudget;
  private long grantedBytes;
  private int grantCount;

  CreditFlowController(long maxBudgetBytes) {
    this.maxBudgetBytes = maxBudgetBytes;
    adaptiveBudget = new AdaptiveCreditBudget(maxBudgetBytes);
  }

  ReentrantLock getLock() {
    return lock;
  }

  long getMaxBudgetBytes() {
    return maxBudgetBytes;
  }

  AdaptiveCreditBudget getAdaptiveBudget() {
    return adaptiveBudget;
  }

  long getGrantedBytes() {
    return grantedBytes;
  }

  void addReceiver(ExchangeReceiver receiver) {
    receivers.add(receiver);
    grantCredit();
  }

  void removeReceiver(ExchangeReceiver receiver) {
    receivers.remove(receiver);
  }

  /** Returns the credit of chunks that have arrived or never will. */
  void releaseCredit(int chunkCount, long byteCount) {
    grantCount -= chunkCount;
    grantedBytes -= byteCount;
    grantCredit();
  }

  /** Grants offers until the budget is spent, which the last chunk may exceed. */
  void grantCredit() {
    int idleReceiverCount = 0;
    while (grantedBytes < maxBudgetBytes
        && grantCount < ExchangeOptions.MAX_GRANT_COUNT
        && idleReceiverCount < receivers.size()) {
      ExchangeReceiver receiver = receivers.removeFirst();
      receivers.addLast(receiver);
      int byteCount = grantedBytes < receiver.getCreditBytes() ? receiver.grantNextOffer() : 0;
      if (byteCount == 0) {
        idleReceiverCount++;
      } else {
        idleReceiverCount = 0;
        grantedBytes += byteCount;
        grantCount++;
      }
    }
  }
}

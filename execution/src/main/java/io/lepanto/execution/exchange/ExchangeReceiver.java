package io.lepanto.execution.exchange;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.execution.exchange.ExchangeMessage.End;
import io.lepanto.execution.exchange.ExchangeMessage.ExchangeId;
import io.lepanto.execution.exchange.ExchangeMessage.Grant;
import io.lepanto.execution.exchange.ExchangeMessage.Offer;
import io.lepanto.execution.exchange.ExchangeMessage.Page;
import io.lepanto.rpc.Rpc;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.locks.Condition;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of one exchange on one node. It grants credit only once it is open, and only
 * while its consumers keep up, so a stalled query holds none of the node's budget. Thread-safe.
 */
final class ExchangeReceiver {
  /** Stands for every sender in {@link #takePage}. */
  static final int ANY_SENDER = -1;

  /** What has come from one sender. */
  private static final class Inflow {
    int unconsumedPageCount;
    long receivedRowCount;
    boolean hasEnded;
  }

  private record PendingOffer(int senderId, int byteCount) {}

  private record QueuedPage(int senderId, byte[] payload) {}

  private final ExchangeId id;
  private final int senderCount;
  private final Rpc rpc;
  private final CreditFlowController controller;
  private final Condition stateChanged;
  private final Map<Integer, Inflow> inflows = new HashMap<>();
  private final Deque<PendingOffer> offers = new ArrayDeque<>();
  private final Deque<QueuedPage> pages = new ArrayDeque<>();
  private long inFlightBytes;
  private long queuedBytes;
  private int endedSenderCount;
  private int awaitedSenderId = ANY_SENDER;
  private @Nullable DatabaseException failure;

  ExchangeReceiver(ExchangeId id, int senderCount, Rpc rpc, CreditFlowController controller) {
    this.id = id;
    this.senderCount = senderCount;
    this.rpc = rpc;
    this.controller = controller;
    this.stateChanged = controller.getLock().newCondition();
  }

  /** Starts to grant credit. */
  void open() {
    runLocked(() -> controller.addReceiver(this));
  }

  void handleOffer(int senderId, Offer offer) {
    runLocked(
        () -> {
          offers.add(new PendingOffer(senderId, offer.byteCount()));
          controller.grantCredit();
        });
  }

  void handlePage(int senderId, Page page) {
    runLocked(
        () -> {
          Inflow inflow = getInflow(senderId);
          int byteCount = page.payload().length;
          inflow.receivedRowCount += page.rowCount();
          pages.add(new QueuedPage(senderId, page.payload()));
          queuedBytes += byteCount;
          if (page.usesCredit()) {
            inFlightBytes -= byteCount;
            controller.releaseCredit(byteCount);
          } else {
            inflow.unconsumedPageCount++;
          }
          stateChanged.signal();
        });
  }

  void handleEnd(int senderId, End end) {
    runLocked(
        () -> {
          Inflow inflow = getInflow(senderId);
          if (inflow.receivedRowCount != end.rowCount()) {
            abort(
                new DatabaseException(
                    SqlState.CONNECTION_FAILURE,
                    "exchange lost rows: id=%s, senderNodeId=%d, sentRows=%d, receivedRows=%d"
                        .formatted(id, senderId, end.rowCount(), inflow.receivedRowCount)));
            return;
          }
          inflow.hasEnded = true;
          endedSenderCount++;
          if (endedSenderCount == senderCount) {
            controller.removeReceiver(this);
          }
          if (endedSenderCount == senderCount || senderId == awaitedSenderId) {
            stateChanged.signalAll();
          }
        });
  }

  /**
   * Waits for the next page of {@code senderId}, and returns null after the last. Only one thread
   * may use a receiver from which pages are taken by sender.
   */
  byte @Nullable [] takePage(int senderId) {
    controller.getLock().lock();
    try {
      awaitedSenderId = senderId;
      while (true) {
        if (failure != null) {
          throw failure;
        }
        byte[] payload = pollPage(senderId);
        controller.grantCredit();
        if (payload != null || hasEnded(senderId)) {
          return payload;
        }
        stateChanged.awaitUninterruptibly();
      }
    } finally {
      controller.getLock().unlock();
    }
  }

  /** Fails every current and later wait, and returns this receiver's credit. */
  void abort(DatabaseException cause) {
    runLocked(
        () -> {
          failure = cause;
          pages.clear();
          controller.removeReceiver(this);
          controller.releaseCredit(inFlightBytes);
          stateChanged.signalAll();
        });
  }

  /** Grants the oldest offer for which there is room, and returns its bytes, or 0 for none. */
  int grantNextOffer() {
    boolean hasRoom = inFlightBytes + queuedBytes < 2 * controller.getBudgetBytes();
    // A merge waits for one sender while the pages of the others fill the queue.
    boolean isMergeStarved =
        awaitedSenderId != ANY_SENDER && getInflow(awaitedSenderId).unconsumedPageCount == 0;
    if (!hasRoom && !isMergeStarved) {
      return 0;
    }
    for (Iterator<PendingOffer> iterator = offers.iterator(); iterator.hasNext(); ) {
      PendingOffer offer = iterator.next();
      if (hasRoom || offer.senderId() == awaitedSenderId) {
        iterator.remove();
        getInflow(offer.senderId()).unconsumedPageCount++;
        inFlightBytes += offer.byteCount();
        rpc.sendMessage(offer.senderId(), ExchangeMessage.TYPE, new Grant(id));
        return offer.byteCount();
      }
    }
    return 0;
  }

  private byte @Nullable [] pollPage(int senderId) {
    for (Iterator<QueuedPage> iterator = pages.iterator(); iterator.hasNext(); ) {
      QueuedPage page = iterator.next();
      if (senderId == ANY_SENDER || senderId == page.senderId()) {
        iterator.remove();
        queuedBytes -= page.payload().length;
        getInflow(page.senderId()).unconsumedPageCount--;
        return page.payload();
      }
    }
    return null;
  }

  private boolean hasEnded(int senderId) {
    return senderId == ANY_SENDER ? endedSenderCount == senderCount : getInflow(senderId).hasEnded;
  }

  private Inflow getInflow(int senderId) {
    return inflows.computeIfAbsent(senderId, _ -> new Inflow());
  }

  /** Runs {@code action} under the node's exchange lock, unless this receiver has failed. */
  private void runLocked(Runnable action) {
    controller.getLock().lock();
    try {
      if (failure == null) {
        action.run();
      }
    } finally {
      controller.getLock().unlock();
    }
  }
}

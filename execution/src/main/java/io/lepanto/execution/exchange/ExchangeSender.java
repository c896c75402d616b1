package io.lepanto.execution.exchange;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.execution.exchange.ExchangeMessage.End;
import io.lepanto.execution.exchange.ExchangeMessage.ExchangeId;
import io.lepanto.execution.exchange.ExchangeMessage.Offer;
import io.lepanto.execution.exchange.ExchangeMessage.Page;
import io.lepanto.rpc.Rpc;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of one exchange on one node. It holds pages until their receivers grant credit,
 * and blocks producers while too many are waiting. Thread-safe.
 */
final class ExchangeSender {
  private static final long MAX_PENDING_BYTES = 4 << 20;

  /** What goes to one receiver. */
  private static final class Outflow {
    final Deque<Page> offeredPages = new ArrayDeque<>();
    long unsolicitedBytes;
    long rowCount;
    long byteCount;
  }

  private final ExchangeId id;
  private final Rpc rpc;
  private final long maxUnsolicitedBytes;
  private final Map<Integer, Outflow> outflows = new LinkedHashMap<>();
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition pagesSent = lock.newCondition();
  private long pendingBytes;
  private boolean isEnding;
  private @Nullable DatabaseException failure;

  /**
   * Creates a sender to {@code receiverIds}, each of which may get {@code maxUnsolicitedBytes}
   * without credit.
   */
  ExchangeSender(ExchangeId id, List<Integer> receiverIds, Rpc rpc, long maxUnsolicitedBytes) {
    this.id = id;
    this.rpc = rpc;
    this.maxUnsolicitedBytes = maxUnsolicitedBytes;
    receiverIds.forEach(receiverId -> outflows.put(receiverId, new Outflow()));
  }

  /** Sends or queues an encoded batch. Pages reach one receiver in the order of these calls. */
  void sendPage(int receiverId, int rowCount, byte[] payload) {
    lock.lock();
    try {
      waitUntil(() -> pendingBytes < MAX_PENDING_BYTES);
      Outflow outflow = getOutflow(receiverId);
      outflow.rowCount += rowCount;
      outflow.byteCount += payload.length;
      if (outflow.offeredPages.isEmpty()
          && outflow.unsolicitedBytes + payload.length <= maxUnsolicitedBytes) {
        outflow.unsolicitedBytes += payload.length;
        send(receiverId, new Page(id, false, rowCount, payload));
      } else {
        outflow.offeredPages.add(new Page(id, true, rowCount, payload));
        pendingBytes += payload.length;
        send(receiverId, new Offer(id, payload.length));
      }
    } finally {
      lock.unlock();
    }
  }

  /** Ends the stream to every receiver, and waits until all pages have left. */
  void finish() {
    lock.lock();
    try {
      isEnding = true;
      outflows.forEach(this::sendEndIfDrained);
      waitUntil(() -> pendingBytes == 0);
    } finally {
      lock.unlock();
    }
  }

  /** Returns, after {@link #finish}, the bytes sent to receivers other than {@code localNodeId}. */
  long getRemoteBytes(int localNodeId) {
    return outflows.entrySet().stream()
        .filter(entry -> entry.getKey() != localNodeId)
        .mapToLong(entry -> entry.getValue().byteCount)
        .sum();
  }

  void handleGrant(int receiverId) {
    lock.lock();
    try {
      Outflow outflow = getOutflow(receiverId);
      Page page = outflow.offeredPages.remove();
      pendingBytes -= page.payload().length;
      send(receiverId, page);
      sendEndIfDrained(receiverId, outflow);
      pagesSent.signalAll();
    } finally {
      lock.unlock();
    }
  }

  /** Fails every current and later wait. */
  void abort(DatabaseException cause) {
    lock.lock();
    try {
      failure = cause;
      pagesSent.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private void sendEndIfDrained(int receiverId, Outflow outflow) {
    if (isEnding && outflow.offeredPages.isEmpty()) {
      send(receiverId, new End(id, outflow.rowCount));
    }
  }

  private void waitUntil(BooleanSupplier condition) {
    while (failure == null && !condition.getAsBoolean()) {
      pagesSent.awaitUninterruptibly();
    }
    if (failure != null) {
      throw failure;
    }
  }

  private Outflow getOutflow(int receiverId) {
    return Objects.requireNonNull(outflows.get(receiverId));
  }

  private void send(int receiverId, ExchangeMessage message) {
    rpc.sendMessage(receiverId, ExchangeMessage.TYPE, message);
  }
}

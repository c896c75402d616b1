package io.lepanto.execution.exchange;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.execution.exchange.ExchangeMessage.Chunk;
import io.lepanto.execution.exchange.ExchangeMessage.End;
import io.lepanto.execution.exchange.ExchangeMessage.ExchangeId;
import io.lepanto.execution.exchange.ExchangeMessage.Offer;
import io.lepanto.rpc.Rpc;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
 * The sending end of one exchange on one node. It collects pages into chunks, holds those until
 * their receivers grant credit, and blocks producers while its buffer is full. With more receivers
 * the chunks shrink, so the buffer does not grow. Thread-safe.
 */
final class ExchangeSender {
  /** What goes to one receiver. */
  private static final class Outflow {
    final Deque<Chunk> offeredChunks = new ArrayDeque<>(2);
    List<byte[]> openPages = new ArrayList<>();
    int openBytes;
    int openRowCount;
    long unsolicitedBytes;
    long rowCount;
  }

  private final ExchangeId id;
  private final Rpc rpc;
  private final ExchangeMonitor monitor;
  private final long maxUnsolicitedBytes;
  private final long maxOfferedBytes;
  private final long chunkBytes;
  private final Map<Integer, Outflow> outflows = new LinkedHashMap<>();
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition chunksSent = lock.newCondition();
  private long offeredBytes;
  private long bufferedBytes;
  private long peakBufferedBytes;
  private long totalBytes;
  private @Nullable DatabaseException failure;

  /**
   * Creates a sender to {@code receiverIds}, each of which may get {@code maxUnsolicitedBytes}
   * without credit. A quarter of the send buffer is for open chunks, and half for offered ones.
   */
  ExchangeSender(
      ExchangeId id,
      List<Integer> receiverIds,
      Rpc rpc,
      ExchangeMonitor monitor,
      long maxUnsolicitedBytes,
      ExchangeOptions options) {
    long bufferBytes = options.sendBufferBytes();
    this.id = id;
    this.rpc = rpc;
    this.monitor = monitor;
    this.maxUnsolicitedBytes = maxUnsolicitedBytes;
    maxOfferedBytes = bufferBytes / 2;
    chunkBytes = Math.min(options.getChunkBytes(), bufferBytes / 4 / receiverIds.size());
    receiverIds.forEach(receiverId -> outflows.put(receiverId, new Outflow()));
  }

  /** Queues an encoded batch. Pages reach one receiver in the order of these calls. */
  void addPage(int receiverId, int rowCount, byte[] page) {
    lock.lock();
    try {
      waitUntil(() -> offeredBytes < maxOfferedBytes);
      Outflow outflow = getOutflow(receiverId);
      outflow.openPages.add(page);
      outflow.openBytes += page.length;
      outflow.openRowCount += rowCount;
      outflow.rowCount += rowCount;
      totalBytes += page.length;
      bufferedBytes += page.length;
      peakBufferedBytes = Math.max(peakBufferedBytes, bufferedBytes);
      // Another page of this size would make the chunk too large.
      if (outflow.openBytes + page.length > chunkBytes) {
        closeChunk(receiverId, outflow);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Sends or offers all remaining pages. None may be added afterwards. */
  void flushPages() {
    lock.lock();
    try {
      outflows.forEach(this::closeChunk);
    } finally {
      lock.unlock();
    }
  }

  /** Returns, after {@link #flushPages}, the rows for a node, which need not be a receiver. */
  long getRowCount(int nodeId) {
    Outflow outflow = outflows.get(nodeId);
    return outflow == null ? 0 : outflow.rowCount;
  }

  /** Waits, after {@link #flushPages}, until all chunks have left. */
  void awaitDrained() {
    lock.lock();
    try {
      waitUntil(() -> offeredBytes == 0);
    } finally {
      lock.unlock();
    }
    monitor.addSentData(
        outflows.values().stream().mapToLong(outflow -> outflow.rowCount).sum(), totalBytes);
    monitor.recordSendBuffer(peakBufferedBytes);
  }

  /** Ends the streams, after {@link #awaitDrained}. */
  void sendEnds() {
    outflows.forEach((receiverId, outflow) -> send(receiverId, new End(id, outflow.rowCount)));
  }

  void handleGrant(int receiverId) {
    lock.lock();
    try {
      Chunk chunk = getOutflow(receiverId).offeredChunks.remove();
      int byteCount = chunk.countBytes();
      offeredBytes -= byteCount;
      bufferedBytes -= byteCount;
      send(receiverId, chunk);
      // Producers resume with room for several chunks, and so are woken less often.
      if (offeredBytes <= maxOfferedBytes / 8 * 7) {
        chunksSent.signalAll();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Fails every current and later wait. */
  void abort(DatabaseException cause) {
    lock.lock();
    try {
      failure = cause;
      chunksSent.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private void closeChunk(int receiverId, Outflow outflow) {
    if (outflow.openPages.isEmpty()) {
      return;
    }
    boolean usesCredit =
        !outflow.offeredChunks.isEmpty()
            || outflow.unsolicitedBytes + outflow.openBytes > maxUnsolicitedBytes;
    Chunk chunk = new Chunk(id, usesCredit, outflow.openRowCount, outflow.openPages);
    if (usesCredit) {
      outflow.offeredChunks.add(chunk);
      offeredBytes += outflow.openBytes;
      send(receiverId, new Offer(id, outflow.openBytes));
    } else {
      outflow.unsolicitedBytes += outflow.openBytes;
      bufferedBytes -= outflow.openBytes;
      send(receiverId, chunk);
    }
    outflow.openPages = new ArrayList<>();
    outflow.openBytes = 0;
    outflow.openRowCount = 0;
  }

  private void waitUntil(BooleanSupplier condition) {
    while (failure == null && !condition.getAsBoolean()) {
      monitor.runWait(chunksSent::awaitUninterruptibly);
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

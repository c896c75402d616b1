package io.lepanto.dataflow.exchange;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Activity;
import io.lepanto.common.io.Network;
import io.lepanto.common.memory.PeakReservation;
import io.lepanto.dataflow.exchange.ExchangeMessage.Chunk;
import io.lepanto.dataflow.exchange.ExchangeMessage.End;
import io.lepanto.dataflow.exchange.ExchangeMessage.ExchangeId;
import io.lepanto.dataflow.exchange.ExchangeMessage.Offer;
import io.lepanto.rpc.Rpc;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of one exchange on one node. It collects pages into chunks, holds those until
 * their receivers grant credit, and blocks producers while its buffer is full. With more receivers
 * the chunks shrink, so the buffer does not grow.
 *
 * <p>Only a few offers are open at a time. The next follows the last chunk through the node's link,
 * so that link's queue stays as short as a receiver's. Thread-safe.
 */
final class ExchangeSender {
  /** Leaves room for the envelope and the lengths of the pages. */
  private static final int MAX_CHUNK_BYTES = Network.MAX_MESSAGE_BYTES - (64 << 10);

  /** Enough to keep a single flow busy. */
  private static final int MAX_OFFERS_PER_RECEIVER = 4;

  /** After more chunks than this, one more adds little to a stream's messages. */
  private static final int MAX_SHORT_STREAM_CHUNKS = 2;

  /** The pages for one receiver that did not fill a chunk. */
  record Remainder(int receiverId, int rowCount, List<byte[]> pages) {}

  /** What goes to one receiver. */
  private static final class Outflow {
    final int receiverId;

    /** Complete chunks, of which the first {@code offerCount} have been offered. */
    final List<Chunk> chunks = new ArrayList<>();

    int offerCount;
    int chunkCount;
    List<byte[]> openPages = new ArrayList<>();
    int openBytes;
    int openRowCount;

    /** The bytes that it may still send without credit. */
    long unsolicitedBytes;

    long rowCount;

    /** Scales the next chunk. First chunks differ, so that all receivers' do not fill at once. */
    double chunkScale;

    Outflow(int receiverId, double chunkScale) {
      this.receiverId = receiverId;
      this.chunkScale = chunkScale;
    }

    void clearOpenPages() {
      openPages = new ArrayList<>();
      openBytes = 0;
      openRowCount = 0;
    }
  }

  private final ExchangeId id;
  private final Rpc rpc;
  private final ExchangeMonitor monitor;
  private final PeakReservation memory;

  private long maxQueuedBytes;
  private final long maxChunkBytes;
  private final LongSupplier chunkBytes;
  private final LongSupplier creditBytes;
  private final Map<Integer, Outflow> outflows = new LinkedHashMap<>();
  private final boolean limitsOffers;

  /** The outflows that have a chunk to offer, in the order of their turns. */
  private final Set<Outflow> waitingOutflows = new LinkedHashSet<>();

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition chunksSent = lock.newCondition();
  private int offerCount;
  private long offeredBytes;
  private long queuedBytes;
  private long bufferedBytes;
  private long peakBufferedBytes;
  private long totalBytes;
  private boolean isEnding;
  private @Nullable DatabaseException failure;

  /**
   * Creates a sender to {@code receiverIds}. Half of the send buffer is for open chunks, and half
   * for complete ones.
   */
  ExchangeSender(ExchangeId id, List<Integer> receiverIds, Rpc rpc, QueryChannels channels) {

    ExchangeOptions options = channels.getOptions();
    long bufferBytes = options.sendBufferBytes();
    this.id = id;
    this.rpc = rpc;
    monitor = channels.getMonitor();
    memory = new PeakReservation(channels.getAccount());

    limitsOffers = options.sharesCredit();
    maxQueuedBytes = bufferBytes / 2;
    chunkBytes = channels::getChunkBytes;
    creditBytes = channels::getPeerCreditBytes;
    maxChunkBytes = bufferBytes / 2 / Math.max(1, receiverIds.size());
    for (int receiverId : receiverIds) {
      double firstChunkScale = 0.5 + (outflows.size() + 0.5) / receiverIds.size();
      outflows.put(receiverId, new Outflow(receiverId, firstChunkScale));
    }
  }

  /** Lowers the bytes of complete chunks at which producers wait. Call it before the first page. */
  void limitQueuedBytes(long byteCount) {
    maxQueuedBytes = Math.min(maxQueuedBytes, byteCount);
  }

  /** Lets the next {@code byteCount} bytes to each of {@code receiverIds} go without credit. */
  void allowUnsolicitedBytes(List<Integer> receiverIds, long byteCount) {
    lock.lock();
    try {
      receiverIds.forEach(receiverId -> getOutflow(receiverId).unsolicitedBytes = byteCount);
    } finally {
      lock.unlock();
    }
  }

  /** Queues encoded batches. Pages reach one receiver in the order of these calls. */
  void addPages(int receiverId, int rowCount, List<byte[]> pages) {
    // Outside the lock, which the transport thread needs while this waits for memory.
    memory.growTo(getBufferedBytes() + Chunk.countBytes(pages));
    lock.lock();
    try {
      waitUntil(() -> queuedBytes < maxQueuedBytes);
      addPagesWithoutWait(receiverId, rowCount, pages);
    } finally {
      lock.unlock();
    }
  }

  /** Like {@link #addPages}, for a caller that bounds the bytes itself. */
  void addPagesWithoutWait(int receiverId, int rowCount, List<byte[]> pages) {
    int byteCount = Chunk.countBytes(pages);
    lock.lock();
    try {
      Outflow outflow = getOutflow(receiverId);
      outflow.openPages.addAll(pages);
      outflow.openBytes += byteCount;
      outflow.openRowCount += rowCount;
      outflow.rowCount += rowCount;
      totalBytes += byteCount;
      bufferedBytes += byteCount;
      peakBufferedBytes = Math.max(peakBufferedBytes, bufferedBytes);
      // Another page of this size would take the chunk further from its target size.
      long limitBytes = Math.min(chunkBytes.getAsLong(), maxChunkBytes);
      if (outflow.openBytes + byteCount / 2.0 > outflow.chunkScale * limitBytes) {
        closeChunk(outflow);
      }
    } finally {
      lock.unlock();
    }
  }

  /**
   * Takes back the unsent pages of the chosen receivers, if they are up to {@code maxBytes} and end
   * a short stream. It queues the last chunk of every longer stream.
   */
  List<Remainder> takeRemainders(IntPredicate isChosen, int maxBytes) {
    List<Remainder> remainders = new ArrayList<>();
    lock.lock();
    try {
      for (Outflow outflow : outflows.values()) {
        if (outflow.openBytes > maxBytes || outflow.chunkCount > MAX_SHORT_STREAM_CHUNKS) {
          closeChunk(outflow);
        } else if (!outflow.openPages.isEmpty() && isChosen.test(outflow.receiverId)) {
          remainders.add(
              new Remainder(outflow.receiverId, outflow.openRowCount, outflow.openPages));
          outflow.rowCount -= outflow.openRowCount;
          totalBytes -= outflow.openBytes;
          bufferedBytes -= outflow.openBytes;
          outflow.clearOpenPages();
        }
      }
    } finally {
      lock.unlock();
    }
    return remainders;
  }

  /** Sends or queues all remaining pages. None may be added afterwards. */
  void flushPages() {
    lock.lock();
    try {
      outflows.values().forEach(this::closeChunk);
    } finally {
      lock.unlock();
    }
  }

  /** Returns, after {@link #flushPages}, the rows for a node, which need not be a receiver. */
  long getRowCount(int nodeId) {
    Outflow outflow = outflows.get(nodeId);
    return outflow == null ? 0 : outflow.rowCount;
  }

  /** Waits until the complete chunks have left. */
  void awaitEmptyQueue() {
    lock.lock();
    try {
      waitUntil(() -> queuedBytes == 0);
    } finally {
      lock.unlock();
    }
  }

  /** Waits, after {@link #flushPages}, until all chunks have left, and reports their size. */
  void awaitDrained() {
    awaitEmptyQueue();
    monitor.addSentData(
        outflows.values().stream().mapToLong(outflow -> outflow.rowCount).sum(), totalBytes);
    monitor.recordSendBuffer(peakBufferedBytes);
  }

  /** Does {@link #flushPages}, and ends each stream as soon as its last chunk has left. */
  void endStreams() {
    lock.lock();
    try {
      isEnding = true;
      for (Outflow outflow : outflows.values()) {
        closeChunk(outflow);
        sendEndIfDue(outflow);
      }
    } finally {
      lock.unlock();
    }
  }

  void handleGrant(int receiverId) {
    lock.lock();
    try {
      Outflow outflow = getOutflow(receiverId);
      Chunk chunk = outflow.chunks.removeFirst();
      outflow.offerCount--;
      offerCount--;
      int byteCount = chunk.countBytes();
      offeredBytes -= byteCount;
      queuedBytes -= byteCount;
      bufferedBytes -= byteCount;
      send(receiverId, chunk);
      sendEndIfDue(outflow);
      offerChunks();
      // Producers resume with room for several chunks, and so are woken less often.
      if (queuedBytes <= maxQueuedBytes / 8 * 7) {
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

  void releaseMemory() {
    memory.close();
  }

  private long getBufferedBytes() {
    lock.lock();
    try {
      return bufferedBytes;
    } finally {
      lock.unlock();
    }
  }

  private void closeChunk(Outflow outflow) {
    if (outflow.openPages.isEmpty()) {
      return;
    }
    if (outflow.openBytes > MAX_CHUNK_BYTES) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row is too large to send between nodes: bytes=%d, limitBytes=%d"
              .formatted(outflow.openBytes, MAX_CHUNK_BYTES));
    }
    boolean usesCredit = !outflow.chunks.isEmpty() || outflow.openBytes > outflow.unsolicitedBytes;
    Chunk chunk = new Chunk(id, usesCredit, outflow.openRowCount, outflow.openPages);
    if (usesCredit) {
      outflow.chunks.add(chunk);
      queuedBytes += outflow.openBytes;
      waitingOutflows.add(outflow);
      offerChunks();
    } else {
      outflow.unsolicitedBytes -= outflow.openBytes;
      bufferedBytes -= outflow.openBytes;
      send(outflow.receiverId, chunk);
    }
    outflow.clearOpenPages();
    outflow.chunkScale = 1;
    outflow.chunkCount++;
  }

  private void sendEndIfDue(Outflow outflow) {
    if (isEnding && outflow.chunks.isEmpty()) {
      send(outflow.receiverId, new End(id, outflow.rowCount));
    }
  }

  private void offerChunks() {
    while (!limitsOffers || mayOfferChunk()) {
      Outflow outflow = findLeastOfferedOutflow();
      if (outflow == null || (limitsOffers && outflow.offerCount == MAX_OFFERS_PER_RECEIVER)) {
        return;
      }
      int byteCount = outflow.chunks.get(outflow.offerCount++).countBytes();
      send(outflow.receiverId, new Offer(id, byteCount));
      offeredBytes += byteCount;
      offerCount++;
      waitingOutflows.remove(outflow);
      if (outflow.offerCount < outflow.chunks.size()) {
        waitingOutflows.add(outflow);
      }
    }
  }

  /**
   * All open offers may be granted at once, so they have the same limits as a receiver's grants.
   */
  private boolean mayOfferChunk() {
    return offerCount < ExchangeOptions.MAX_GRANT_COUNT && offeredBytes < creditBytes.getAsLong();
  }

  /** Prefers receivers without an open offer, so that slow ones do not take all offers. */
  private @Nullable Outflow findLeastOfferedOutflow() {
    Outflow best = null;
    for (Outflow outflow : waitingOutflows) {
      if (outflow.offerCount == 0) {
        return outflow;
      } else if (best == null || outflow.offerCount < best.offerCount) {
        best = outflow;
      }
    }
    return best;
  }

  private void waitUntil(BooleanSupplier condition) {
    while (failure == null && !condition.getAsBoolean()) {
      monitor.runWait(Activity.WAITING_FOR_NETWORK, chunksSent::awaitUninterruptibly);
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

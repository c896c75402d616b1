package io.lepanto.dataflow.exchange;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Activity;
import io.lepanto.common.memory.HeapAccount;
import io.lepanto.common.memory.PeakReservation;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.compression.PageCodec;
import io.lepanto.dataflow.exchange.ExchangeMessage.Chunk;
import io.lepanto.dataflow.exchange.ExchangeMessage.End;
import io.lepanto.dataflow.exchange.ExchangeMessage.ExchangeId;
import io.lepanto.dataflow.exchange.ExchangeMessage.Grant;
import io.lepanto.dataflow.exchange.ExchangeMessage.Offer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of one exchange on one node. It grants credit only once it is open, and only
 * while its consumers keep up, so a stalled query holds none of the node's budget. Senders take
 * turns backwards around the ring from this node, so receivers start at different ones. The node's
 * own rows arrive as batches and are never encoded. Thread-safe.
 */
final class ExchangeReceiver {
  /** Stands for every sender in {@link #takePage}. */
  static final int ANY_SENDER = -1;

  /** What each sender may have in flight or queued if credit is not shared. */
  private static final int SENDER_WINDOW_BYTES = 256 << 10;

  /** Only a chunk with a very wide row is larger. */
  private static final int LARGE_OFFER_BYTES = 1 << 20;

  private static final long UNKNOWN = -1;

  /** A grant whose chunk has not arrived, and the node's granted bytes when it was sent. */
  private record PendingGrant(long sentNanos, long inFlightBytes) {}

  /** What has come from one sender. */
  private static final class Inflow {
    final int senderId;
    final Deque<Integer> offeredSizes = new ArrayDeque<>(2);
    final Deque<PendingGrant> pendingGrants = new ArrayDeque<>(2);

    /** The bytes that are granted or queued. */
    long unconsumedBytes;

    long receivedRowCount;
    boolean hasEnded;

    Inflow(int senderId) {
      this.senderId = senderId;
    }
  }

  private sealed interface Page {
    Inflow inflow();

    long byteCount();
  }

  private record EncodedPage(Inflow inflow, long byteCount, byte[] bytes) implements Page {}

  private record LocalPage(Inflow inflow, long byteCount, RowBatch rows) implements Page {}

  private final ExchangeId id;
  private final ExchangeService service;
  private final CreditFlowController controller;
  private final ExchangeMonitor monitor;
  private final PeakReservation memory;
  private final boolean sharesCredit;
  private final long creditBytes;
  private final boolean adaptsCredit;
  private final Condition pagesAvailable;
  private final Condition localPageTaken;
  private final Inflow localInflow;
  private final Map<Integer, Inflow> inflows = new HashMap<>();
  private final NavigableMap<Integer, Inflow> offeringInflows = new TreeMap<>();
  private final Deque<Page> pages = new ArrayDeque<>();
  private final Queue<RowBatch> spareBatches = new ConcurrentLinkedQueue<>();
  private boolean isOpen;
  private int lastGrantedSenderId;
  private int grantCount;
  private long grantedBytes;

  /** The bytes of other nodes that are granted or queued. */
  private long bufferedBytes;

  /** The bytes of the offers above {@link #LARGE_OFFER_BYTES} that await a grant. */
  private long largeOfferBytes;

  private long peakBufferedBytes;
  private long receivedRowCount;
  private int endedSenderCount;
  private long expectedSenderCount = UNKNOWN;
  private long expectedRowCount = UNKNOWN;
  private int awaitedSenderId = ANY_SENDER;
  private @Nullable DatabaseException failure;

  ExchangeReceiver(
      ExchangeId id,
      ExchangeService service,
      ExchangeMonitor monitor,
      ExchangeOptions options,
      HeapAccount account) {
    memory = new PeakReservation(account);
    this.id = id;
    this.service = service;
    this.monitor = monitor;
    sharesCredit = options.sharesCredit();
    creditBytes = options.creditBytes();
    adaptsCredit = options.adaptsCredit();
    controller = service.getController();
    pagesAvailable = controller.getLock().newCondition();
    localPageTaken = controller.getLock().newCondition();
    localInflow = getInflow(service.getNodeId());
    lastGrantedSenderId = service.getNodeId();
  }

  long getCreditBytes() {
    return adaptsCredit ? controller.getAdaptiveBudget().getBytes() : creditBytes;
  }

  /** Starts to grant credit. */
  void open() {
    runLocked(
        () -> {
          isOpen = true;
          if (sharesCredit) {
            controller.addReceiver(this);
          } else {
            List.copyOf(offeringInflows.values()).forEach(this::grantCredit);
          }
        });
  }

  /** Stops to grant credit, once all pages have been taken. */
  void close() {
    runLocked(() -> controller.removeReceiver(this));
    monitor.recordReceiveBuffer(peakBufferedBytes);
  }

  /** Declares that the rows of other nodes end with the End messages of so many senders. */
  void expectSenders(int senderCount) {
    runLocked(() -> expectedSenderCount = senderCount);
  }

  /** Declares that other nodes have sent so many rows, and will add none. */
  void expectRows(long rowCount) {
    runLocked(
        () -> {
          expectedRowCount = rowCount;
          pagesAvailable.signalAll();
        });
  }

  /**
   * Takes ownership of a batch of this node's own rows, and waits while too many are queued.
   *
   * @return an empty batch for the caller's next rows
   */
  RowBatch addLocalPage(RowBatch rows) {
    List<Representation> representations = rows.getRepresentations();
    LocalPage page = new LocalPage(localInflow, rows.getSizeInBytes() + rows.getRowCount(), rows);
    controller.getLock().lock();
    try {
      while (failure == null && localInflow.unconsumedBytes >= controller.getMaxBudgetBytes()) {
        monitor.runWait(localPageTaken::awaitUninterruptibly);
      }
      throwIfFailed();
      localInflow.unconsumedBytes += page.byteCount();
      pages.add(page);
      pagesAvailable.signal();
    } finally {
      controller.getLock().unlock();
    }
    RowBatch spare = spareBatches.poll();
    return spare == null ? RowBatch.create(representations) : spare;
  }

  void endLocalPages() {
    runLocked(
        () -> {
          localInflow.hasEnded = true;
          pagesAvailable.signalAll();
        });
  }

  void releaseMemory() {
    memory.close();
  }

  void handleOffer(int senderId, Offer offer) {
    runLocked(
        () -> {
          // Any thread may grant the offer, so its memory is reserved now.
          largeOfferBytes += offer.byteCount() > LARGE_OFFER_BYTES ? offer.byteCount() : 0;
          memory.growWithoutWait(bufferedBytes + Math.max(largeOfferBytes, offer.byteCount()));
          Inflow inflow = getInflow(senderId);
          inflow.offeredSizes.add(offer.byteCount());
          offeringInflows.put(senderId, inflow);
          grantCredit(inflow);
        });
  }

  void handleChunk(int senderId, Chunk chunk) {
    runLocked(
        () -> {
          Inflow inflow = getInflow(senderId);
          int byteCount = chunk.countBytes();
          inflow.receivedRowCount += chunk.rowCount();
          receivedRowCount += chunk.rowCount();
          chunk.pages().forEach(bytes -> pages.add(new EncodedPage(inflow, bytes.length, bytes)));
          if (chunk.usesCredit()) {
            sampleDelay(inflow);
            releaseCredit(1, byteCount);
          } else {
            addBufferedBytes(inflow, byteCount);
          }
          pagesAvailable.signal();
        });
  }

  void handleEnd(int senderId, End end) {
    runLocked(
        () -> {
          Inflow inflow = getInflow(senderId);
          if (inflow.receivedRowCount != end.rowCount()) {
            abort(createLossError(end.rowCount(), inflow.receivedRowCount));
            return;
          }
          inflow.hasEnded = true;
          endedSenderCount++;
          if (senderId == awaitedSenderId || hasEnded(ANY_SENDER)) {
            pagesAvailable.signalAll();
          }
        });
  }

  /**
   * Replaces the rows of {@code target} with the next page of {@code senderId}, or returns false
   * after the last. Only one thread may use a receiver from which pages are taken by sender.
   */
  boolean takePage(int senderId, PageCodec codec, RowBatch target) {
    switch (awaitPage(senderId)) {
      case null -> {
        return false;
      }
      case EncodedPage page -> codec.decodePage(page.bytes(), target);
      case LocalPage page -> {
        swapRows(page.rows(), target);
        page.rows().clear();
        spareBatches.add(page.rows());
      }
    }
    monitor.addReceivedRows(target.getRowCount());
    return true;
  }

  /** Returns the next page of an exchange without local pages, or null after the last. */
  byte @Nullable [] takeEncodedPage() {
    return awaitPage(ANY_SENDER) instanceof EncodedPage page ? page.bytes() : null;
  }

  /** Drops the next page of any sender, or returns false after the last. */
  boolean skipPage() {
    return awaitPage(ANY_SENDER) != null;
  }

  /** Fails every current and later wait, and returns this receiver's credit. */
  void abort(DatabaseException cause) {
    runLocked(
        () -> {
          failure = cause;
          pages.clear();
          controller.removeReceiver(this);
          releaseCredit(grantCount, grantedBytes);
          pagesAvailable.signalAll();
          localPageTaken.signalAll();
        });
  }

  /** Grants the offer whose turn it is, if there is room, and returns its bytes, or 0 for none. */
  int grantNextOffer() {
    // A merge waits for one sender while the pages of the others fill the queue.
    Inflow awaited = offeringInflows.get(awaitedSenderId);
    if (awaited != null && awaited.unconsumedBytes == 0) {
      return grantOffer(awaited);
    }
    if (offeringInflows.isEmpty() || bufferedBytes >= 2 * controller.getMaxBudgetBytes()) {
      return 0;
    }
    Inflow inflow =
        Objects.requireNonNullElseGet(
                offeringInflows.lowerEntry(lastGrantedSenderId), offeringInflows::lastEntry)
            .getValue();
    lastGrantedSenderId = inflow.senderId;
    return grantOffer(inflow);
  }

  /** Grants what a change in the offers or the queued pages of {@code inflow} allows. */
  private void grantCredit(Inflow inflow) {
    if (sharesCredit) {
      controller.grantCredit();
      return;
    }
    while (isOpen
        && !inflow.offeredSizes.isEmpty()
        && inflow.unconsumedBytes < SENDER_WINDOW_BYTES) {
      grantOffer(inflow);
    }
  }

  private int grantOffer(Inflow inflow) {
    int byteCount = inflow.offeredSizes.remove();
    if (inflow.offeredSizes.isEmpty()) {
      offeringInflows.remove(inflow.senderId);
    }

    largeOfferBytes -= byteCount > LARGE_OFFER_BYTES ? byteCount : 0;
    grantCount++;
    grantedBytes += byteCount;
    addBufferedBytes(inflow, byteCount);
    inflow.pendingGrants.add(
        new PendingGrant(service.getClock().getNanos(), controller.getGrantedBytes() + byteCount));
    Grant grant = new Grant(id, controller.getAdaptiveBudget().getLinkBytes());
    service.getRpc().sendMessage(inflow.senderId, ExchangeMessage.TYPE, grant);
    return byteCount;
  }

  /** Measures the delay of the oldest grant of {@code inflow}, whose chunk has just arrived. */
  private void sampleDelay(Inflow inflow) {
    PendingGrant grant = inflow.pendingGrants.remove();
    if (adaptsCredit) {
      long delayNanos = service.getClock().getNanos() - grant.sentNanos();
      controller.getAdaptiveBudget().addSample(inflow.senderId, delayNanos, grant.inFlightBytes());
    }
  }

  private void releaseCredit(int chunkCount, long byteCount) {
    grantCount -= chunkCount;
    grantedBytes -= byteCount;
    if (sharesCredit) {
      controller.releaseCredit(chunkCount, byteCount);
    }
  }

  private void addBufferedBytes(Inflow inflow, long byteCount) {
    inflow.unconsumedBytes += byteCount;
    bufferedBytes += byteCount;
    peakBufferedBytes = Math.max(peakBufferedBytes, bufferedBytes);
  }

  private @Nullable Page awaitPage(int senderId) {
    controller.getLock().lock();
    try {
      awaitedSenderId = senderId;
      while (true) {
        throwIfFailed();
        Page page = pollPage(senderId);
        if (page != null || hasEnded(senderId)) {
          if (!pages.isEmpty() || page == null) {
            pagesAvailable.signal();
          }
          return page;
        }
        if (senderId != ANY_SENDER) {
          grantCredit(getInflow(senderId));
        }
        monitor.runWait(Activity.WAITING_FOR_PEERS, this::awaitChange);
      }
    } finally {
      controller.getLock().unlock();
    }
  }

  /** Rows that were counted, but not delivered in time, were lost in transit. */
  @SuppressWarnings("WaitNotInLoop") // The caller loops.
  private void awaitChange() {
    if (expectedRowCount <= receivedRowCount) {
      pagesAvailable.awaitUninterruptibly();
      return;
    }
    long previousRowCount = receivedRowCount;
    try {
      boolean isSignalled =
          pagesAvailable.await(service.getLossTimeout().toNanos(), TimeUnit.NANOSECONDS);
      if (!isSignalled && receivedRowCount == previousRowCount) {
        abort(createLossError(expectedRowCount, receivedRowCount));
      }
    } catch (InterruptedException interrupt) {
      throw new IllegalStateException("a driver was interrupted: id=" + id, interrupt);
    }
  }

  private @Nullable Page pollPage(int senderId) {
    for (Iterator<Page> iterator = pages.iterator(); iterator.hasNext(); ) {
      Page page = iterator.next();
      if (senderId == ANY_SENDER || senderId == page.inflow().senderId) {
        iterator.remove();
        if (page instanceof LocalPage) {
          localInflow.unconsumedBytes -= page.byteCount();
          localPageTaken.signal();
        } else {
          addBufferedBytes(page.inflow(), -page.byteCount());
          grantCredit(page.inflow());
        }
        return page;
      }
    }
    return null;
  }

  private boolean hasEnded(int senderId) {
    return senderId == ANY_SENDER
        ? localInflow.hasEnded
            && (endedSenderCount == expectedSenderCount || receivedRowCount == expectedRowCount)
        : getInflow(senderId).hasEnded;
  }

  private Inflow getInflow(int senderId) {
    return inflows.computeIfAbsent(senderId, Inflow::new);
  }

  private DatabaseException createLossError(long sentRowCount, long arrivedRowCount) {
    return new DatabaseException(
        SqlState.CONNECTION_FAILURE,
        "exchange lost rows: id=%s, nodeId=%d, sentRows=%d, receivedRows=%d"
            .formatted(id, service.getNodeId(), sentRowCount, arrivedRowCount));
  }

  private void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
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

  private static void swapRows(RowBatch source, RowBatch target) {
    for (int index = 0; index < target.getColumnCount(); index++) {
      ColumnVector previous = target.getColumn(index);
      target.setColumn(index, source.getColumn(index));
      source.setColumn(index, previous);
    }
    target.setRowCount(source.getRowCount());
  }
}

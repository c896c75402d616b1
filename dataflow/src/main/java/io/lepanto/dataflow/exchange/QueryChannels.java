package io.lepanto.dataflow.exchange;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.memory.HeapAccount;
import io.lepanto.dataflow.exchange.ExchangeMessage.Chunk;
import io.lepanto.dataflow.exchange.ExchangeMessage.End;
import io.lepanto.dataflow.exchange.ExchangeMessage.ExchangeId;
import io.lepanto.dataflow.exchange.ExchangeMessage.Grant;
import io.lepanto.dataflow.exchange.ExchangeMessage.Offer;
import io.lepanto.dataflow.exchange.ExchangeMessage.Partial;
import io.lepanto.dataflow.exchange.ExchangeMessage.Total;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The senders, receivers and reductions of one query on one node. A receiver or reduction is
 * created on first use, because a faster node may send before this one gets there. Thread-safe.
 */
public final class QueryChannels {
  private static final long MAX_UNSOLICITED_BYTES = 64 << 10;

  /** The budget of a link of about 750 Mbit/s, up to which a byte costs more than its removal. */
  private static final long MAX_COMPRESSING_CREDIT_BYTES = 768 << 10;

  private final long queryId;
  private final ExchangeService service;
  private final NodeTree tree;
  private final ExchangeOptions options;
  private final ExchangeMonitor monitor;
  private final Map<ExchangeId, ExchangeSender> senders = new HashMap<>();
  private final Map<ExchangeId, ExchangeReceiver> receivers = new HashMap<>();
  private final Map<ExchangeId, TreeReduction> reductions = new HashMap<>();
  private final HeapAccount account;
  private int nextSequenceNumber;
  private @Nullable DatabaseException failure;

  QueryChannels(
      long queryId,
      ExchangeService service,
      NodeTree tree,
      ExchangeOptions options,
      ExchangeMonitor monitor,
      HeapAccount account) {
    this.account = account;
    this.queryId = queryId;
    this.service = service;
    this.tree = tree;
    this.options = options;
    this.monitor = monitor;
  }

  /** Drops later messages, once every exchange is complete. */
  public void deregister() {
    service.removeChannels(queryId);
  }

  /** Drops later messages, and fails every current and later wait with {@code cause}. */
  public synchronized void close(DatabaseException cause) {
    if (failure == null) {
      failure = cause;
      deregister();
      senders.values().forEach(sender -> sender.abort(cause));
      receivers.values().forEach(receiver -> receiver.abort(cause));
      reductions.values().forEach(reduction -> reduction.abort(cause));
    }
  }

  NodeTree getTree() {
    return tree;
  }

  ExchangeOptions getOptions() {
    return options;
  }

  HeapAccount getAccount() {
    return account;
  }

  ExchangeMonitor getMonitor() {
    return monitor;
  }

  /** Returns the current size of a chunk, which follows the receivers' budgets. */
  long getChunkBytes() {
    return options.adaptsCredit()
        ? service.getPeerChunkBytes()
        : ExchangeOptions.computeChunkBytes(options.creditBytes());
  }

  boolean compressesPages() {
    return getPeerCreditBytes() <= MAX_COMPRESSING_CREDIT_BYTES;
  }

  synchronized int getExchangeCount() {
    return nextSequenceNumber;
  }

  synchronized ExchangeId allocateExchangeId() {
    return new ExchangeId(queryId, nextSequenceNumber++);
  }

  /** Opens a sender to other nodes, each of which has at most {@code fanIn} senders. */
  synchronized ExchangeSender openSender(ExchangeId id, List<Integer> receiverIds, int fanIn) {
    ExchangeSender sender = new ExchangeSender(id, receiverIds, service.getRpc(), this);
    sender.allowUnsolicitedBytes(receiverIds, computeUnsolicitedBytes(fanIn));
    senders.put(id, sender);
    if (failure != null) {
      sender.abort(failure);
    }
    return sender;
  }

  /** Returns what each of a receiver's {@code fanIn} senders may send without credit. */
  long computeUnsolicitedBytes(int fanIn) {
    return options.sharesCredit()
        ? Math.min(MAX_UNSOLICITED_BYTES, getPeerCreditBytes() / 4 / Math.max(1, fanIn))
        : MAX_UNSOLICITED_BYTES;
  }

  synchronized ExchangeReceiver getReceiver(ExchangeId id) {
    ExchangeReceiver receiver =
        receivers.computeIfAbsent(
            id, _ -> new ExchangeReceiver(id, service, monitor, options, account));
    if (failure != null) {
      receiver.abort(failure);
    }
    return receiver;
  }

  synchronized TreeReduction getReduction(ExchangeId id) {
    TreeReduction reduction =
        reductions.computeIfAbsent(id, _ -> new TreeReduction(id, tree, service.getRpc()));
    if (failure != null) {
      reduction.abort(failure);
    }
    return reduction;
  }

  /** Forgets an exchange that is complete on this node. */
  synchronized void removeExchange(ExchangeId id) {
    Optional.ofNullable(senders.remove(id)).ifPresent(ExchangeSender::releaseMemory);
    Optional.ofNullable(receivers.remove(id)).ifPresent(ExchangeReceiver::releaseMemory);
    reductions.remove(id);
  }

  /** Handles a message on a transport thread. A failure ends the query. */
  void handleMessage(int sourceNodeId, ExchangeMessage message) {
    try {
      dispatchMessage(sourceNodeId, message);
    } catch (RuntimeException cause) {
      account.failStatement(DatabaseException.fromThrowable(cause));
    }
  }

  private void dispatchMessage(int sourceNodeId, ExchangeMessage message) {
    switch (message) {
      case Offer offer -> getReceiver(offer.id()).handleOffer(sourceNodeId, offer);
      case Chunk chunk -> getReceiver(chunk.id()).handleChunk(sourceNodeId, chunk);
      case End end -> getReceiver(end.id()).handleEnd(sourceNodeId, end);
      case Grant grant -> getSender(grant.id()).handleGrant(sourceNodeId);
      case Partial partial -> getReduction(partial.id()).addInput(partial.value());
      case Total total -> getReduction(total.id()).distributeTotal(total.value());
    }
  }

  long getPeerCreditBytes() {
    return options.adaptsCredit() ? service.getPeerBudgetBytes() : options.creditBytes();
  }

  private synchronized ExchangeSender getSender(ExchangeId id) {
    return Objects.requireNonNull(senders.get(id));
  }
}

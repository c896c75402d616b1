package io.lepanto.execution.exchange;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.execution.exchange.ExchangeMessage.End;
import io.lepanto.execution.exchange.ExchangeMessage.ExchangeId;
import io.lepanto.execution.exchange.ExchangeMessage.Grant;
import io.lepanto.execution.exchange.ExchangeMessage.Offer;
import io.lepanto.execution.exchange.ExchangeMessage.Page;
import io.lepanto.rpc.Rpc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The senders and receivers of one query on one node. Thread-safe. */
public final class QueryChannels {
  private static final long MAX_UNSOLICITED_BYTES = 64 << 10;

  private final long queryId;
  private final int localNodeId;
  private final List<Integer> nodeIds;
  private final Rpc rpc;
  private final CreditFlowController controller;
  private final Runnable deregisterAction;
  private final Map<ExchangeId, ExchangeSender> senders = new HashMap<>();
  private final Map<ExchangeId, ExchangeReceiver> receivers = new HashMap<>();
  private int nextSequenceNumber;
  private @Nullable DatabaseException failure;

  QueryChannels(
      long queryId,
      int localNodeId,
      List<Integer> nodeIds,
      Rpc rpc,
      CreditFlowController controller,
      Runnable deregisterAction) {
    this.queryId = queryId;
    this.localNodeId = localNodeId;
    this.nodeIds = List.copyOf(nodeIds);
    this.rpc = rpc;
    this.controller = controller;
    this.deregisterAction = deregisterAction;
  }

  /** Drops later messages, and fails every current and later wait with {@code cause}. */
  public synchronized void close(DatabaseException cause) {
    if (failure == null) {
      failure = cause;
      deregisterAction.run();
      senders.values().forEach(sender -> sender.abort(cause));
      receivers.values().forEach(receiver -> receiver.abort(cause));
    }
  }

  int getLocalNodeId() {
    return localNodeId;
  }

  List<Integer> getNodeIds() {
    return nodeIds;
  }

  synchronized ExchangeId allocateExchangeId() {
    return new ExchangeId(queryId, nextSequenceNumber++);
  }

  synchronized ExchangeSender openSender(ExchangeId id, List<Integer> receiverIds) {
    long unsolicitedBytes =
        Math.min(MAX_UNSOLICITED_BYTES, controller.getBudgetBytes() / (2L * nodeIds.size()));
    ExchangeSender sender = new ExchangeSender(id, receiverIds, rpc, unsolicitedBytes);
    senders.put(id, sender);
    if (failure != null) {
      sender.abort(failure);
    }
    return sender;
  }

  ExchangeReceiver openReceiver(ExchangeId id) {
    ExchangeReceiver receiver = getReceiver(id);
    receiver.open();
    return receiver;
  }

  void handleMessage(int sourceNodeId, ExchangeMessage message) {
    switch (message) {
      case Offer offer -> getReceiver(offer.id()).handleOffer(sourceNodeId, offer);
      case Page page -> getReceiver(page.id()).handlePage(sourceNodeId, page);
      case End end -> getReceiver(end.id()).handleEnd(sourceNodeId, end);
      case Grant grant -> getSender(grant.id()).handleGrant(sourceNodeId);
    }
  }

  /** Creates the receiver on first use, because a faster node may send before it is opened. */
  private synchronized ExchangeReceiver getReceiver(ExchangeId id) {
    ExchangeReceiver receiver =
        receivers.computeIfAbsent(
            id, _ -> new ExchangeReceiver(id, nodeIds.size(), rpc, controller));
    if (failure != null) {
      receiver.abort(failure);
    }
    return receiver;
  }

  private synchronized ExchangeSender getSender(ExchangeId id) {
    return Objects.requireNonNull(senders.get(id));
  }
}

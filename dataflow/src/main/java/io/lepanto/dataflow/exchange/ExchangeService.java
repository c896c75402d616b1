package io.lepanto.dataflow.exchange;

import io.lepanto.common.io.Clock;
import io.lepanto.common.memory.HeapAccount;
import io.lepanto.dataflow.exchange.ExchangeMessage.Grant;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A node's exchange endpoint. It routes messages to queries, which share one credit budget. */
public final class ExchangeService {
  /** Longer than it takes the transport to give up on a connection. */
  public static final Duration DEFAULT_LOSS_TIMEOUT = Duration.ofSeconds(30);

  /** The number of grants over which {@link #peerLinkBytes} is smoothed. */
  private static final int SMOOTHING_GRANT_COUNT = 8;

  private final int nodeId;
  private final Rpc rpc;
  private final Clock clock;
  private final CreditFlowController controller;
  private final Duration lossTimeout;
  private final Map<Long, QueryChannels> queries = new ConcurrentHashMap<>();

  /** The moving average of what receivers report in their grants. */
  private final AtomicLong peerLinkBytes;

  /**
   * Creates the endpoint.
   *
   * @param lossTimeout how long a receiver waits for rows that should be in transit
   */
  public ExchangeService(int nodeId, Rpc rpc, Clock clock, long creditBytes, Duration lossTimeout) {
    this.nodeId = nodeId;
    this.rpc = rpc;
    this.clock = clock;
    this.controller = new CreditFlowController(creditBytes);
    this.lossTimeout = lossTimeout;
    peerLinkBytes = new AtomicLong(controller.getAdaptiveBudget().getLinkBytes());
    rpc.registerMessageHandler(ExchangeMessage.TYPE, this::handleMessage);
  }

  /** Starts to accept a query's messages. A node must do so before its children do. */
  public QueryChannels openChannels(
      long queryId,
      NodeTree tree,
      ExchangeOptions options,
      ExchangeMonitor monitor,
      HeapAccount account) {
    QueryChannels channels = new QueryChannels(queryId, this, tree, options, monitor, account);
    queries.put(queryId, channels);
    return channels;
  }

  void removeChannels(long queryId) {
    queries.remove(queryId);
  }

  int getNodeId() {
    return nodeId;
  }

  Rpc getRpc() {
    return rpc;
  }

  Clock getClock() {
    return clock;
  }

  long getPeerBudgetBytes() {
    return controller.getAdaptiveBudget().computeBudgetBytes(peerLinkBytes.get());
  }

  long getPeerChunkBytes() {
    return controller.getAdaptiveBudget().computeChunkBytes(peerLinkBytes.get());
  }

  CreditFlowController getController() {
    return controller;
  }

  Duration getLossTimeout() {
    return lossTimeout;
  }

  private void handleMessage(int sourceNodeId, ExchangeMessage message) {
    if (message instanceof Grant grant) {
      peerLinkBytes.updateAndGet(
          average -> average + Math.ceilDiv(grant.linkBytes() - average, SMOOTHING_GRANT_COUNT));
    }
    QueryChannels channels = queries.get(message.id().queryId());
    if (channels != null) {
      channels.handleMessage(sourceNodeId, message);
    }
  }
}

package io.lepanto.execution.exchange;

import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A node's exchange endpoint. It routes messages to queries, which share one credit budget. */
public final class ExchangeService {
  /**
   * By default about 8 ms of a 1 Gbit/s link, which bounds the queueing that an exchange can cause.
   * Lower it where a switch port buffers less; see journal/exchange.md.
   */
  public static final long DEFAULT_CREDIT_BYTES =
      Math.clamp(Long.getLong("lepanto.exchangeCreditKilobytes", 1024), 16, 1 << 16) * 1024L;

  /** Longer than it takes the transport to give up on a connection. */
  public static final Duration DEFAULT_LOSS_TIMEOUT = Duration.ofSeconds(30);

  private final int nodeId;
  private final Rpc rpc;
  private final CreditFlowController controller;
  private final Duration lossTimeout;
  private final Map<Long, QueryChannels> queries = new ConcurrentHashMap<>();

  /**
   * Creates the endpoint.
   *
   * @param lossTimeout how long a receiver waits for rows that should be in transit
   */
  public ExchangeService(int nodeId, Rpc rpc, long creditBytes, Duration lossTimeout) {
    this.nodeId = nodeId;
    this.rpc = rpc;
    this.controller = new CreditFlowController(creditBytes);
    this.lossTimeout = lossTimeout;
    rpc.registerMessageHandler(ExchangeMessage.TYPE, this::handleMessage);
  }

  /** Starts to accept a query's messages. A node must do so before its children do. */
  public QueryChannels openChannels(
      long queryId, NodeTree tree, ExchangeOptions options, ExchangeMonitor monitor) {
    QueryChannels channels = new QueryChannels(queryId, this, tree, options, monitor);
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

  CreditFlowController getController() {
    return controller;
  }

  Duration getLossTimeout() {
    return lossTimeout;
  }

  private void handleMessage(int sourceNodeId, ExchangeMessage message) {
    QueryChannels channels = queries.get(message.id().queryId());
    if (channels != null) {
      channels.handleMessage(sourceNodeId, message);
    }
  }
}

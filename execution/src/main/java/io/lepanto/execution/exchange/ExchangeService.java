package io.lepanto.execution.exchange;

import io.lepanto.rpc.Rpc;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A node's exchange endpoint. It routes messages to queries, which share one credit budget. */
public final class ExchangeService {
  /** About 16 ms of a 1 Gbit/s link, which bounds the queueing that an exchange can cause. */
  public static final long DEFAULT_CREDIT_BYTES = 2 << 20;

  private final int nodeId;
  private final Rpc rpc;
  private final CreditFlowController controller;
  private final Map<Long, QueryChannels> queries = new ConcurrentHashMap<>();

  public ExchangeService(int nodeId, Rpc rpc, long creditBytes) {
    this.nodeId = nodeId;
    this.rpc = rpc;
    this.controller = new CreditFlowController(creditBytes);
    rpc.registerMessageHandler(ExchangeMessage.TYPE, this::handleMessage);
  }

  /** Starts to accept a query's messages. All of {@code nodeIds} must do so before any sends. */
  public QueryChannels openChannels(long queryId, List<Integer> nodeIds) {
    QueryChannels channels =
        new QueryChannels(queryId, nodeId, nodeIds, rpc, controller, () -> queries.remove(queryId));
    queries.put(queryId, channels);
    return channels;
  }

  private void handleMessage(int sourceNodeId, ExchangeMessage message) {
    QueryChannels channels = queries.get(message.id().queryId());
    if (channels != null) {
      channels.handleMessage(sourceNodeId, message);
    }
  }
}

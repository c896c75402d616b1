package io.lepanto.rpc;

import io.lepanto.common.codec.Codec;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.io.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Sends one message to many nodes through {@link RelayGroups}. A relay that does not confirm
 * promptly is replaced by the next member of its group, so a message may arrive more than once, and
 * out of order. Like any message, it is lost if a connection fails. Confined to the event loop.
 */
public final class Multicast<M> {
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(25);

  /** Nodes this close in the ring share fragments with the sender, and are reached directly. */
  private static final int MAX_DIRECT_DISTANCE = 2;

  record Forward(List<Integer> nodeIds, byte[] message) {}

  record Forwarded() {}

  private final NodeEnvironment environment;
  private final Rpc rpc;
  private final MessageType<M> type;
  private final Codec<M> codec;
  private final RequestType<Forward, Forwarded> forwardType;

  /** Rotates the relays, so that a repeated message takes other connections. */
  private int messageCount;

  /** Creates a multicast of {@code type}, whose traffic class must run on the event loop. */
  public Multicast(NodeEnvironment environment, Rpc rpc, MessageType<M> type) {
    this.environment = environment;
    this.rpc = rpc;
    this.type = type;
    codec = RecordCodec.of(type.messageClass());
    forwardType =
        new RequestType<>(
            type.name() + ".forward", Forward.class, Forwarded.class, type.trafficClass());
  }

  /** Starts to pass messages to {@code handler}, and to relay them. */
  public void registerHandler(Consumer<M> handler) {
    rpc.registerMessageHandler(type, (_, message) -> handler.accept(message));
    rpc.registerRequestHandler(
        forwardType,
        (_, forward) -> {
          M message = codec.decode(forward.message());
          forward.nodeIds().reversed().forEach(nodeId -> rpc.sendMessage(nodeId, type, message));
          return CompletableFuture.completedFuture(new Forwarded());
        });
  }

  /** Sends {@code message} to each of {@code nodeIds}, and returns whether it used relays. */
  public boolean sendMessage(Collection<Integer> nodeIds, M message) {
    List<Integer> relayedIds = new ArrayList<>();
    for (int nodeId : nodeIds) {
      if (nodeIds.size() <= RelayGroups.MAX_DIRECT_COUNT || isNearby(nodeId)) {
        rpc.sendMessage(nodeId, type, message);
      } else {
        relayedIds.add(nodeId);
      }
    }
    messageCount++;
    for (List<Integer> group : RelayGroups.divideDestinations(relayedIds)) {
      Collections.rotate(group, messageCount + environment.nodeId());
      sendThroughFirst(group, codec.encode(message));
    }
    return !relayedIds.isEmpty();
  }

  private boolean isNearby(int nodeId) {
    int offset = Math.abs(nodeId - environment.nodeId());
    return Math.min(offset, environment.nodeCount() - offset) <= MAX_DIRECT_DISTANCE;
  }

  private void sendThroughFirst(List<Integer> group, byte[] message) {
    rpc.sendRequest(
            group.getFirst(), forwardType, new Forward(group, message), CONFIRMATION_TIMEOUT)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && group.size() > 1) {
                sendThroughFirst(group.subList(1, group.size()), message);
              }
            });
  }
}

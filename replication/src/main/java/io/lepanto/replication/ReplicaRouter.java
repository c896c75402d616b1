package io.lepanto.replication;

import io.lepanto.common.io.EventLoop;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.replication.ReplicaProtocol.Append;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Delivers each message of {@link ReplicaProtocol} to its replica, on the event loop. */
record ReplicaRouter(
    Rpc rpc, EventLoop eventLoop, Map<Integer, Replica> replicas, PlacementTracker tracker) {

  void registerHandlers() {
    rpc.registerRequestHandler(
        ReplicaProtocol.ATTACH,
        (sourceNodeId, request) -> {
          tracker.learnConfiguration(request.configuration());
          return CompletableFuture.completedFuture(
              getReplica(request.session().fragmentId()).handleAttach(sourceNodeId, request));
        });
    rpc.registerRequestHandler(
        ReplicaProtocol.PROBE,
        (_, configuration) -> {
          tracker.learnConfiguration(configuration);
          return CompletableFuture.completedFuture(
              getReplica(configuration.fragmentId()).handleProbe(configuration.epoch()));
        });
    rpc.registerMessageHandler(ReplicaProtocol.APPEND_TO_BACKUP, this::deliverAppend);
    rpc.registerMessageHandler(
        ReplicaProtocol.APPEND_TO_LEARNER,
        (sourceNodeId, append) -> eventLoop.execute(() -> deliverAppend(sourceNodeId, append)));
    rpc.registerMessageHandler(
        ReplicaProtocol.ACKNOWLEDGE,
        (_, message) ->
            runIfPrimary(
                message.session().fragmentId(), primary -> primary.handleAcknowledgement(message)));
    rpc.registerMessageHandler(
        ReplicaProtocol.DETACH,
        (_, message) ->
            forEachShipper(
                message.session().fragmentId(),
                shipper -> shipper.handleDetachment(message.session())));
    rpc.registerMessageHandler(
        ReplicaProtocol.RESIGN,
        (_, message) -> getReplica(message.fragmentId()).handleResignation(message.epoch()));
    registerBulkHandler(
        ReplicaProtocol.FETCH_ENTRIES,
        request -> getReplica(request.fragmentId()).fetchEntries(request));
    registerBulkHandler(
        ReplicaProtocol.LIST_CHECKPOINT,
        request -> getSource(request.fragmentId()).listCheckpoint(request.minimumIndex()));
    registerBulkHandler(
        ReplicaProtocol.READ_CHUNK, request -> getSource(request.fragmentId()).readChunk(request));
    rpc.registerMessageHandler(
        ReplicaProtocol.RETAIN_CHECKPOINT,
        (_, message) -> getSource(message.fragmentId()).retainOffer());
    rpc.registerMessageHandler(
        ReplicaProtocol.REPORT_DAMAGE,
        (_, message) -> getSource(message.fragmentId()).verifyState());
    rpc.addConnectionListener(this::handleConnectionLoss);
  }

  private Replica getReplica(int fragmentId) {
    return Objects.requireNonNull(replicas.get(fragmentId));
  }

  private CheckpointSource getSource(int fragmentId) {
    return getReplica(fragmentId).getCheckpointSource();
  }

  private void deliverAppend(int sourceNodeId, Append append) {
    getReplica(append.session().fragmentId()).handleAppend(sourceNodeId, append);
  }

  /** A lost learner connection is left to the reply timeout, since no commit waits for it. */
  private void handleConnectionLoss(int peerNodeId, TrafficClass trafficClass) {
    if (trafficClass == TrafficClass.COMMIT) {
      for (int fragmentId : replicas.keySet()) {
        forEachShipper(fragmentId, shipper -> shipper.handleConnectionLoss(peerNodeId));
      }
    }
  }

  private void forEachShipper(int fragmentId, Consumer<LogShipper> action) {
    runIfPrimary(fragmentId, primary -> primary.forEachShipper(action));
  }

  private void runIfPrimary(int fragmentId, Consumer<PrimaryReplica> action) {
    PrimaryReplica primary = getReplica(fragmentId).getPrimary();
    if (primary != null) {
      action.accept(primary);
    }
  }

  private <Q, R> void registerBulkHandler(
      RequestType<Q, R> type, Function<Q, CompletableFuture<R>> handler) {
    rpc.registerRequestHandler(
        type,
        (_, request) ->
            CompletableFuture.completedFuture(request).thenComposeAsync(handler, eventLoop));
  }
}

package io.lepanto.replication;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.replication.membership.FailureDetector;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.ConfigurationRegister;
import io.lepanto.replication.register.FragmentGroup;
import io.lepanto.rpc.RequestType;
import io.lepanto.rpc.Rpc;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the parts of one replica share. */
record ReplicaContext(
    NodeEnvironment environment,
    Rpc rpc,
    ReplicationOptions options,
    NodeIdentity self,
    FailureDetector detector,
    ClusterFormation formation,
    FragmentGroup group,
    ConfigurationRegister register,
    ReplicaStore store) {

  int getFragmentId() {
    return group.fragmentId();
  }

  boolean isHomeNode() {
    return group.isHomeNode(self.nodeId());
  }

  /** See {@link ReplicaStore#reportViolation}. */
  IllegalStateException reportViolation(String message) {
    return store.reportViolation(message);
  }

  long getNanos() {
    return environment.clock().getNanos();
  }

  boolean hasElapsed(long startNanos, Duration duration) {
    return getNanos() - startNanos >= duration.toNanos();
  }

  /** Sends a request. {@code callback} gets the response, or null, in a task of the event loop. */
  <Q, R> void sendRequest(
      int nodeId,
      RequestType<Q, R> type,
      Q request,
      Duration timeout,
      Consumer<@Nullable R> callback) {
    rpc.sendRequest(nodeId, type, request, timeout)
        .whenComplete(
            (response, _) -> environment.eventLoop().execute(() -> callback.accept(response)));
  }
}

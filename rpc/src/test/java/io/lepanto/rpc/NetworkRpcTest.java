package io.lepanto.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NetworkRpcTest {
  record Value(int number) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final RequestType<Value, Value> DOUBLE =
      new RequestType<>("test.double", Value.class, Value.class, TrafficClass.COMMIT);

  private final Simulation simulation = new Simulation(1, 2);
  private final List<NetworkRpc> endpoints = new ArrayList<>();

  @BeforeEach
  void startNodes() {
    simulation.getNodes().forEach(node -> endpoints.add(new NetworkRpc(node.start(_ -> {}))));
    endpoints.forEach(NetworkRpc::start);
  }

  @Test
  void returnsResponse() {
    registerHandler((_, value) -> CompletableFuture.completedFuture(new Value(2 * value.number())));
    assertThat(simulation.runUntilComplete(sendRequest(), TIMEOUT)).isEqualTo(new Value(42));
  }

  @Test
  void deliversAttachmentInsideResponse() {
    MessageType<Value> type = new MessageType<>("test.attached", Value.class, TrafficClass.COMMIT);
    List<Value> attachments = new ArrayList<>();
    endpoints.get(0).registerMessageHandler(type, (_, value) -> attachments.add(value));
    endpoints.get(1).setAttachmentSource(type, destinationNodeId -> new Value(destinationNodeId));
    registerHandler((_, value) -> CompletableFuture.completedFuture(value));

    assertThat(simulation.runUntilComplete(sendRequest(), TIMEOUT)).isEqualTo(new Value(21));
    assertThat(attachments).containsExactly(new Value(0));
    assertThat(simulation.getNetwork().takeSentMessageCounts()).containsExactly(1, 1);
  }

  @Test
  void failsRequestAtItsOwnTimeoutWhileLaterDeadlineIsPending() {
    simulation.getNode(1).pause();
    CompletableFuture<Value> longRequest = sendRequest();
    CompletableFuture<Value> shortRequest =
        endpoints.get(0).sendRequest(1, DOUBLE, new Value(1), Duration.ofMillis(100));

    simulation.runFor(Duration.ofMillis(115));
    assertThat(shortRequest).isCompletedExceptionally();
    assertThat(longRequest).isNotDone();

    simulation.runFor(TIMEOUT);
    assertThat(longRequest).isCompletedExceptionally();
  }

  @Test
  void failsRequestWhoseResponseUsedConnectionToEarlierProcess() {
    registerHandler((_, value) -> CompletableFuture.completedFuture(value));
    simulation.runUntilComplete(sendRequest(), TIMEOUT);
    simulation.getNode(0).losePower();
    endpoints.set(0, new NetworkRpc(simulation.getNode(0).start(_ -> {})));
    endpoints.get(0).start();

    assertThat(getFailure(sendRequest())).hasMessageStartingWith("connection to node 1 failed");
  }

  @Test
  void handlesDuplicatedRequestOnce() {
    List<Value> requests = new ArrayList<>();
    registerHandler(
        (_, value) -> {
          requests.add(value);
          return CompletableFuture.completedFuture(value);
        });
    simulation.getNetwork().setDuplicationProbability(1);
    sendRequest();
    simulation.runFor(TIMEOUT);
    assertThat(requests).hasSize(1);
  }

  @Test
  void returnsHandlerFailureWithSqlState() {
    registerHandler(
        (_, _) -> {
          throw new DatabaseException(SqlState.UNIQUE_VIOLATION, "duplicate");
        });
    assertThat(getFailure(sendRequest()).getSqlState()).isEqualTo(SqlState.UNIQUE_VIOLATION);
  }

  @Test
  void returnsStackOverflowOfHandler() {
    registerHandler(
        (_, _) -> {
          throw new StackOverflowError();
        });
    assertThat(getFailure(sendRequest())).hasMessageContaining("StackOverflowError");
  }

  @Test
  void reportsMessageWhoseHandlerFailsAsLost() {
    MessageType<Value> type = new MessageType<>("test.failing", Value.class, TrafficClass.QUERY);
    List<String> losses = new ArrayList<>();
    endpoints.get(1).addConnectionListener((peerId, kind) -> losses.add(peerId + " " + kind));
    endpoints
        .get(1)
        .registerMessageHandler(
            type,
            (_, _) -> {
              throw new IllegalStateException("expected by the test");
            });
    endpoints.get(0).sendMessage(1, type, new Value(1));
    simulation.runFor(TIMEOUT);
    assertThat(losses).containsExactly("0 QUERY");
  }

  @Test
  void refusesRequestWithoutHandler() {
    assertThat(getFailure(sendRequest()).getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }

  @Test
  void failsRequestToPausedNodeAfterTimeout() {
    simulation.getNode(1).pause();
    assertThat(getFailure(sendRequest())).hasMessageContaining("node 1 did not respond in time");
  }

  @Test
  void failsRequestWhenPeerDies() {
    registerHandler((_, _) -> new CompletableFuture<>());
    CompletableFuture<Value> response = sendRequest();
    simulation.runFor(Duration.ofMillis(10));
    simulation.getNode(1).kill();
    assertThat(getFailure(response)).hasMessageContaining("connection to node 1 failed");
  }

  private void registerHandler(Rpc.RequestHandler<Value, Value> handler) {
    endpoints.get(1).registerRequestHandler(DOUBLE, handler);
  }

  private CompletableFuture<Value> sendRequest() {
    return endpoints.getFirst().sendRequest(1, DOUBLE, new Value(21), TIMEOUT.dividedBy(2));
  }

  private DatabaseException getFailure(CompletableFuture<Value> response) {
    return DatabaseException.fromThrowable(
        catchThrowable(() -> simulation.runUntilComplete(response, TIMEOUT)));
  }
}

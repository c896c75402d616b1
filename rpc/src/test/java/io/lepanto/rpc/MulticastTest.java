package io.lepanto.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MulticastTest {
  private static final List<Integer> NODE_IDS = IntStream.range(0, 100).boxed().toList();
  private static final MessageType<Notice> NOTICE =
      new MessageType<>("test.notice", Notice.class, TrafficClass.CONTROL);

  record Notice() {}

  private final Simulation simulation = new Simulation(1, NODE_IDS.size());
  private final List<Runnable> senders = new ArrayList<>();
  private final Set<Integer> receiverIds = new TreeSet<>();

  @BeforeEach
  void startNodes() {
    simulation.getNodes().forEach(node -> node.start(this::runProcess));
    simulation.runFor(Duration.ofMillis(10));
  }

  @Test
  void reachesEveryNodeWithFewMessagesFromEach() {
    sendNotice();

    assertThat(receiverIds).containsExactlyElementsOf(NODE_IDS);
    assertThat(Arrays.stream(simulation.getNetwork().takeSentMessageCounts()))
        .allMatch(count -> count <= 15);
  }

  @Test
  void replacesSilentRelays() {
    NODE_IDS.stream().filter(id -> id % 4 != 0).forEach(id -> simulation.getNode(id).losePower());

    sendNotice();

    assertThat(receiverIds).hasSize(NODE_IDS.size() / 4);
  }

  private void sendNotice() {
    senders.forEach(Runnable::run);
    simulation.runFor(Duration.ofMillis(300));
  }

  private void runProcess(NodeEnvironment environment) {
    NetworkRpc rpc = new NetworkRpc(environment);
    Multicast<Notice> multicast = new Multicast<>(environment, rpc, NOTICE);
    multicast.registerHandler(_ -> receiverIds.add(environment.nodeId()));
    rpc.start();
    if (environment.nodeId() == 0) {
      senders.add(
          () ->
              environment.eventLoop().execute(() -> multicast.sendMessage(NODE_IDS, new Notice())));
    }
  }
}

package io.lepanto.replication.register;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.io.BlockingTasks;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.RegisterProtocol.RegisterValue;
import io.lepanto.replication.register.RegisterProtocol.VoteRequest;
import io.lepanto.rpc.NetworkRpc;
import io.lepanto.simulation.FaultInjector;
import io.lepanto.simulation.Simulation;
import io.lepanto.storage.wal.LogPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ConfigurationRegisterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Nodes that all keep proposing themselves for the next epoch of fragment 0. */
  private static final class ContendedRegister implements FaultInjector.Cluster {
    private final Simulation simulation;
    private final FragmentGroup group;
    private final Map<Long, FragmentConfiguration> chosenByEpoch = new HashMap<>();
    private final Map<Integer, ConfigurationRegister> registersByNodeId = new HashMap<>();

    ContendedRegister(Simulation simulation) {
      this.simulation = simulation;
      group = new FragmentGroup(0, simulation.getNodes().size());
      group.getNodeIds().forEach(this::startNode);
      waitUntilRecovered();
    }

    @Override
    public void startNode(int nodeId) {
      registersByNodeId.remove(nodeId);
      simulation
          .getNode(nodeId)
          .start(
              environment ->
                  BlockingTasks.createForBackground(environment)
                      .submitTask(
                          () -> AcceptorStore.openStore(environment),
                          store -> startProposer(environment, store),
                          environment.fatalErrorHandler()::accept));
    }

    @Override
    public void recordDiskFault() {}

    @Override
    public void waitUntilRecovered() {
      int expectedCount = chosenByEpoch.size() + 2;
      simulation.runUntil(
          () ->
              chosenByEpoch.size() >= expectedCount
                  && registersByNodeId.size() == group.getSize()
                  && registersByNodeId.values().stream()
                      .allMatch(ConfigurationRegister::isRecovered),
          TIMEOUT);
    }

    private void startProposer(NodeEnvironment environment, AcceptorStore store) {
      NetworkRpc rpc = new NetworkRpc(environment);
      rpc.start();
      registersByNodeId.put(
          environment.nodeId(),
          ConfigurationRegister.startRegisters(
                  environment, rpc, store, chosen -> handleChoice(environment, chosen))
              .get(0));
    }

    private void handleChoice(NodeEnvironment environment, FragmentConfiguration chosen) {
      if (chosen.fragmentId() != 0) {
        return;
      }
      assertThat(chosenByEpoch.computeIfAbsent(chosen.epoch(), _ -> chosen)).isEqualTo(chosen);
      NodeIdentity self =
          new NodeIdentity(environment.nodeId(), 0, environment.random().nextLong());
      FragmentConfiguration next =
          chosen.createNextEpoch(self, self, LogPosition.ORIGIN, LogPosition.ORIGIN);
      environment
          .eventLoop()
          .schedule(
              Duration.ofMillis(environment.random().nextInt(200)),
              () -> registersByNodeId.get(environment.nodeId()).proposeConfiguration(next));
    }
  }

  static LongStream generateSeeds() {
    return LongStream.range(0, 100);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void choosesOneConfigurationPerEpochUnderRandomFaults(long seed) {
    Simulation simulation = new Simulation(seed, 2 + (int) (seed % 4));
    FaultInjector injector = new FaultInjector(simulation, new ContendedRegister(simulation));
    for (int round = 0; round < 3; round++) {
      injector.runRound();
    }
  }

  @Test
  void refusesBallotBelowRecoveryBallot() {
    FragmentGroup group = new FragmentGroup(0, 5);
    NodeEnvironment environment = new Simulation(1, 5).getNode(0).start(_ -> {});
    Acceptor acceptor = new Acceptor(group, 0, AcceptorStore.openStore(environment));
    acceptor.markRecovered(5);
    assertThat(acceptor.castVote(new VoteRequest(0, 4, RegisterValue.createInitial(group))))
        .isCompletedWithValueMatching(vote -> !vote.isGranted());
  }
}

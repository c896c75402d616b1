package io.lepanto.rpc.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.io.Network;
import io.lepanto.common.io.RateLimiter;
import io.lepanto.common.io.ReservedPorts;
import io.lepanto.common.io.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class NettyNetworkTest {
  private record Delivery(byte[] message, boolean isInEventLoop) {}

  private final List<InetSocketAddress> addresses = new ArrayList<>();
  @AutoClose private final ReservedPorts reservedPorts = new ReservedPorts();
  private final List<TestNode> nodes = new ArrayList<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  private final class TestNode implements Network.Listener {
    final NettyRuntime runtime;
    final NettyNetwork network;
    final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> lostPeerIds = new LinkedBlockingQueue<>();

    TestNode(int nodeId, String secret, long bytesPerSecond) {
      runtime = new NettyRuntime(nodeId, fatalErrors::add);
      network =
          new NettyNetwork(
              runtime, nodeId, addresses, secret.getBytes(UTF_8), null, bytesPerSecond);
      nodes.add(this);
      network.start(this);
    }

    TestNode(int nodeId) {
      this(nodeId, "secret", RateLimiter.UNLIMITED);
    }

    @Override
    public void onMessage(int sourceNodeId, TrafficClass trafficClass, byte[] message) {
      deliveries.add(new Delivery(message, runtime.getEventLoop().isInEventLoop()));
    }

    @Override
    public void onConnectionLost(int peerNodeId, TrafficClass trafficClass) {
      lostPeerIds.add(peerNodeId);
    }
  }

  @BeforeEach
  void chooseAddresses() throws IOException {
    for (int port : reservedPorts.reservePorts(2)) {
      addresses.add(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.runtime.close());
    assertThat(fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(TrafficClass.class)
  void deliversThrottledMessagesInOrderOnThreadOfClass(TrafficClass trafficClass) throws Exception {
    TestNode sender = new TestNode(0, "secret", 80_000_000);
    TestNode receiver = new TestNode(1, "secret", 40_000_000);
    Random random = new Random(1);
    List<byte[]> messages = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      byte[] message = new byte[random.nextInt(index % 50 == 0 ? 2_000_000 : 200)];
      random.nextBytes(message);
      messages.add(message);
      sender.network.sendMessage(1, trafficClass, message);
    }
    for (byte[] expected : messages) {
      Delivery delivery = receiver.deliveries.take();
      assertThat(delivery.message()).isEqualTo(expected);
      assertThat(delivery.isInEventLoop()).isEqualTo(trafficClass.isUrgent());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMIT", "QUERY"})
  void answersOnAcceptedConnectionAndAgainAfterDialerRestarts(TrafficClass trafficClass)
      throws Exception {
    TestNode acceptor = new TestNode(1);
    // The acceptor cannot reach this address, so only an accepted connection carries its messages.
    acceptor.network.changeAddresses(List.of(addresses.get(1), addresses.get(1)));
    for (byte round = 0; round < 3; round++) {
      TestNode dialer = new TestNode(0);
      dialer.network.sendMessage(1, trafficClass, new byte[] {round});
      assertThat(acceptor.deliveries.take().message()).containsExactly(round);
      acceptor.lostPeerIds.clear();
      for (int index = 0; index < 100; index++) {
        acceptor.network.sendMessage(0, trafficClass, new byte[index * 1_000]);
      }
      for (int index = 0; index < 100; index++) {
        assertThat(dialer.deliveries.take().message()).hasSize(index * 1_000);
      }
      dialer.runtime.close();
      assertThat(acceptor.lostPeerIds.take()).isZero();
    }
  }

  @Test
  void opensSharedConnectionsAfterControlContact() throws Exception {
    TestNode acceptor = new TestNode(0);
    TestNode dialer = new TestNode(1);
    dialer.network.sendMessage(0, TrafficClass.CONTROL, new byte[] {1});
    while (acceptor.network.countReceivingConnections() < 3) {
      Thread.sleep(10);
    }
    assertThat(acceptor.deliveries.take().message()).containsExactly(1);
    assertThat(acceptor.deliveries).isEmpty();
  }

  @Test
  void deliversBothWaysWhenBothSidesDial() throws Exception {
    List<TestNode> pair = List.of(new TestNode(0), new TestNode(1));
    for (int index = 0; index < 200; index++) {
      pair.get(index % 2)
          .network
          .sendMessage(1 - index % 2, TrafficClass.COMMIT, new byte[index / 2]);
    }
    for (int index = 0; index < 200; index++) {
      assertThat(pair.get(index % 2).deliveries.take().message()).hasSize(index / 2);
    }
  }

  @Test
  void reportsLossAndReconnectsAfterPeerRestarts() throws Exception {
    TestNode sender = new TestNode(0);
    TestNode receiver = new TestNode(1);
    sender.network.sendMessage(1, TrafficClass.COMMIT, new byte[] {1});
    receiver.deliveries.take();
    receiver.runtime.close();
    assertThat(sender.lostPeerIds.take()).isEqualTo(1);
    TestNode restarted = new TestNode(1);
    sender.network.sendMessage(1, TrafficClass.COMMIT, new byte[] {2});
    assertThat(restarted.deliveries.take().message()).containsExactly(2);
  }

  @Test
  void deliversNothingBetweenNodesWithDifferentSecrets() throws Exception {
    TestNode sender = new TestNode(0, "other", RateLimiter.UNLIMITED);
    TestNode receiver = new TestNode(1);
    sender.network.sendMessage(1, TrafficClass.COMMIT, new byte[] {1});
    assertThat(sender.lostPeerIds.take()).isEqualTo(1);
    assertThat(receiver.deliveries).isEmpty();
  }

  @Test
  void closesConnectionWithInvalidHello() throws Exception {
    TestNode receiver = new TestNode(1);
    try (Socket socket = new Socket(addresses.get(1).getAddress(), addresses.get(1).getPort())) {
      socket.getOutputStream().write(new byte[Handshake.HELLO_BYTES]);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(receiver.deliveries).isEmpty();
  }

  @Test
  void closesConnectionWithInvalidProof() throws Exception {
    TestNode receiver = new TestNode(1);
    try (Socket socket = new Socket(addresses.get(1).getAddress(), addresses.get(1).getPort())) {
      Handshake handshake = new Handshake("other".getBytes(UTF_8), 0, 2);
      socket.getOutputStream().write(handshake.createHello(1, TrafficClass.COMMIT));
      socket.getInputStream().readNBytes(Handshake.NONCE_BYTES + Handshake.PROOF_BYTES);
      socket.getOutputStream().write(new byte[Handshake.PROOF_BYTES + Frames.HEADER_BYTES]);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(receiver.deliveries).isEmpty();
  }

  @Test
  void rejectsFrameWithWrongChecksum() {
    ByteBuf buffer = Unpooled.buffer();
    Frames.writeFrame(buffer, new byte[] {1, 2, 3}, 3);
    buffer.setByte(Frames.HEADER_BYTES, 9);
    assertThatThrownBy(() -> Frames.readFrame(buffer, new BinaryWriter()))
        .hasMessageContaining("corrupt frame");
  }
}

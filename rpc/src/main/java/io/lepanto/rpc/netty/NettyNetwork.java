package io.lepanto.rpc.netty;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.io.Network;
import io.lepanto.common.io.RateLimiter;
import io.lepanto.common.io.SystemClock;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.security.LoginGate;
import io.lepanto.rpc.security.TlsContexts;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Network} of a real node: one long-lived TCP connection for each direction, peer and
 * traffic class, opened by the sender on first use. Commit and query traffic flows back on the same
 * connection where it can, so that TCP acknowledgements travel with the answers, and the {@link
 * ConnectionOpener} opens those ahead of their use. Connections are authenticated by {@link
 * Handshake} and carry {@link Frames}, inside mutual TLS if the node has certificates. Closing the
 * runtime closes them.
 */
public final class NettyNetwork implements Network {
  private static final int MAX_UNAUTHENTICATED_CONNECTIONS = 1024;
  private static final int CLASS_COUNT = TrafficClass.values().length;

  private final NettyRuntime runtime;
  private final int nodeId;
  private final @Nullable TlsContexts tls;
  private final Handshake handshake;
  private final ConnectionOpener opener = new ConnectionOpener(this);
  private final RateLimiter sendLimiter;
  private final RateLimiter receiveLimiter;
  private final AtomicReferenceArray<@Nullable OutboundConnection> outboundConnections;
  private final AtomicReferenceArray<@Nullable Channel> inboundChannels;
  private volatile List<InetSocketAddress> addresses;
  private volatile Duration minimumTimeout = Duration.ZERO;
  private volatile @Nullable Listener listener;
  private volatile @Nullable Channel serverChannel;

  /**
   * Creates the network of node {@code nodeId}, which will listen on its own address.
   *
   * @param addresses indexed by node id
   * @param bytesPerSecond limits what the node sends and, separately, what it receives; or {@link
   *     RateLimiter#UNLIMITED}
   */
  public NettyNetwork(
      NettyRuntime runtime,
      int nodeId,
      List<InetSocketAddress> addresses,
      byte[] secret,
      @Nullable TlsContexts tls,
      long bytesPerSecond) {
    this.runtime = runtime;
    this.nodeId = nodeId;
    this.tls = tls;
    this.addresses = List.copyOf(addresses);
    handshake = new Handshake(secret, nodeId, addresses.size());
    sendLimiter = new RateLimiter(SystemClock.INSTANCE, bytesPerSecond);
    receiveLimiter = new RateLimiter(SystemClock.INSTANCE, bytesPerSecond);
    outboundConnections = new AtomicReferenceArray<>(addresses.size() * CLASS_COUNT);
    inboundChannels = new AtomicReferenceArray<>(addresses.size() * CLASS_COUNT);
  }

  /**
   * Binds the node's port before returning, and throws the operating system's error if it fails.
   */
  @Override
  public void start(Listener newListener) {
    listener = newListener;
    InetSocketAddress address = addresses.get(nodeId);
    serverChannel =
        new ServerBootstrap()
            .group(runtime.getTransportGroup(0))
            .channel(NettyRuntime.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new LoginGate(
                    MAX_UNAUTHENTICATED_CONNECTIONS + CLASS_COUNT * addresses.size(),
                    handshake.getTimeout()))
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel.pipeline().addLast(tls.createAcceptorHandler(channel.alloc()));
                    }
                    channel.pipeline().addLast(new InboundConnection(NettyNetwork.this));
                  }
                })
            .bind(address.getHostString(), address.getPort())
            .syncUninterruptibly()
            .channel();
  }

  /**
   * Makes later connections outlast a delay of {@code timeout}. A closed connection counts as a
   * failure at once, so none should give up before its node would be suspected.
   */
  public void setMinimumTimeout(Duration timeout) {
    minimumTimeout = timeout;
  }

  Duration getMinimumTimeout() {
    return minimumTimeout;
  }

  /** Stops accepting connections, which the threads of a closing runtime could not serve. */
  public void stopListening() {
    Optional.ofNullable(serverChannel).ifPresent(channel -> channel.close().awaitUninterruptibly());
  }

  @Override
  public void sendMessage(int destinationNodeId, TrafficClass trafficClass, byte[] message) {
    if (destinationNodeId == nodeId) {
      runtime.submitTask(
          getGroup(nodeId, trafficClass), () -> deliverMessage(nodeId, trafficClass, message));
      return;
    }
    getOutboundConnection(destinationNodeId, trafficClass).addMessage(message);
  }

  @Override
  public void sendBorrowedMessage(
      int destinationNodeId, TrafficClass trafficClass, byte[] buffer, int length) {
    if (destinationNodeId == nodeId
        || !getOutboundConnection(destinationNodeId, trafficClass)
            .tryWriteMessage(buffer, length)) {
      sendMessage(destinationNodeId, trafficClass, Arrays.copyOf(buffer, length));
    }
  }

  /** Replaces the addresses of other nodes, and closes the connections of those that have moved. */
  public void changeAddresses(List<InetSocketAddress> newAddresses) {
    List<InetSocketAddress> oldAddresses = addresses;
    addresses = List.copyOf(newAddresses);
    for (int slot = 0; slot < inboundChannels.length(); slot++) {
      int peerNodeId = slot / CLASS_COUNT;
      if (!oldAddresses.get(peerNodeId).equals(newAddresses.get(peerNodeId))) {
        Optional.ofNullable(inboundChannels.get(slot)).ifPresent(Channel::close);
        Optional.ofNullable(outboundConnections.get(slot))
            .ifPresent(OutboundConnection::closeChannel);
      }
    }
  }

  /** Returns the number of connections on which other nodes send to this one. */
  int countReceivingConnections() {
    return (int)
        IntStream.range(0, inboundChannels.length())
            .filter(slot -> inboundChannels.get(slot) != null)
            .count();
  }

  public RateLimiter getSendLimiter() {
    return sendLimiter;
  }

  public RateLimiter getReceiveLimiter() {
    return receiveLimiter;
  }

  int getNodeId() {
    return nodeId;
  }

  int getNodeCount() {
    return addresses.size();
  }

  InetSocketAddress getAddress(int peerNodeId) {
    return addresses.get(peerNodeId);
  }

  NettyRuntime getRuntime() {
    return runtime;
  }

  @Nullable TlsContexts getTls() {
    return tls;
  }

  ConnectionOpener getOpener() {
    return opener;
  }

  Handshake getHandshake() {
    return handshake;
  }

  /** Returns the one-thread group on which a peer's events of one class are delivered. */
  EventLoopGroup getGroup(int peerNodeId, TrafficClass trafficClass) {
    return trafficClass.isUrgent()
        ? runtime.getEventLoopGroup()
        : runtime.getTransportGroup(peerNodeId);
  }

  /** Closes the peer's other outbound connections, which may be stuck when control traffic is. */
  void closeDataConnections(int peerNodeId) {
    for (TrafficClass trafficClass : TrafficClass.values()) {
      OutboundConnection connection = outboundConnections.get(getSlot(peerNodeId, trafficClass));
      if (connection != null && trafficClass != TrafficClass.CONTROL) {
        connection.closeChannel();
      }
    }
  }

  /** Returns the nanoseconds to wait before sending more. */
  long reserveSentBytes(int byteCount, TrafficClass trafficClass) {
    return reserveBytes(sendLimiter, byteCount, trafficClass);
  }

  /** Returns the nanoseconds to wait before reading more. */
  long reserveReceivedBytes(int byteCount, TrafficClass trafficClass) {
    return reserveBytes(receiveLimiter, byteCount, trafficClass);
  }

  /** Closes the peer's previous connection, whose messages would otherwise arrive out of order. */
  void replaceInboundChannel(int peerNodeId, TrafficClass trafficClass, Channel channel) {
    Channel previous = inboundChannels.getAndSet(getSlot(peerNodeId, trafficClass), channel);
    if (previous != null) {
      previous.close();
      reportConnectionLost(peerNodeId, trafficClass);
    }
  }

  void removeInboundChannel(int peerNodeId, TrafficClass trafficClass, Channel channel) {
    if (inboundChannels.compareAndSet(getSlot(peerNodeId, trafficClass), channel, null)) {
      reportConnectionLost(peerNodeId, trafficClass);
    }
  }

  private void deliverMessage(int sourceNodeId, TrafficClass trafficClass, byte[] message) {
    Listener target = listener;
    if (target != null) {
      runtime.runTask(() -> target.onMessage(sourceNodeId, trafficClass, message));
    }
  }

  void deliverBorrowedMessage(int sourceNodeId, TrafficClass trafficClass, BinaryWriter message) {
    Listener target = listener;
    if (target != null) {
      runtime.runTask(
          () ->
              target.onBorrowedMessage(
                  sourceNodeId, trafficClass, message.getBuffer(), message.getSize()));
    }
  }

  void reportConnectionLost(int peerNodeId, TrafficClass trafficClass) {
    Listener target = listener;
    if (target != null) {
      runtime.runTask(() -> target.onConnectionLost(peerNodeId, trafficClass));
    }
  }

  OutboundConnection getOutboundConnection(int peerNodeId, TrafficClass trafficClass) {
    int slot = getSlot(peerNodeId, trafficClass);
    if (outboundConnections.get(slot) == null) {
      outboundConnections.compareAndSet(
          slot, null, new OutboundConnection(this, peerNodeId, trafficClass));
    }
    return Objects.requireNonNull(outboundConnections.get(slot));
  }

  /** Heartbeats are never delayed, or a saturated link would look like a dead node. */
  private static long reserveBytes(RateLimiter limiter, int byteCount, TrafficClass trafficClass) {
    long waitNanos = limiter.reserveBytes(byteCount, trafficClass.isUrgent());
    return trafficClass == TrafficClass.CONTROL ? 0 : waitNanos;
  }

  private static int getSlot(int peerNodeId, TrafficClass trafficClass) {
    return peerNodeId * CLASS_COUNT + trafficClass.ordinal();
  }
}

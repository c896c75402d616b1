package io.lepanto.rpc.netty;

import io.lepanto.common.io.TrafficClass;
import io.netty.channel.EventLoopGroup;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Opens the connections that a pair of nodes shares as soon as they have control contact, one peer
 * at a time. Otherwise the first transactions and the first query of a large cluster would wait for
 * a TLS handshake between every pair of nodes. Confined to the thread of control connections.
 */
final class ConnectionOpener {
  private static final long PEER_SPACING_MILLIS = 10;

  private final NettyNetwork network;
  private final SequencedSet<Integer> pendingPeerIds = new LinkedHashSet<>();

  ConnectionOpener(NettyNetwork network) {
    this.network = network;
  }

  /** Returns whether both directions of {@code trafficClass} use one connection where they can. */
  static boolean isShared(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.COMMIT || trafficClass == TrafficClass.QUERY;
  }

  /** Queues a peer whose control connection has opened, if this node is the pair's dialer. */
  void addPeer(int peerNodeId) {
    int nodeId = network.getNodeId();
    boolean isDialer = (nodeId < peerNodeId) == ((nodeId + peerNodeId) % 2 == 0);
    if (isDialer && pendingPeerIds.add(peerNodeId) && pendingPeerIds.size() == 1) {
      scheduleNextPeer();
    }
  }

  private void scheduleNextPeer() {
    EventLoopGroup group = network.getRuntime().getWatchdogGroup();
    if (!group.isShuttingDown()) {
      group.schedule(this::openNextPeer, PEER_SPACING_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void openNextPeer() {
    int peerNodeId = pendingPeerIds.removeFirst();
    for (TrafficClass trafficClass : TrafficClass.values()) {
      if (isShared(trafficClass)) {
        network.getOutboundConnection(peerNodeId, trafficClass).openChannel();
      }
    }
    if (!pendingPeerIds.isEmpty()) {
      scheduleNextPeer();
    }
  }
}

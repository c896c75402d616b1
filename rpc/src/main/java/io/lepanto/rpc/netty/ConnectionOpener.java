package io.lepanto.rpc.netty;

import io.lepanto.common.io.TrafficClass;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Opens the connections that a pair of nodes shares as soon as they have control contact, one peer
 * at a time. Otherwise the first transactions and the first query of a large cluster would wait for
 * a TLS handshake between every pair of nodes. Confined to the thread of control connections.
 */
final class ConnectionOpener {
  private static final long PEER_SPACING_MILLIS = 10;

  /** Unfinished handshakes mean busy processors, which more of them would only slow down. */
  private static final int MAX_CONNECTING_COUNT = 8;

  private final NettyNetwork network;
  private final SequencedSet<Integer> pendingPeerIds = new LinkedHashSet<>();

  private final List<OutboundConnection> recentConnections = new ArrayList<>();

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
    recentConnections.removeIf(connection -> !connection.isConnecting());
    if (recentConnections.size() < MAX_CONNECTING_COUNT) {
      int peerNodeId = pendingPeerIds.removeFirst();
      for (TrafficClass trafficClass : TrafficClass.values()) {
        if (isShared(trafficClass)) {
          recentConnections.add(network.getOutboundConnection(peerNodeId, trafficClass));
          recentConnections.getLast().openChannel();
        }
      }
    }
    if (!pendingPeerIds.isEmpty()) {
      scheduleNextPeer();
    }
  }
}

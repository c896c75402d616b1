package io.lepanto.simulation;

import io.lepanto.common.io.Network;
import io.lepanto.common.io.TrafficClass;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The network of a {@link Simulation}, which behaves as TCP does: each connection keeps its order,
 * a partition holds messages until it heals or the connection times out, and a failed connection
 * loses what it had not delivered.
 */
public final class SimulatedNetwork {
  /** How long a connection waits for a partitioned or powerless peer before it fails. */
  private static final long CONNECTION_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private record Packet(byte[] message, long arrivalNanos) {}

  private final Simulation simulation;
  private final int nodeCount;
  private final Map<Integer, Endpoint> endpoints = new TreeMap<>();
  private final Map<Integer, Connection> connections = new TreeMap<>();
  private final boolean[][] isBlocked;
  private final Set<Integer> blockedConnectionKeys = new HashSet<>();
  private final boolean[] isSilent;
  private final long[] sentMessageCounts;
  private final long[] sendQueueEndNanos;
  private long latencyNanos = 200_000;
  private long sendCostNanos;
  private double duplicationProbability;

  SimulatedNetwork(Simulation simulation, int nodeCount) {
    this.simulation = simulation;
    this.nodeCount = nodeCount;
    isBlocked = new boolean[nodeCount][nodeCount];
    isSilent = new boolean[nodeCount];
    sentMessageCounts = new long[nodeCount];
    sendQueueEndNanos = new long[nodeCount];
  }

  /** Sets the typical one-way delay of later messages. */
  public void setLatency(Duration latency) {
    latencyNanos = latency.toNanos();
  }

  /**
   * Makes each node send its later {@link TrafficClass#COMMIT} messages in sequence, one for each
   * {@code cost}, as a slow core does.
   */
  public void setSendCost(Duration cost) {
    sendCostNanos = cost.toNanos();
  }

  /** Delivers this share of messages twice, which a real transport never does. */
  public void setDuplicationProbability(double probability) {
    duplicationProbability = probability;
  }

  /** Returns how many messages each node has sent to other nodes since the last call. */
  public long[] takeSentMessageCounts() {
    long[] counts = sentMessageCounts.clone();
    Arrays.fill(sentMessageCounts, 0);
    return counts;
  }

  /** Returns the number of connections that {@code nodeId} has opened and that have not failed. */
  public long countConnections(int nodeId) {
    return connections.values().stream()
        .filter(
            connection ->
                connection.source.nodeId == nodeId && connection.destinationNodeId != nodeId)
        .count();
  }

  /** Stops messages in one direction. */
  public void blockLink(int sourceNodeId, int destinationNodeId) {
    isBlocked[sourceNodeId][destinationNodeId] = sourceNodeId != destinationNodeId;
  }

  /** Stops the messages of one traffic class in one direction, as a long queue would. */
  public void blockConnection(int sourceNodeId, int destinationNodeId, TrafficClass trafficClass) {
    blockedConnectionKeys.add(getKey(sourceNodeId, destinationNodeId, trafficClass));
  }

  /** Like {@link #blockConnection}, for {@code duration}. */
  public void stallConnection(
      int sourceNodeId, int destinationNodeId, TrafficClass trafficClass, Duration duration) {
    int key = getKey(sourceNodeId, destinationNodeId, trafficClass);
    blockedConnectionKeys.add(key);
    simulation.schedule(
        duration,
        () -> {
          blockedConnectionKeys.remove(key);
          Connection connection = connections.get(key);
          if (connection != null) {
            connection.scheduleDelivery(latencyNanos);
          }
        });
  }

  /** Stops messages between {@code nodeId} and every other node. */
  public void isolateNode(int nodeId) {
    for (int peerNodeId = 0; peerNodeId < nodeCount; peerNodeId++) {
      blockLink(nodeId, peerNodeId);
      blockLink(peerNodeId, nodeId);
    }
  }

  /** Ends every partition. Held messages arrive late. */
  public void healPartitions() {
    blockedConnectionKeys.clear();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      isBlocked[nodeId] = new boolean[nodeCount];
    }
    connections.values().forEach(connection -> connection.scheduleDelivery(latencyNanos));
  }

  /** Fails one connection, losing its undelivered messages. */
  public void resetConnection(int sourceNodeId, int destinationNodeId, TrafficClass trafficClass) {
    Connection connection = connections.get(getKey(sourceNodeId, destinationNodeId, trafficClass));
    if (connection != null && sourceNodeId != destinationNodeId) {
      connection.fail();
    }
  }

  Network createEndpoint(int nodeId, SimulatedProcess process) {
    return new Endpoint(nodeId, process);
  }

  void removeEndpoint(int nodeId, boolean isPowerLoss) {
    endpoints.remove(nodeId);
    isSilent[nodeId] = isPowerLoss;
    IntStream.range(0, nodeCount)
        .forEach(
            peerNodeId -> {
              for (TrafficClass trafficClass : TrafficClass.values()) {
                closeConnection(getKey(nodeId, peerNodeId, trafficClass), isPowerLoss);
                closeConnection(getKey(peerNodeId, nodeId, trafficClass), isPowerLoss);
              }
            });
  }

  /** Messages in flight may arrive before the survivor learns of the failure. */
  private void closeConnection(int key, boolean isPowerLoss) {
    Connection connection = connections.get(key);
    if (connection != null) {
      long delayNanos =
          isPowerLoss ? CONNECTION_TIMEOUT_NANOS : simulation.drawLatencyNanos(latencyNanos);
      simulation.getScheduler().scheduleTask(delayNanos, connection::fail);
    }
  }

  private int getKey(int sourceNodeId, int destinationNodeId, TrafficClass trafficClass) {
    int linkIndex = sourceNodeId * nodeCount + destinationNodeId;
    return linkIndex * TrafficClass.values().length + trafficClass.ordinal();
  }

  /** The network interface of one process. */
  private final class Endpoint implements Network {
    private final int nodeId;
    private final SimulatedProcess process;
    private @Nullable Listener listener;

    Endpoint(int nodeId, SimulatedProcess process) {
      this.nodeId = nodeId;
      this.process = process;
    }

    @Override
    public void start(Listener newListener) {
      if (process.isAlive()) {
        listener = newListener;
        endpoints.put(nodeId, this);
        isSilent[nodeId] = false;
      }
    }

    @Override
    public void sendMessage(int destinationNodeId, TrafficClass trafficClass, byte[] message) {
      if (!process.isAlive()) {
        return;
      }
      int key = getKey(nodeId, destinationNodeId, trafficClass);
      Connection connection = connections.get(key);
      if (connection != null && !connection.source.equals(this)) {
        connection.fail();
        connection = null;
      }
      if (connection == null) {
        connection = new Connection(this, destinationNodeId, trafficClass);
        connections.put(key, connection);
      }
      connection.addMessage(message);
      sentMessageCounts[nodeId] += destinationNodeId == nodeId ? 0 : 1;
      if (duplicationProbability > 0
          && simulation.getRandom().nextDouble() < duplicationProbability) {
        connection.addMessage(message);
      }
    }

    void deliverMessage(int sourceNodeId, TrafficClass trafficClass, byte[] message) {
      Listener target = listener;
      if (target != null) {
        process.runTask(
            trafficClass.isUrgent(), () -> target.onMessage(sourceNodeId, trafficClass, message));
      }
    }

    void reportConnectionLost(int peerNodeId, TrafficClass trafficClass) {
      Listener target = listener;
      if (target != null) {
        process.submitTask(
            0, trafficClass.isUrgent(), () -> target.onConnectionLost(peerNodeId, trafficClass));
      }
    }
  }

  /** One direction of one traffic class between two processes. */
  private final class Connection {
    private final Endpoint source;
    private final int destinationNodeId;
    private final TrafficClass trafficClass;
    private final Queue<Packet> packets = new ArrayDeque<>();
    private @Nullable Endpoint destination;
    private boolean isFailed;
    private boolean isTimeoutScheduled;

    Connection(Endpoint source, int destinationNodeId, TrafficClass trafficClass) {
      this.source = source;
      this.destinationNodeId = destinationNodeId;
      this.trafficClass = trafficClass;
    }

    void addMessage(byte[] message) {
      long delayNanos =
          source.nodeId == destinationNodeId
              ? 0
              : reserveSendTime() + simulation.drawLatencyNanos(latencyNanos);
      packets.add(new Packet(message.clone(), simulation.getNanos() + delayNanos));
      scheduleDelivery(delayNanos);
    }

    /** Returns the nanoseconds until the next message has left its node. */
    private long reserveSendTime() {
      if (trafficClass != TrafficClass.COMMIT) {
        return 0;
      }
      long nowNanos = simulation.getNanos();
      long endNanos = Math.max(sendQueueEndNanos[source.nodeId], nowNanos) + sendCostNanos;
      sendQueueEndNanos[source.nodeId] = endNanos;
      return endNanos - nowNanos;
    }

    void scheduleDelivery(long delayNanos) {
      simulation.getScheduler().scheduleTask(delayNanos, this::deliverPackets);
    }

    private void deliverPackets() {
      while (!isFailed
          && !packets.isEmpty()
          && packets.element().arrivalNanos() <= simulation.getNanos()) {
        if (isUnreachable()) {
          scheduleTimeout();
          return;
        }
        if (destination == null) {
          destination = endpoints.get(destinationNodeId);
        }
        if (destination == null || !destination.process.isAlive()) {
          fail();
          return;
        }
        destination.deliverMessage(source.nodeId, trafficClass, packets.remove().message());
      }
    }

    private boolean isUnreachable() {
      return isBlocked[source.nodeId][destinationNodeId]
          || isSilent[destinationNodeId]
          || blockedConnectionKeys.contains(getKey(source.nodeId, destinationNodeId, trafficClass));
    }

    private void scheduleTimeout() {
      if (!isTimeoutScheduled) {
        isTimeoutScheduled = true;
        simulation.getScheduler().scheduleTask(CONNECTION_TIMEOUT_NANOS, this::handleTimeout);
      }
    }

    private void handleTimeout() {
      isTimeoutScheduled = false;
      if (isUnreachable()) {
        fail();
      } else {
        deliverPackets();
      }
    }

    void fail() {
      if (isFailed) {
        return;
      }
      isFailed = true;
      connections.remove(getKey(source.nodeId, destinationNodeId, trafficClass));
      source.reportConnectionLost(destinationNodeId, trafficClass);
      if (destination != null) {
        destination.reportConnectionLost(source.nodeId, trafficClass);
      }
    }
  }
}

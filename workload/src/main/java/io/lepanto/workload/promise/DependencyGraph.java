package io.lepanto.workload.promise;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** A directed graph of transactions, in which a cycle proves that no serial order exists. */
final class DependencyGraph {
  /** Why the source of an edge must precede its target. */
  enum Dependency {
    WRITE_WRITE,
    WRITE_READ,
    READ_WRITE,
    REAL_TIME
  }

  /** An edge. {@code key} is the key that orders the two transactions, except for real time. */
  record Edge(int source, int target, Dependency dependency, long key) {}

  private final List<Attempt> transactions;

  /** The edges by target. The vertices after the transactions are acknowledgement times. */
  private final List<List<Edge>> incomingEdges = new ArrayList<>();

  DependencyGraph(List<Attempt> transactions) {
    this.transactions = transactions;
    transactions.forEach(_ -> incomingEdges.add(new ArrayList<>(0)));
  }

  void addEdge(int source, int target, Dependency dependency, long key) {
    if (source != target) {
      incomingEdges.get(target).add(new Edge(source, target, dependency, key));
    }
  }

  /**
   * Orders each acknowledged transaction before all that were sent later. The edges pass through a
   * chain of acknowledgement times, so that their number is linear.
   */
  void addRealTimeEdges() {
    NavigableMap<Long, Integer> timeVertices = new TreeMap<>();
    transactions.stream()
        .filter(Attempt::isCommitted)
        .forEach(attempt -> timeVertices.put(attempt.endMicros(), 0));
    for (Map.Entry<Long, Integer> time : timeVertices.entrySet()) {
      int vertex = incomingEdges.size();
      time.setValue(vertex);
      incomingEdges.add(new ArrayList<>(2));
      if (vertex > transactions.size()) {
        addEdge(vertex - 1, vertex, Dependency.REAL_TIME, 0);
      }
    }
    for (int index = 0; index < transactions.size(); index++) {
      Attempt attempt = transactions.get(index);
      if (attempt.isCommitted()) {
        addEdge(
            index,
            Objects.requireNonNull(timeVertices.get(attempt.endMicros())),
            Dependency.REAL_TIME,
            0);
      }
      Map.Entry<Long, Integer> earlierTime = timeVertices.lowerEntry(attempt.startMicros());
      if (earlierTime != null) {
        addEdge(earlierTime.getValue(), index, Dependency.REAL_TIME, 0);
      }
    }
  }

  /** Returns a short cycle as one edge out of each of its transactions, or nothing if acyclic. */
  List<Edge> findCycle() {
    BitSet finished = new BitSet();
    BitSet onPath = new BitSet();
    int[] nextEdgeIndexes = new int[incomingEdges.size()];
    Deque<Integer> path = new ArrayDeque<>();
    for (int root = 0; root < transactions.size(); root++) {
      if (!finished.get(root)) {
        path.push(root);
      }
      while (!path.isEmpty()) {
        int vertex = path.element();
        onPath.set(vertex);
        if (nextEdgeIndexes[vertex] == incomingEdges.get(vertex).size()) {
          onPath.clear(path.pop());
          finished.set(vertex);
          continue;
        }
        int source = incomingEdges.get(vertex).get(nextEdgeIndexes[vertex]++).source();
        if (onPath.get(source)) {
          return findShortestCycle(source);
        } else if (!finished.get(source)) {
          path.push(source);
        }
      }
    }
    return List.of();
  }

  /** Searches backwards from a vertex on a cycle. Time vertices do not count towards the length. */
  private List<Edge> findShortestCycle(int start) {
    Map<Integer, Edge> edgesTowardsStart = new HashMap<>();
    Deque<Integer> frontier = new ArrayDeque<>(List.of(start));
    while (!edgesTowardsStart.containsKey(start)) {
      for (Edge edge : incomingEdges.get(frontier.removeFirst())) {
        if (edgesTowardsStart.putIfAbsent(edge.source(), edge) != null) {
          continue;
        }
        if (edge.source() < transactions.size()) {
          frontier.addLast(edge.source());
        } else {
          frontier.addFirst(edge.source());
        }
      }
    }
    List<Edge> cycle = new ArrayList<>();
    int vertex = start;
    do {
      Edge edge = Objects.requireNonNull(edgesTowardsStart.get(vertex));
      if (vertex < transactions.size()) {
        cycle.add(edge);
      }
      vertex = edge.target();
    } while (vertex != start);
    return cycle;
  }
}

package io.lepanto.dataflow.exchange;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The nodes of a query as the rows of a square, in which any node reaches any other in two hops:
 * along its row to a relay, and from there along the destination's column. Each of N nodes then has
 * about 2 sqrt(N) peers. Where the last row is short, the row above supplies its missing relays.
 */
final class NodeGrid {
  private final List<Integer> nodeIds;
  private final int localIndex;
  private final int width;

  /** Creates the view of {@code localNodeId}, one of the sorted {@code nodeIds}. */
  NodeGrid(List<Integer> nodeIds, int localNodeId) {
    this.nodeIds = nodeIds;
    localIndex = Collections.binarySearch(nodeIds, localNodeId);
    width = (int) Math.ceil(Math.sqrt(nodeIds.size()));
  }

  /** Returns this node's relay to {@code destinationId}, which is itself for its own column. */
  int findRelay(int destinationId) {
    int column = Collections.binarySearch(nodeIds, destinationId) % width;
    return nodeIds.get(findRelayIndex(localIndex, column));
  }

  /** Returns this node's relays to the other columns, starting with the next. */
  List<Integer> listRelays() {
    return IntStream.range(1, width)
        .mapToObj(offset -> nodeIds.get(findRelayIndex(localIndex, (localIndex + offset) % width)))
        .toList();
  }

  /** Returns the number of other nodes for which this one is a relay. */
  int countRelayedNodes() {
    return (int)
        IntStream.range(0, nodeIds.size())
            .filter(index -> index != localIndex)
            .filter(index -> findRelayIndex(index, localIndex % width) == localIndex)
            .count();
  }

  /** Returns the other nodes of this node's column, starting with the next. */
  List<Integer> listColumnPeers() {
    int height = Math.ceilDiv(nodeIds.size() - localIndex % width, width);
    return IntStream.range(1, height)
        .mapToObj(offset -> nodeIds.get((localIndex + offset * width) % (height * width)))
        .toList();
  }

  private int findRelayIndex(int sourceIndex, int column) {
    int index = sourceIndex / width * width + column;
    return index < nodeIds.size() ? index : index - width;
  }
}

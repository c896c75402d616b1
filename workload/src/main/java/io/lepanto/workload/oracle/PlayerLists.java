package io.lepanto.workload.oracle;

import io.lepanto.workload.data.Players;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A multiset of player indexes for each of a dense range of groups. Thread-safe. */
final class PlayerLists implements Aggregate {
  private final List<IndexList> lists;

  PlayerLists(int groupCount) {
    lists = Stream.generate(IndexList::new).limit(groupCount).toList();
  }

  /** Ignores {@link Players#ANONYMOUS}. */
  void addPlayer(int group, long playerId) {
    if (playerId != Players.ANONYMOUS) {
      lists.get(group).addIndex(Players.getPlayerIndex(playerId));
    }
  }

  /** Returns the group's player indexes in ascending order, with duplicates. */
  int[] sortIndexes(int group) {
    int[] indexes = lists.get(group).copyIndexes();
    Arrays.sort(indexes);
    return indexes;
  }

  int countDistinctPlayers(int group) {
    int[] indexes = sortIndexes(group);
    int playerCount = 0;
    for (int position = 0; position < indexes.length; position++) {
      playerCount += position == 0 || indexes[position] != indexes[position - 1] ? 1 : 0;
    }
    return playerCount;
  }

  /** Writes each group's size, and the differences between its sorted indexes. */
  @Override
  public void writeState(VarintWriter output) throws IOException {
    for (int group = 0; group < lists.size(); group++) {
      int[] indexes = sortIndexes(group);
      output.writeValue(indexes.length);
      int previous = 0;
      for (int index : indexes) {
        output.writeValue(index - previous);
        previous = index;
      }
    }
  }

  @Override
  public void mergeState(VarintReader input) throws IOException {
    for (IndexList list : lists) {
      int[] indexes = new int[(int) input.readValue()];
      int previous = 0;
      for (int position = 0; position < indexes.length; position++) {
        previous += (int) input.readValue();
        indexes[position] = previous;
      }
      list.addIndexes(indexes);
    }
  }

  private static final class IndexList {
    private int[] indexes = new int[0];
    private int size;

    synchronized void addIndex(int index) {
      if (size == indexes.length) {
        indexes = Arrays.copyOf(indexes, size + size / 2 + 1);
      }
      indexes[size++] = index;
    }

    synchronized void addIndexes(int[] added) {
      indexes = Arrays.copyOf(indexes, size + added.length);
      System.arraycopy(added, 0, indexes, size, added.length);
      size += added.length;
    }

    synchronized int[] copyIndexes() {
      return Arrays.copyOf(indexes, size);
    }
  }
}

package io.lepanto.workload.oracle;

import io.lepanto.workload.data.Players;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code count(DISTINCT player_id)} for each of a dense range of groups. Thread-safe. */
final class DistinctPlayers {
  private final List<IntStream.Builder> playerIndexes;

  DistinctPlayers(int groupCount) {
    playerIndexes = Stream.generate(IntStream::builder).limit(groupCount).toList();
  }

  void addPlayer(int group, long playerId) {
    if (playerId != Players.ANONYMOUS) {
      IntStream.Builder indexes = playerIndexes.get(group);
      synchronized (indexes) {
        indexes.add(Players.getPlayerIndex(playerId));
      }
    }
  }

  /** May be called once for each group. */
  int countPlayers(int group) {
    BitSet distinctIndexes = new BitSet();
    playerIndexes.get(group).build().forEach(distinctIndexes::set);
    return distinctIndexes.cardinality();
  }
}

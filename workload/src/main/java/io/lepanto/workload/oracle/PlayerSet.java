package io.lepanto.workload.oracle;

import io.lepanto.workload.data.Players;

/** A set of players, as one bit for each player index. Thread-safe. */
record PlayerSet(Counters words) {
  PlayerSet(Players players) {
    this(new Counters(Math.ceilDiv(players.getPlayerCount(), Long.SIZE), Counters.Operator.BIT_OR));
  }

  /** Ignores {@link Players#ANONYMOUS}. */
  void addPlayer(long playerId) {
    if (playerId != Players.ANONYMOUS) {
      int playerIndex = Players.getPlayerIndex(playerId);
      words.addValue(playerIndex / Long.SIZE, 1L << (playerIndex % Long.SIZE));
    }
  }

  long countPlayers() {
    return countCommonPlayers(this);
  }

  long countCommonPlayers(PlayerSet other) {
    return words
        .streamNonZeroGroups()
        .mapToLong(word -> Long.bitCount(words.getValue(word) & other.words.getValue(word)))
        .sum();
  }
}

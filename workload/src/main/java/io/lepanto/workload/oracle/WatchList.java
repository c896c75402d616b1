package io.lepanto.workload.oracle;

import io.lepanto.workload.data.Players;
import java.util.Arrays;

/** The rows of {@code fraud_watch}, by player. */
final class WatchList {
  static final int NOT_WATCHED = -1;

  private final byte[] reasonIndexes;

  WatchList(Players players) {
    reasonIndexes = new byte[players.getPlayerCount()];
    Arrays.fill(reasonIndexes, (byte) NOT_WATCHED);
    for (int entryIndex = 0; entryIndex < players.getWatchEntryCount(); entryIndex++) {
      int playerIndex = Players.getPlayerIndex(players.getWatchedPlayerId(entryIndex));
      reasonIndexes[playerIndex] = (byte) Players.getWatchReasonIndex(entryIndex);
    }
  }

  /** Returns an index into {@link Players#WATCH_REASONS}, or {@link #NOT_WATCHED}. */
  int getReasonIndex(long playerId) {
    return playerId == Players.ANONYMOUS
        ? NOT_WATCHED
        : reasonIndexes[Players.getPlayerIndex(playerId)];
  }
}

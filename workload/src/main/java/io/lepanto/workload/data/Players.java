package io.lepanto.workload.data;

import io.lepanto.workload.data.SeededRandom.Stream;
import java.time.LocalDate;
import java.util.List;

/**
 * The players, their accounts and the fraud watch list. A player has a dense index and a sparse id.
 * Each run of 10 indexes has one account, and each run of 100 one watched player. Thread-safe.
 */
public final class Players {
  /** The {@code player_id} of an anonymous sale, which is stored as NULL. */
  public static final long ANONYMOUS = 0;

  /** The reason index of a player who is not on the watch list. */
  public static final int NOT_WATCHED = -1;

  /** The opening balance of most accounts, which no run can spend. */
  public static final long USUAL_BALANCE_CENTS = 1_000_000_000_000L;

  /** In the C collation's order. */
  public static final List<String> WATCH_REASONS =
      List.of(
          "bulk_buying",
          "chargeback",
          "claim_pattern",
          "identity_mismatch",
          "retailer_link",
          "syndicate");

  private static final int TICKETS_PER_PLAYER = 200;
  private static final int MIN_PLAYER_COUNT = 10_000;
  private static final int IDS_PER_PLAYER = 16;
  private static final int PLAYERS_PER_ACCOUNT = 10;
  private static final int PLAYERS_PER_WATCH_ENTRY = 100;
  private static final int LOW_BALANCE_PERIOD = 100;
  private static final long LOW_BALANCE_CENTS = 1000;
  private static final LocalDate FIRST_LISTING_DATE = LocalDate.of(2024, 1, 1);

  /** A prime above every player count, so multiplying by it permutes the indexes. */
  private static final long SCATTER_PRIME = 2_147_483_659L;

  private final long seed;
  private final int playerCount;
  private final ZipfSampler playerRanks;
  private final ZipfSampler accountRanks;

  Players(DatasetParameters parameters) {
    seed = parameters.seed();
    playerCount = (int) Math.max(MIN_PLAYER_COUNT, parameters.ticketCount() / TICKETS_PER_PLAYER);
    playerRanks = new ZipfSampler(playerCount, 1);
    accountRanks = new ZipfSampler(getAccountCount(), 0.9);
  }

  public int getPlayerCount() {
    return playerCount;
  }

  /** Ids ascend with the index. */
  public long getPlayerId(int playerIndex) {
    int offset = SeededRandom.hashToRange(seed, Stream.PLAYER_IDS, playerIndex, IDS_PER_PLAYER);
    return (long) playerIndex * IDS_PER_PLAYER + offset + 1;
  }

  public static int getPlayerIndex(long playerId) {
    return (int) ((playerId - 1) / IDS_PER_PLAYER);
  }

  public int getAccountCount() {
    return playerCount / PLAYERS_PER_ACCOUNT;
  }

  public long getAccountPlayerId(int accountIndex) {
    return choosePlayerId(Stream.ACCOUNTS, accountIndex, PLAYERS_PER_ACCOUNT);
  }

  /** One account in a hundred is nearly empty, so that some debits are rejected. */
  public static long getOpeningBalanceCents(int accountIndex) {
    return (accountIndex + 1) % LOW_BALANCE_PERIOD == 0 ? LOW_BALANCE_CENTS : USUAL_BALANCE_CENTS;
  }

  public int getWatchEntryCount() {
    return playerCount / PLAYERS_PER_WATCH_ENTRY;
  }

  public long getWatchedPlayerId(int entryIndex) {
    return choosePlayerId(Stream.WATCH_LIST, entryIndex, PLAYERS_PER_WATCH_ENTRY);
  }

  /** Returns an index into {@link #WATCH_REASONS}. */
  public static int getWatchReasonIndex(int entryIndex) {
    return entryIndex % WATCH_REASONS.size();
  }

  /** Returns the player's index into {@link #WATCH_REASONS}, or {@link #NOT_WATCHED}. */
  public int findWatchReasonIndex(long playerId) {
    int entryIndex = getPlayerIndex(playerId) / PLAYERS_PER_WATCH_ENTRY;
    return getWatchedPlayerId(entryIndex) == playerId && entryIndex < getWatchEntryCount()
        ? getWatchReasonIndex(entryIndex)
        : NOT_WATCHED;
  }

  static LocalDate getListingDate(int entryIndex) {
    return FIRST_LISTING_DATE.plusDays(entryIndex % FIRST_LISTING_DATE.lengthOfYear());
  }

  /** Returns 40% {@link #ANONYMOUS}, 54% a uniform player and 6% a Zipf-distributed one. */
  long samplePlayerId(SeededRandom random) {
    int percentile = random.nextInt(100);
    if (percentile < 40) {
      return ANONYMOUS;
    }
    if (percentile < 94) {
      return getPlayerId(random.nextInt(playerCount));
    }
    return getPlayerId((int) ((playerRanks.sampleRank(random) + 1) * SCATTER_PRIME % playerCount));
  }

  long sampleAccountPlayerId(SeededRandom random) {
    return getAccountPlayerId(accountRanks.sampleRank(random));
  }

  private long choosePlayerId(Stream stream, int runIndex, int runLength) {
    return getPlayerId(
        runIndex * runLength + SeededRandom.hashToRange(seed, stream, runIndex, runLength));
  }
}

package io.lepanto.workload.data;

import io.lepanto.workload.data.SeededRandom.Stream;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;

/** The draws' times and winning numbers, and the combinations that players choose. Thread-safe. */
public final class Draws {
  /** The draw whose prizes are claimed during draw night. */
  public static final int CLAIMED_DRAW = 39;

  /** The last draw of the history, which draw night seals, settles and reports on. */
  public static final int CLOSING_DRAW = 40;

  /** The draw that stays on sale. */
  public static final int OPEN_DRAW = 41;

  static final long DRAW_INTERVAL_SECONDS = Duration.ofHours(84).toSeconds();

  private static final long FIRST_SALE_SECONDS =
      Instant.parse("2025-01-01T08:00:00Z").getEpochSecond();
  private static final int POPULAR_COUNT = 10_000;
  private static final int MOST_POPULAR_COUNT = 100;
  private static final int MAX_MOST_POPULAR_MATCHES = 4;
  private static final int HOT_MATCHES = 3;

  /** Of the tickets without the hot combination, the share with a popular one. */
  private static final double POPULAR_SHARE_OF_REST = 14.0 / 89;

  private static final int REPLAYED_DRAW_STEP = 7;

  private final long[] winningNumbers = new long[CLOSING_DRAW + 1];
  private final long[] bonusNumbers = new long[CLOSING_DRAW + 1];
  private final long hotNumbers;
  private final long[] popularNumbers = new long[POPULAR_COUNT];
  private final ZipfSampler popularRanks = new ZipfSampler(POPULAR_COUNT, 1);
  private final double hotShare;
  private final double hotOrPopularShare;

  Draws(DatasetParameters parameters) {
    hotShare = parameters.hotShare();
    hotOrPopularShare = hotShare + (1 - hotShare) * POPULAR_SHARE_OF_REST;
    SeededRandom random = new SeededRandom(parameters.seed()).seekTo(Stream.DRAWS, 0);
    hotNumbers = Combinations.sampleUniform(random);
    for (int drawId = 1; drawId <= CLOSING_DRAW; drawId++) {
      int hotMatches;
      do {
        winningNumbers[drawId] = Combinations.sampleUniform(random);
        hotMatches = Combinations.countMatches(hotNumbers, winningNumbers[drawId]);
      } while (drawId == CLOSING_DRAW ? hotMatches != HOT_MATCHES : hotMatches > HOT_MATCHES);
      bonusNumbers[drawId] = Combinations.sampleOtherNumber(random, winningNumbers[drawId]);
    }
    choosePopularNumbers(random.seekTo(Stream.POPULAR_COMBINATIONS, 0));
  }

  /** Returns the time at which a draw closes and the next one opens, in epoch seconds. */
  public static long getClosingSeconds(int drawId) {
    return FIRST_SALE_SECONDS + drawId * DRAW_INTERVAL_SECONDS;
  }

  public long getWinningNumbers(int drawId) {
    return winningNumbers[drawId];
  }

  public long getBonusNumber(int drawId) {
    return bonusNumbers[drawId];
  }

  public long getHotNumbers() {
    return hotNumbers;
  }

  long sampleNumbers(SeededRandom random) {
    double choice = random.nextDouble();
    if (choice >= hotOrPopularShare) {
      return Combinations.sampleUniform(random);
    }
    return choice < hotShare ? hotNumbers : popularNumbers[popularRanks.sampleRank(random)];
  }

  /** Returns combinations that the closing draw must contain, so that no query is empty. */
  long[] getPlantedNumbers() {
    long winning = winningNumbers[CLOSING_DRAW];
    long bonus = bonusNumbers[CLOSING_DRAW];
    long losingNumber = Long.lowestOneBit(~(winning | bonus));
    long withoutLowest = winning - Long.lowestOneBit(winning);
    long withoutHighest = winning - Long.highestOneBit(winning);
    return new long[] {
      winning,
      withoutLowest | bonus,
      withoutLowest | losingNumber,
      withoutHighest | losingNumber,
      winning,
      winningNumbers[REPLAYED_DRAW_STEP],
      winningNumbers[3 * REPLAYED_DRAW_STEP],
      winningNumbers[CLAIMED_DRAW]
    };
  }

  private void choosePopularNumbers(SeededRandom random) {
    Set<Long> chosen = new HashSet<>(Set.of(hotNumbers));
    int rank = 0;
    while (rank < POPULAR_COUNT) {
      long numbers = Combinations.sampleUniform(random);
      int matchCount = Combinations.countMatches(numbers, winningNumbers[CLOSING_DRAW]);
      boolean isAllowed = rank >= MOST_POPULAR_COUNT || matchCount <= MAX_MOST_POPULAR_MATCHES;
      if (isAllowed && chosen.add(numbers)) {
        popularNumbers[rank++] = numbers;
      }
    }
  }
}

package io.lepanto.workload.data;

import io.lepanto.workload.data.SeededRandom.Stream;
import java.util.Locale;

/** The retailers and their terminals. Ids start at 1, and names sort like indexes. Thread-safe. */
public final class Retailers {
  public static final int RETAILER_COUNT = 20_000;
  public static final int REGION_COUNT = 24;
  public static final int CHAIN_COUNT = 40;

  private static final int TERMINAL_COUNT = 30_000;

  /** Coprime to the terminal count, so multiplying by it permutes the terminals. */
  private static final int SCATTER_PRIME = 7919;

  private final long seed;
  private final ZipfSampler terminalRanks = new ZipfSampler(TERMINAL_COUNT, 0.6);
  private final short[] groupIndexes = new short[RETAILER_COUNT + 1];

  Retailers(long seed) {
    this.seed = seed;
    for (int retailerId = 1; retailerId <= RETAILER_COUNT; retailerId++) {
      groupIndexes[retailerId] =
          (short)
              SeededRandom.hashToRange(
                  seed, Stream.RETAILERS, retailerId, REGION_COUNT * CHAIN_COUNT);
    }
  }

  public static String formatRetailer(int retailerId) {
    return String.format(Locale.ROOT, "Retailer %05d", retailerId);
  }

  public static String formatRegion(int regionIndex) {
    return String.format(Locale.ROOT, "Region %02d", regionIndex + 1);
  }

  public static String formatChain(int chainIndex) {
    return String.format(Locale.ROOT, "Chain %02d", chainIndex + 1);
  }

  public int getRegionIndex(int retailerId) {
    return groupIndexes[retailerId] / CHAIN_COUNT;
  }

  public int getChainIndex(int retailerId) {
    return groupIndexes[retailerId] % CHAIN_COUNT;
  }

  /** Every retailer has one terminal, and the other terminals go to random retailers. */
  int getRetailerId(int terminalId) {
    return terminalId <= RETAILER_COUNT
        ? terminalId
        : SeededRandom.hashToRange(seed, Stream.TERMINALS, terminalId, RETAILER_COUNT) + 1;
  }

  /** Advances {@code random} as {@link #sampleTerminalId} does, and returns some valid id. */
  static int skipTerminalId(SeededRandom random) {
    random.nextLong(); // The alias table has every terminal, so a sample takes one value.
    return 1;
  }

  int sampleTerminalId(SeededRandom random) {
    return terminalRanks.sampleRank(random) * SCATTER_PRIME % TERMINAL_COUNT + 1;
  }
}

package io.lepanto.workload.data;

/**
 * A SplitMix64 generator that can be repositioned without allocation. Its output depends only on
 * the seed, stream and index, on every platform and JDK. Not thread-safe.
 */
public final class SeededRandom {
  private static final long INCREMENT = 0x9e3779b97f4a7c15L;

  private final long seed;
  private long state;

  /** The independent sequences of one seed. New constants go last, or the data changes. */
  public enum Stream {
    DRAWS,
    POPULAR_COMBINATIONS,
    PLAYER_IDS,
    ACCOUNTS,
    WATCH_LIST,
    RETAILERS,
    TERMINALS,
    HISTORY,
    LIVE_PURCHASES,
    RECEIPTS,
    ARRIVALS,
    HISTORY_PURCHASES
  }

  public SeededRandom(long seed) {
    this.seed = seed;
  }

  /** Returns a uniform value in {@code [0, bound)} that is a function of the arguments. */
  static int hashToRange(long seed, Stream stream, long index, int bound) {
    return (int) Math.unsignedMultiplyHigh(hashPosition(seed, stream, index), bound);
  }

  /** Moves to the start of the sequence that {@code stream} and {@code index} name. */
  public SeededRandom seekTo(Stream stream, long index) {
    state = hashPosition(seed, stream, index);
    return this;
  }

  public long nextLong() {
    state += INCREMENT;
    return mixBits(state);
  }

  /** Returns a uniform value in {@code [0, bound)}. */
  public int nextInt(int bound) {
    return (int) Math.unsignedMultiplyHigh(nextLong(), bound);
  }

  /** Returns a uniform value in {@code [0, 1)}. */
  public double nextDouble() {
    return (nextLong() >>> 11) * 0x1.0p-53;
  }

  private static long hashPosition(long seed, Stream stream, long index) {
    long streamHash = mixBits(mixBits(seed) + (stream.ordinal() + 1) * INCREMENT);
    return mixBits(streamHash + index * INCREMENT);
  }

  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}

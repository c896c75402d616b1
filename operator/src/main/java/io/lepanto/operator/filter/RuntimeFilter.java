package io.lepanto.operator.filter;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.Hashing;
import io.lepanto.operator.Columns;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.hash.Keys;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable superset of the keys of a join's build side. It has the range of each key column,
 * and either the exact set of keys or a Bloom filter of the hashes of {@link
 * RowBatch#computeHashes}.
 */
public final class RuntimeFilter {
  /** The most keys of an exact set, whose bitmap then still fits the L2 cache. */
  private static final int MAX_EXACT_KEY_COUNT = 1 << 15;

  /** A larger exact set is sent as a Bloom filter, which has a quarter of its size. */
  private static final int MAX_SENT_EXACT_KEY_COUNT = 2048;

  /** Lets about 1% of absent keys pass. */
  private static final int BITS_PER_KEY = 16;

  private final List<KeyRange> ranges;
  private final boolean isSingleLong;
  private final Content content;

  /** Built for the first probe, since a piece that is only sent never needs it. */
  private @Nullable ExactSet exactSet;

  private sealed interface Content {}

  /** The words of a {@link KeyCollector}. */
  private record Exact(long[] words) implements Content {}

  private record Approximate(BloomFilter filter) implements Content {}

  private RuntimeFilter(List<KeyRange> ranges, boolean isSingleLong, Content content) {
    this.ranges = ranges;
    this.isSingleLong = isSingleLong;
    this.content = content;
  }

  /**
   * Builds a filter, or one piece of a filter. If its memory is not available, the filter has only
   * the ranges and its probes pass every row.
   *
   * @param keepsNulls whether to include the keys that contain a NULL
   */
  public static RuntimeFilter build(
      OperatorContext context, RowBuffer rows, int[] keyColumns, boolean keepsNulls) {
    boolean isSingleLong =
        Keys.isSingleLong(Columns.selectRepresentations(rows.getRepresentations(), keyColumns));
    if (rows.getRowCount() <= MAX_EXACT_KEY_COUNT) {
      LongBuffer words = LongBuffer.allocate((int) rows.getRowCount());
      KeyCollector collector =
          new KeyCollector(
              keyColumns,
              isSingleLong,
              keepsNulls,
              (batchWords, count) -> words.put(batchWords, 0, count));
      rows.replayInOrder(collector);
      long[] exactWords = new long[words.position()];
      words.get(0, exactWords);
      return new RuntimeFilter(collector.getRanges(), isSingleLong, new Exact(exactWords));
    }
    long bitCount = rows.getRowCount() * BITS_PER_KEY;
    BloomFilter filter =
        context.getMemoryAccount().createReservation().tryReserve(bitCount / Byte.SIZE)
            ? BloomFilter.createEmpty(bitCount)
            : BloomFilter.createFull();
    KeyCollector collector =
        new KeyCollector(
            keyColumns,
            isSingleLong,
            keepsNulls,
            (words, count) -> addWords(filter, words, count, isSingleLong));
    rows.replayInOrder(collector);
    addNull(filter, collector.getRanges(), isSingleLong);
    return new RuntimeFilter(collector.getRanges(), isSingleLong, new Approximate(filter));
  }

  /**
   * Combines results of {@link #build}. The piece at {@code sliceOwners[fragment * SLICE_COUNT +
   * slice]} must have all keys that {@link Partitioning} maps to that fragment and slice.
   */
  public static RuntimeFilter combinePieces(List<RuntimeFilter> pieces, int[] sliceOwners) {
    RuntimeFilter first = pieces.getFirst();
    List<KeyRange> ranges =
        IntStream.range(0, first.ranges.size())
            .mapToObj(
                key ->
                    pieces.stream()
                        .map(piece -> piece.ranges.get(key))
                        .reduce(KeyRange.EMPTY, KeyRange::mergeWith))
            .toList();
    long exactCount =
        pieces.stream()
            .mapToLong(
                piece ->
                    piece.content instanceof Exact exact ? exact.words().length : Integer.MAX_VALUE)
            .sum();
    Content content =
        exactCount <= MAX_EXACT_KEY_COUNT
            ? new Exact(
                pieces.stream()
                    .flatMapToLong(piece -> Arrays.stream(((Exact) piece.content).words()))
                    .toArray())
            : new Approximate(
                BloomFilter.concatenatePieces(
                    pieces.stream().map(RuntimeFilter::convertToBloomFilter).toList(),
                    sliceOwners));
    return new RuntimeFilter(ranges, first.isSingleLong, content);
  }

  public static RuntimeFilter read(BinaryReader reader) {
    KeyRange[] ranges = new KeyRange[reader.readVarInt()];
    Arrays.setAll(ranges, _ -> KeyRange.read(reader));
    boolean isSingleLong = reader.readBoolean();
    Content content =
        reader.readBoolean()
            ? new Exact(reader.readLongArray())
            : new Approximate(BloomFilter.read(reader));
    return new RuntimeFilter(List.of(ranges), isSingleLong, content);
  }

  /** Writes this filter, or one that passes a few more keys and is much smaller. */
  public void write(BinaryWriter writer) {
    writer.writeVarInt(ranges.size());
    ranges.forEach(range -> range.write(writer));
    writer.writeBoolean(isSingleLong);
    if (content instanceof Exact(long[] words) && words.length <= MAX_SENT_EXACT_KEY_COUNT) {
      writer.writeBoolean(true);
      writer.writeLongArray(words);
    } else {
      writer.writeBoolean(false);
      convertToBloomFilter().write(writer);
    }
  }

  /** Returns whether this filter has no key, so that no row can match. */
  public boolean isEmpty() {
    return ranges.stream().anyMatch(KeyRange.EMPTY::equals);
  }

  /** Returns what the table column that corresponds to a key column must satisfy. */
  public ColumnConstraint getConstraint(int keyIndex, int tableColumnIndex) {
    KeyRange range = ranges.get(keyIndex);
    return new ColumnConstraint(
        tableColumnIndex,
        range.minimum() == null
            ? List.of()
            : List.of(new ValueRange(range.minimum(), true, range.maximum(), true)),
        range.hasNull());
  }

  /** Returns a probe for one driver, whose batches have the key at {@code keyColumns}. */
  public synchronized RuntimeFilterProbe createProbe(int[] keyColumns) {
    return switch (content) {
      case Approximate(BloomFilter filter) ->
          RuntimeFilterProbe.createApproximate(filter, keyColumns);
      case Exact(long[] words) -> {
        if (exactSet == null) {
          exactSet = new ExactSet(words);
        }
        yield isSingleLong
            ? RuntimeFilterProbe.createForLongs(
                exactSet, keyColumns[0], ranges.getFirst().hasNull())
            : RuntimeFilterProbe.createForHashes(exactSet, keyColumns);
      }
    };
  }

  private BloomFilter convertToBloomFilter() {
    return switch (content) {
      case Approximate(BloomFilter filter) -> filter;
      case Exact(long[] words) -> {
        BloomFilter filter = BloomFilter.createEmpty((long) words.length * BITS_PER_KEY);
        addWords(filter, words.clone(), words.length, isSingleLong);
        addNull(filter, ranges, isSingleLong);
        yield filter;
      }
    };
  }

  private static void addWords(BloomFilter filter, long[] words, int count, boolean isSingleLong) {
    if (isSingleLong) {
      for (int index = 0; index < count; index++) {
        words[index] = Hashing.absorbWord(Hashing.SEED, words[index]);
      }
    }
    filter.addHashes(words, count);
  }

  private static void addNull(BloomFilter filter, List<KeyRange> ranges, boolean isSingleLong) {
    if (isSingleLong && ranges.getFirst().hasNull()) {
      addWords(filter, new long[] {Hashing.NULL_WORD}, 1, true);
    }
  }
}

package io.lepanto.execution.operator.filter;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.execution.operator.BatchConsumer;
import io.lepanto.execution.operator.Batches;
import io.lepanto.execution.operator.OperatorContext;
import io.lepanto.execution.operator.RowBuffer;
import io.lepanto.execution.operator.hash.WordIndex;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable superset of the keys of a join's build side, by the hashes of {@link
 * RowBatch#computeHashes}. It has the range of each key column and a Bloom filter, and for few keys
 * also the exact set of hashes, which is then all that it serializes.
 */
public final class RuntimeFilter {
  /** The largest number of rows for which a filter is exact. */
  public static final int MAX_EXACT_KEY_COUNT = 8192;

  /** Lets about 1% of absent keys pass. */
  private static final int BITS_PER_KEY = 14;

  /** The Bloom filter of an exact set is never sent, so it can be sparser. */
  private static final int EXACT_BITS_PER_KEY = 32;

  private final List<KeyRange> ranges;
  private final BloomFilter bloomFilter;
  private final @Nullable ExactSet exactSet;

  /** Distinct hashes, and an index of them. */
  private record ExactSet(long[] hashes, WordIndex index) {}

  private RuntimeFilter(
      List<KeyRange> ranges, BloomFilter bloomFilter, @Nullable ExactSet exactSet) {
    this.ranges = ranges;
    this.bloomFilter = bloomFilter;
    this.exactSet = exactSet;
  }

  /**
   * Builds a filter, or one piece of a filter. If its memory is not available, the filter has only
   * the ranges and its probes pass every row.
   *
   * @param keepsNulls whether to include the keys that contain a NULL
   */
  public static RuntimeFilter build(
      OperatorContext context, RowBuffer rows, int[] keyColumns, boolean keepsNulls) {
    long rowCount = rows.getRowCount();
    long bitCount = rowCount * BITS_PER_KEY;
    boolean isExact = rowCount <= MAX_EXACT_KEY_COUNT;
    BloomFilter bloomFilter =
        !isExact && context.getMemoryAccount().createReservation().tryReserve(bitCount / Byte.SIZE)
            ? BloomFilter.createEmpty(bitCount)
            : BloomFilter.createFull();
    KeyRange[] ranges = new KeyRange[keyColumns.length];
    Arrays.fill(ranges, KeyRange.EMPTY);
    long[] exactHashes = new long[isExact ? (int) rowCount : 0];
    AtomicInteger exactCount = new AtomicInteger();
    rows.produce(
        () ->
            new BatchConsumer() {
              private long[] hashes = new long[0];
              private int[] selection = new int[0];

              @Override
              public void accept(RowBatch batch) {
                int count = batch.getRowCount();
                hashes = Batches.ensureLength(hashes, count);
                selection = Batches.ensureLength(selection, count);
                batch.computeHashes(keyColumns, hashes);
                System.arraycopy(Batches.getIdentity(count), 0, selection, 0, count);
                for (int keyIndex = 0; !keepsNulls && keyIndex < keyColumns.length; keyIndex++) {
                  count =
                      Batches.removeNulls(batch.getColumn(keyColumns[keyIndex]), selection, count);
                }
                for (int index = 0; index < count; index++) {
                  hashes[index] = hashes[selection[index]];
                }
                if (isExact) {
                  System.arraycopy(hashes, 0, exactHashes, exactCount.getAndAdd(count), count);
                } else {
                  bloomFilter.addHashes(hashes, count);
                }
                for (int keyIndex = 0; keyIndex < keyColumns.length; keyIndex++) {
                  KeyRange range =
                      KeyRange.measureRows(batch.getColumn(keyColumns[keyIndex]), selection, count);
                  synchronized (ranges) {
                    ranges[keyIndex] = ranges[keyIndex].mergeWith(range);
                  }
                }
              }

              @Override
              public void finish() {}
            });
    return isExact
        ? createExact(List.of(ranges), Arrays.copyOf(exactHashes, exactCount.get()))
        : new RuntimeFilter(List.of(ranges), bloomFilter, null);
  }

  /**
   * Combines results of {@link #build}. Unless all are exact, the piece at {@code
   * sliceOwners[fragment * SLICE_COUNT + slice]} must have all keys that {@link Partitioning} maps
   * to that fragment and slice.
   */
  public static RuntimeFilter combinePieces(List<RuntimeFilter> pieces, int[] sliceOwners) {
    List<KeyRange> ranges =
        IntStream.range(0, pieces.getFirst().ranges.size())
            .mapToObj(
                key ->
                    pieces.stream()
                        .map(piece -> piece.ranges.get(key))
                        .reduce(KeyRange.EMPTY, KeyRange::mergeWith))
            .toList();
    if (pieces.stream().allMatch(RuntimeFilter::isExact)) {
      return createExact(
          ranges,
          pieces.stream()
              .flatMapToLong(piece -> Arrays.stream(requireNonNull(piece.exactSet).hashes()))
              .toArray());
    }
    return new RuntimeFilter(
        ranges,
        BloomFilter.concatenatePieces(
            pieces.stream().map(piece -> piece.bloomFilter).toList(), sliceOwners),
        null);
  }

  public static RuntimeFilter read(BinaryReader reader) {
    KeyRange[] ranges = new KeyRange[reader.readVarInt()];
    Arrays.setAll(ranges, _ -> KeyRange.read(reader));
    if (!reader.readBoolean()) {
      return new RuntimeFilter(List.of(ranges), BloomFilter.read(reader), null);
    }
    return createExact(List.of(ranges), BloomFilter.readLongs(reader));
  }

  public void write(BinaryWriter writer) {
    writer.writeVarInt(ranges.size());
    ranges.forEach(range -> range.write(writer));
    writer.writeBoolean(exactSet != null);
    if (exactSet == null) {
      bloomFilter.write(writer);
    } else {
      BloomFilter.writeLongs(exactSet.hashes(), writer);
    }
  }

  /** Returns whether only a collision of 64-bit hashes lets an absent key pass. */
  public boolean isExact() {
    return exactSet != null;
  }

  /** Returns whether this filter has no key, so that no row can match. */
  public boolean isEmpty() {
    return ranges.stream().anyMatch(KeyRange.EMPTY::equals);
  }

  /** Returns approximately the number of bytes that {@link #write} produces. */
  public long getSizeInBytes() {
    return exactSet == null
        ? bloomFilter.getSizeInBytes()
        : (long) Long.BYTES * exactSet.hashes().length;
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
  public RuntimeFilterProbe createProbe(int[] keyColumns) {
    return new RuntimeFilterProbe(
        bloomFilter, exactSet == null ? null : exactSet.index(), keyColumns);
  }

  private static RuntimeFilter createExact(List<KeyRange> ranges, long[] hashes) {
    WordIndex index = new WordIndex(hashes.length);
    int[] distinctRows = new int[hashes.length];
    int distinctCount =
        index.findOrAddIds(
            hashes,
            null,
            hashes.length,
            new int[hashes.length],
            distinctRows,
            new WordIndex.Scratch());
    long[] distinctHashes =
        Arrays.stream(distinctRows, 0, distinctCount).mapToLong(row -> hashes[row]).toArray();
    BloomFilter bloomFilter = BloomFilter.createEmpty((long) distinctCount * EXACT_BITS_PER_KEY);
    bloomFilter.addHashes(distinctHashes, distinctCount);
    return new RuntimeFilter(ranges, bloomFilter, new ExactSet(distinctHashes, index));
  }
}

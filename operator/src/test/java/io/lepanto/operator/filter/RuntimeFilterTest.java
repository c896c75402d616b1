package io.lepanto.operator.filter;

import static io.lepanto.operator.TestContext.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.TestContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RuntimeFilterTest {
  private static final List<Representation> COLUMNS = List.of(Representation.LONG);
  private static final int[] KEY = {0};
  private static final int NODE_COUNT = 3;
  private static final int STRIDE = 16;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0, 0", "1000, 0", "6100, 0.02", "24600, 0.02", "100000, 0.02"})
  void passesEveryKeyAndFewOthers(int keyCount, double maxFalsePositiveRate) {
    // The owner of a slice need not be its fragment's home node.
    int[] sliceOwners =
        IntStream.range(0, NODE_COUNT * Partitioning.SLICE_COUNT)
            .map(slice -> (slice + 5) / 16 % NODE_COUNT)
            .toArray();
    List<List<List<Object>>> keysByNode =
        Stream.<List<List<Object>>>generate(ArrayList::new).limit(NODE_COUNT).toList();
    for (long key = 0; key < (long) keyCount * STRIDE; key += STRIDE) {
      long hash = Hashing.absorbWord(Hashing.SEED, key);
      int slice =
          Partitioning.getFragment(hash, NODE_COUNT) * Partitioning.SLICE_COUNT
              + Partitioning.getSlice(hash);
      keysByNode.get(sliceOwners[slice]).add(createRow(key));
    }
    RuntimeFilter filter =
        copyFilter(
            RuntimeFilter.combinePieces(
                keysByNode.stream().map(keys -> copyFilter(buildFilter(keys, false))).toList(),
                sliceOwners));
    assertThat(filter.isEmpty()).isEqualTo(keyCount == 0);

    int probeCount = keyCount * STRIDE + 100;
    RowBatch batch = RowBatch.create(COLUMNS);
    LongStream.range(0, probeCount).forEach(key -> batch.appendValues(List.of(key)));
    int[] selection = new int[probeCount];
    int selectedCount = filter.createProbe(KEY).selectRows(batch, selection);
    assertThat(
            Arrays.stream(selection, 0, selectedCount)
                .filter(key -> key % STRIDE == 0 && key < keyCount * STRIDE)
                .count())
        .isEqualTo(keyCount);
    assertThat((double) (selectedCount - keyCount) / probeCount)
        .isLessThanOrEqualTo(maxFalsePositiveRate);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsNullKeysOnRequest(boolean keepsNulls) {
    RuntimeFilter filter =
        buildFilter(List.of(createRow(9L), createRow((Object) null), createRow(5L)), keepsNulls);
    assertThat(filter.getConstraint(0, 4))
        .isEqualTo(
            new ColumnConstraint(4, List.of(new ValueRange(5L, true, 9L, true)), keepsNulls));
    RowBatch batch = RowBatch.create(COLUMNS);
    createRow(null, 5L, 7L, null, 9L).forEach(key -> batch.appendValues(createRow(key)));
    int[] selection = new int[batch.getRowCount()];
    int count = filter.createProbe(KEY).selectRows(batch, selection);
    assertThat(Arrays.copyOf(selection, count))
        .isEqualTo(keepsNulls ? new int[] {0, 1, 3, 4} : new int[] {1, 4});
  }

  @ParameterizedTest
  @ValueSource(ints = {5000, 40_000})
  void keepsNullKeyInBloomFilter(int keyCount) {
    List<List<Object>> keys =
        LongStream.range(0, keyCount).mapToObj(key -> createRow(key == 7 ? null : key)).toList();
    RowBatch batch = RowBatch.create(COLUMNS);
    batch.appendValues(keys.get(7));
    assertThat(copyFilter(buildFilter(keys, true)).createProbe(KEY).selectRows(batch, new int[1]))
        .isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 30, 100, 3000})
  void selectsExactlyTheKeysOfSortedBatches(int keyCount) {
    Random random = new Random(keyCount);
    List<Long> keys = random.longs(keyCount, -2000, 2000).boxed().toList();
    Set<Long> keySet = Set.copyOf(keys);
    RuntimeFilter filter = buildFilter(keys.stream().map(key -> createRow(key)).toList(), false);
    for (long start = -3000; start < 3000; start += 97) {
      long[] values = random.longs(random.nextInt(4096), start, start + 700).sorted().toArray();
      RowBatch batch = RowBatch.create(COLUMNS);
      Arrays.stream(values).forEach(value -> batch.appendValues(List.of(value)));
      int[] selection = new int[values.length];
      int count = filter.createProbe(KEY).selectRows(batch, selection);
      assertThat(Arrays.copyOf(selection, count))
          .isEqualTo(
              IntStream.range(0, values.length)
                  .filter(row -> keySet.contains(values[row]))
                  .toArray());
    }
  }

  private RuntimeFilter buildFilter(List<List<Object>> keys, boolean keepsNulls) {
    try (TestContext context = new TestContext(directory, 3, TestContext.AMPLE_BYTES)) {
      return RuntimeFilter.build(context, context.createBuffer(COLUMNS, keys), KEY, keepsNulls);
    }
  }

  private static RuntimeFilter copyFilter(RuntimeFilter filter) {
    BinaryWriter writer = new BinaryWriter();
    filter.write(writer);
    return RuntimeFilter.read(new BinaryReader(writer.toByteArray()));
  }
}

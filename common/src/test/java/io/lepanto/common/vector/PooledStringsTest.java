package io.lepanto.common.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PooledStringsTest {
  private final Random random = new Random(1);

  /** The strings overflow the process's pool several times, so that vectors outlive theirs. */
  @Test
  void keepsValuesThroughAnyMixOfPooledAndPlainOperations() {
    BytesVector vector = new BytesVector();
    List<@Nullable Object> expected = new ArrayList<>();
    int pooledCount = 0;
    for (int step = 0; step < 3000; step++) {
      BytesVector source = createVector(random.nextInt(3) == 0 ? step : 0);
      pooledCount += source.getPool() == null ? 0 : 1;
      int[] rows = random.ints(random.nextInt(20), 0, source.getSize()).toArray();
      switch (random.nextInt(7)) {
        case 0 -> {
          vector.appendRange(source, 0, source.getSize());
          expected.addAll(listValues(source));
        }
        case 1 -> {
          vector.appendSelected(source, rows, 0, rows.length);
          Arrays.stream(rows).forEach(row -> expected.add(source.getValue(row)));
        }
        case 2 -> {
          vector.appendFrom(source, 0);
          expected.add(source.getValue(0));
        }
        case 3 -> {
          if (!expected.isEmpty()) {
            vector.copyValue(0, source, 0);
            expected.set(0, source.getValue(0));
          }
        }
        case 4 -> vector.tryPoolValues(1000);
        default -> {
          vector.clear();
          expected.clear();
        }
      }
      assertThat(listValues(vector)).isEqualTo(expected);
      assertThat(listValues(copyEncoded(vector, null))).isEqualTo(expected);
      assertThat(listValues(copyEncoded(vector, StringPool.getCurrent()))).isEqualTo(expected);
      long[] hashes = new long[vector.getSize()];
      vector.absorbInto(hashes);
      assertThat(hashes)
          .isEqualTo(expected.stream().mapToLong(value -> Hashing.absorbValue(0, value)).toArray());
    }
    assertThat(pooledCount).isGreaterThan(1000);
  }

  @Test
  void leavesDistinctAndLongStringsPlain() {
    BytesVector vector = new BytesVector();
    vector.appendValue(ByteString.encodeUtf8("a"));
    vector.appendValue(ByteString.encodeUtf8("b"));
    vector.tryPoolValues(1);
    assertThat(vector.getPool()).isNull();
    vector.appendValue(ByteString.encodeUtf8("c".repeat(65)));
    vector.tryPoolValues(3);
    assertThat(vector.getPool()).isNull();
  }

  private BytesVector createVector(int salt) {
    BytesVector vector = new BytesVector();
    for (int row = random.nextInt(400); row >= 0; row--) {
      int number = random.nextInt(400);
      vector.appendValue(
          number < 20
              ? null
              : ByteString.encodeUtf8("x".repeat(number % 40) + salt + "." + number));
    }
    if (random.nextInt(4) > 0) {
      vector.tryPoolValues(400);
    }
    return vector;
  }

  private static ColumnVector copyEncoded(BytesVector vector, @Nullable StringPool localPool) {
    BinaryWriter writer = new BinaryWriter();
    vector.write(writer, localPool);
    BytesVector copy = new BytesVector();
    copy.read(new BinaryReader(writer.toByteArray()), vector.getSize(), localPool);
    return copy;
  }

  private static List<@Nullable Object> listValues(ColumnVector vector) {
    return IntStream.range(0, vector.getSize()).mapToObj(vector::getValue).toList();
  }
}

package io.lepanto.common.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ColumnVectorTest {
  @ParameterizedTest
  @EnumSource
  void matchesListThroughRandomOperations(Representation representation) {
    Random random = new Random(1);
    ColumnVector vector = ColumnVector.create(representation);
    ColumnVector scratch = ColumnVector.create(representation);
    List<Object> expected = new ArrayList<>();
    for (int step = 0; step < 3000; step++) {
      List<Object> values = generateValues(representation, random);
      ColumnVector source = ColumnVector.create(representation);
      values.forEach(source::appendValue);
      int[] indexes = random.ints(random.nextInt(9), 0, values.size()).toArray();
      List<Object> selected = Arrays.stream(indexes).mapToObj(values::get).toList();
      switch (random.nextInt(4)) {
        case 0 -> {
          vector.appendRange(source, 1, values.size() - 1);
          expected.addAll(values.subList(1, values.size()));
        }
        case 1 -> {
          vector.appendSelected(source, indexes, 0, indexes.length);
          expected.addAll(selected);
        }
        case 2 -> {
          vector.fill(values.getFirst(), indexes.length);
          expected = new ArrayList<>(Collections.nCopies(indexes.length, values.getFirst()));
        }
        default -> {
          scratch.gather(source, indexes, indexes.length);
          assertThat(listValues(scratch)).isEqualTo(selected);
        }
      }
      BinaryWriter writer = new BinaryWriter();
      vector.write(writer, null);
      scratch.read(new BinaryReader(writer.toByteArray()), vector.getSize(), null);
      assertThat(listValues(vector)).isEqualTo(expected);
      assertThat(listValues(scratch)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @EnumSource
  void hashesValuesLikeScalars(Representation representation) {
    Random random = new Random(2);
    for (int round = 0; round < 500; round++) {
      List<Object> values = generateValues(representation, random);
      ColumnVector vector = ColumnVector.create(representation);
      values.forEach(vector::appendValue);
      long[] hashes = new long[values.size()];
      vector.absorbInto(hashes);
      assertThat(hashes)
          .isEqualTo(values.stream().mapToLong(value -> Hashing.absorbValue(0, value)).toArray());
    }
  }

  @Test
  void hashesEqualNumbersAlike() {
    assertThat(Hashing.absorbValue(0, new BigDecimal("1200.000")))
        .isEqualTo(Hashing.absorbValue(0, new BigDecimal("1.2E+3")))
        .isEqualTo(Hashing.absorbValue(0, 1200L));
  }

  private static List<Object> generateValues(Representation representation, Random random) {
    return IntStream.range(0, 1 + random.nextInt(6))
        .mapToObj(
            _ ->
                random.nextInt(5) == 0
                    ? null
                    : RandomScalars.generateScalar(representation, random))
        .toList();
  }

  private static List<Object> listValues(ColumnVector vector) {
    return IntStream.range(0, vector.getSize()).mapToObj(vector::getValue).toList();
  }
}

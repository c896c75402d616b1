package io.lepanto.common.table;

import static io.lepanto.common.vector.RandomScalars.generateScalar;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import io.lepanto.common.type.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RowKeysTest {
  @ParameterizedTest
  @EnumSource
  void ordersKeysLikeTheirValues(Representation representation) {
    Random random = new Random(3);
    for (int round = 0; round < 50_000; round++) {
      List<Object> left = generateKey(representation, random);
      List<Object> right = generateKey(representation, random);
      int firstOrder = Values.compare(left.get(0), right.get(0));
      int expectedOrder = firstOrder != 0 ? firstOrder : Values.compare(left.get(1), right.get(1));
      ByteString leftKey = RowKeys.encodeKey(0, left);
      assertThat(Integer.signum(leftKey.compareTo(RowKeys.encodeKey(0, right))))
          .as("%s against %s", left, right)
          .isEqualTo(Integer.signum(expectedOrder));
      assertThat(leftKey.startsWith(RowKeys.encodeKey(0, right.subList(0, 1))))
          .isEqualTo(firstOrder == 0);
    }
  }

  @Test
  void spreadsKeysThatDifferOnlyInTheirUpperBits() {
    int fragmentCount = 7;
    int[] rowCounts = new int[fragmentCount * Partitioning.SLICE_COUNT];
    for (long key = 0; key < 1000L * rowCounts.length; key++) {
      long hash = Hashing.absorbValue(Hashing.SEED, key << 40);
      int fragmentId = Partitioning.getFragment(hash, fragmentCount);
      rowCounts[fragmentId * Partitioning.SLICE_COUNT + Partitioning.getSlice(hash)]++;
    }
    assertThat(Arrays.stream(rowCounts)).allMatch(count -> count > 850 && count < 1150);
  }

  private static List<Object> generateKey(Representation representation, Random random) {
    return List.of(generateScalar(representation, random), generateScalar(representation, random));
  }
}

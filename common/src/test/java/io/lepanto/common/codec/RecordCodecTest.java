package io.lepanto.common.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  sealed interface Tree {}

  sealed interface Leaf extends Tree {}

  record Branch(Tree left, Tree right, Map<String, Set<SqlState>> labels) implements Tree {}

  record Scalars(List<Object> values) implements Leaf {}

  record Primitives(boolean flag, int small, long large, double fraction) implements Leaf {}

  record ArrayHolder(byte[] bytes, int[] ints, long[] longs) {}

  private static final Tree TREE =
      new Branch(
          new Scalars(
              Arrays.asList(
                  Long.MIN_VALUE, null, new BigDecimal("-1.50"), ByteString.encodeUtf8("größe"))),
          new Branch(new Primitives(true, -7, Long.MAX_VALUE, 0.1), null, Map.of()),
          Map.of("states", Set.of(SqlState.DISK_FULL)));

  @Test
  void roundTripsRecursiveSealedTypesWithNulls() {
    Codec<Tree> codec = RecordCodec.of(Tree.class);
    assertThat(codec.decode(codec.encode(TREE))).isEqualTo(TREE);
  }

  @Test
  void roundTripsArraysWithExtremeValues() {
    ArrayHolder expected =
        new ArrayHolder(
            new byte[] {1, -1},
            new int[] {Integer.MIN_VALUE, 0, Integer.MAX_VALUE},
            new long[] {Long.MAX_VALUE, Long.MIN_VALUE, 3});
    Codec<ArrayHolder> codec = RecordCodec.of(ArrayHolder.class);
    assertThat(codec.decode(codec.encode(expected))).usingRecursiveComparison().isEqualTo(expected);
  }

  @Test
  void rejectsEveryTruncation() {
    Codec<Tree> codec = RecordCodec.of(Tree.class);
    byte[] encoded = codec.encode(TREE);
    for (int length = 0; length < encoded.length; length++) {
      byte[] truncated = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> codec.decode(truncated))
          .isInstanceOfSatisfying(
              DatabaseException.class,
              failure -> assertThat(failure.getSqlState()).isEqualTo(SqlState.DATA_CORRUPTED));
    }
  }
}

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

  enum OldColor {
    RED
  }

  enum Color {
    BLUE,
    RED,
    @Since(Integer.MAX_VALUE)
    GREEN
  }

  record OldMessage(long id, List<String> names, OldColor color) {}

  record NewMessage(
      Tree tree,
      long id,
      ArrayHolder arrays,
      List<String> names,
      Color color,
      double weight,
      Map<Boolean, Double> factors) {}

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
  void skipsUnknownComponentsOfEveryWireType() {
    NewMessage message =
        new NewMessage(
            TREE,
            7,
            new ArrayHolder(new byte[3], new int[] {1, 900}, null),
            List.of("a"),
            Color.RED,
            0.5,
            Map.of(true, 1.5));
    assertThat(convertValue(message, NewMessage.class, OldMessage.class))
        .isEqualTo(new OldMessage(7, List.of("a"), OldColor.RED));
  }

  @Test
  void readsAbsentComponentsAsZeroNullOrEmpty() {
    assertThat(
            convertValue(new OldMessage(0, null, OldColor.RED), OldMessage.class, NewMessage.class))
        .isEqualTo(new NewMessage(null, 0, null, null, Color.RED, 0, Map.of()));
  }

  @Test
  void rejectsUnknownConstantsAndReorderedComponents() {
    record Reordered(List<String> names, long id) {}
    assertThatThrownBy(() -> convertValue(Color.BLUE, Color.class, OldColor.class))
        .hasMessageContaining("unknown to this build");
    assertThatThrownBy(
            () -> convertValue(new Reordered(List.of("a"), 1), Reordered.class, OldMessage.class))
        .hasMessageContaining("another order");
  }

  @Test
  void refusesToWriteWhatNeedsAnInactiveClusterVersion() {
    record Gated(long id, @Since(Integer.MAX_VALUE) boolean isFinal) {}
    assertThat(convertValue(new Gated(1, false), Gated.class, Gated.class))
        .isEqualTo(new Gated(1, false));
    assertThatThrownBy(() -> RecordCodec.of(Gated.class).encode(new Gated(1, true)))
        .hasMessageContaining("isFinal needs a newer cluster version");
    assertThatThrownBy(() -> RecordCodec.of(Color.class).encode(Color.GREEN))
        .hasMessageContaining("GREEN needs a newer cluster version");
  }

  private static <S, T> T convertValue(S value, Class<S> sourceType, Class<T> targetType) {
    BinaryReader reader = new BinaryReader(RecordCodec.of(sourceType).encode(value));
    T result = RecordCodec.of(targetType).read(reader);
    assertThat(reader.getRemainingBytes()).isZero();
    return result;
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

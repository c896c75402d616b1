package io.lepanto.common.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;

class Decimal128Test {
  private static final int CASE_COUNT = 50_000;

  private final Random random = new Random(1);

  @Test
  void computesLikeBigDecimal() {
    assertSameResults(Decimal128::tryAdd, BigDecimal::add);
    assertSameResults(Decimal128::trySubtract, BigDecimal::subtract);
    assertSameResults(Decimal128::tryMultiply, BigDecimal::multiply);
    assertSameResults(Decimal128::tryDivide, Numerics::divide);
  }

  @Test
  void roundsLikeBigDecimal() {
    for (RoundingMode mode :
        List.of(
            RoundingMode.HALF_UP, RoundingMode.DOWN, RoundingMode.FLOOR, RoundingMode.CEILING)) {
      assertSameResults(
          (left, right) -> left.tryRound(right.getScale(), mode),
          (left, right) -> left.setScale(right.scale(), mode));
    }
  }

  @Test
  void comparesLikeBigDecimal() {
    assertSameResults(
        (left, right) -> {
          boolean isAligned = left.tryAlignScales(right);
          long order = left.compareAligned(right);
          left.setWords(order >> 63, order, 0);
          return isAligned;
        },
        (left, right) -> BigDecimal.valueOf(left.compareTo(right)));
  }

  private void assertSameResults(
      BiPredicate<Decimal128, Decimal128> actual, BinaryOperator<BigDecimal> expected) {
    int computedCount = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      Decimal128 result = generateValue();
      Decimal128 operand = generateValue();
      BigDecimal left = result.toBigDecimal();
      BigDecimal right = operand.toBigDecimal();
      if (actual.test(result, operand)) {
        computedCount++;
        assertThat(result.toBigDecimal())
            .as("left=%s, right=%s", left, right)
            .isEqualTo(expected.apply(left, right));
      }
    }
    assertThat(computedCount).isGreaterThan(CASE_COUNT / 10);
  }

  /** Prefers the neighbors of powers of two, of powers of ten and of their halves. */
  private Decimal128 generateValue() {
    int bitCount = random.nextInt(random.nextBoolean() ? 66 : 127);
    BigInteger magnitude =
        switch (random.nextInt(4)) {
          case 0 -> BigInteger.ONE.shiftLeft(bitCount);
          case 1 -> BigInteger.TEN.pow(bitCount * 3 / 10).shiftRight(random.nextInt(2));
          default -> new BigInteger(bitCount, random);
        };
    BigInteger unscaled =
        (random.nextBoolean() ? magnitude : magnitude.negate())
            .add(BigInteger.valueOf(random.nextInt(-1, 2)));
    Decimal128 value = new Decimal128();
    value.setWords(
        unscaled.shiftRight(Long.SIZE).longValue(),
        unscaled.longValue(),
        random.nextInt(random.nextBoolean() ? 5 : 45));
    return value;
  }
}

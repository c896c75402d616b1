package io.lepanto.operator.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.type.Numerics;
import io.lepanto.common.vector.DecimalVector;
import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CompactDivisionTest {
  private static final int CASE_COUNT = 300_000;

  private final Random random = new Random(1);

  @Test
  void dividesLikeBigDecimal() {
    int computedCount = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      DecimalVector left = generateOperand();
      DecimalVector right = generateOperand();
      DecimalVector result = new DecimalVector();
      result.reset(1);
      if (CompactDivision.tryDivideValues(left, right, result)) {
        computedCount++;
        assertThat(result.getDecimal(0))
            .as("left=%s, right=%s", left.getDecimal(0), right.getDecimal(0))
            .isEqualTo(Numerics.divide(left.getDecimal(0), right.getDecimal(0)));
      }
    }
    assertThat(computedCount).isGreaterThan(CASE_COUNT / 2);
  }

  /** Prefers the neighbors of powers of two and of ten. */
  private DecimalVector generateOperand() {
    int bitCount = random.nextInt(44);
    long magnitude =
        switch (random.nextInt(4)) {
          case 0 -> 1L << bitCount;
          case 1 -> Numerics.getPowerOfTen(bitCount * 3 / 10);
          default -> random.nextLong(1L << bitCount);
        };
    DecimalVector operand = new DecimalVector();
    operand.appendValue(
        BigDecimal.valueOf(
            (random.nextBoolean() ? magnitude : -magnitude) + random.nextInt(-1, 2),
            random.nextInt(random.nextBoolean() ? 5 : 18)));
    return operand;
  }
}

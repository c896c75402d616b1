package io.lepanto.common.vector;

import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import java.math.BigDecimal;
import java.util.Random;

/** Generates scalars with many duplicates, zero bytes, scales and magnitudes. */
public final class RandomScalars {
  private RandomScalars() {}

  public static Object generateScalar(Representation representation, Random random) {
    long number = random.nextLong() >> random.nextInt(Long.SIZE);
    return switch (representation) {
      case LONG -> number;
      case DECIMAL ->
          random.nextInt(10) > 0
              ? BigDecimal.valueOf(number, 2)
              : BigDecimal.valueOf(number, 1).setScale(1 + random.nextInt(25));
      case BYTES -> {
        byte[] bytes = new byte[random.nextInt(12)];
        for (int index = 0; index < bytes.length; index++) {
          bytes[index] = (byte) (random.nextInt(3) - 1);
        }
        yield ByteString.wrap(bytes);
      }
    };
  }
}

package io.lepanto.operator.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class LikePatternTest {
  /** The text lies between other bytes that could match, or at the very end of its array. */
  @Test
  void matchesLikeRegularExpression() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 100_000; iteration++) {
      String pattern = generateText(random, iteration % 4 == 0 ? "abé%_" : "aabé%%", 7);
      String text = generateText(random, "abé", 30);
      byte[] data = ("ab" + text + generateText(random, "abé", 12)).getBytes(UTF_8);
      assertThat(new LikePattern(pattern).matches(data, 2, text.getBytes(UTF_8).length))
          .as("'%s' LIKE '%s'", text, pattern)
          .isEqualTo(text.matches(pattern.replaceAll("%+", ".*").replace('_', '.')));
    }
  }

  private static String generateText(Random random, String alphabet, int maxLength) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(maxLength + 1), 0, alphabet.length())
        .forEach(index -> text.append(alphabet.charAt(index)));
    return text.toString();
  }
}

package io.lepanto.common.format;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The classes of the keywords in the text of a date or timestamp. */
enum DateTimeWord {
  MONTH(
      "jan feb mar apr may jun jul aug sep oct nov dec january february march april june july august"
          + " sept september october november december"),
  WEEKDAY(
      "mon monday tue tues tuesday wed weds wednesday thu thur thurs thursday fri friday sat saturday"
          + " sun sunday"),
  MERIDIEM("am pm"),
  ERA("ad bc"),
  IGNORED("at on"),
  DAYLIGHT("dst"),
  TIME_PREFIX("t"),
  JULIAN_PREFIX("j jd julian"),
  MIDNIGHT("allballs"),
  CONSTANT("epoch infinity +infinity -infinity"),
  RELATIVE("now today tomorrow yesterday"),
  /** Invalid in a timestamp, but a number may follow directly, as in the interval {@code 1h30m}. */
  UNIT("y m d h mm s");

  private static final Map<String, DateTimeWord> WORDS_BY_SPELLING = new HashMap<>();

  static {
    for (DateTimeWord word : values()) {
      Stream.of(word.spellings.split(" ", -1))
          .forEach(spelling -> WORDS_BY_SPELLING.put(spelling, word));
    }
  }

  private final String spellings;

  DateTimeWord(String spellings) {
    this.spellings = spellings;
  }

  static @Nullable DateTimeWord findWord(String text) {
    return WORDS_BY_SPELLING.get(text);
  }

  /** Returns the number of the month whose name is {@code text}. */
  static int getMonthNumber(String text) {
    return MONTH.spellings.indexOf(text.substring(0, 3)) / "jan ".length() + 1;
  }

  /** Returns a regular expression that matches every keyword. */
  static String joinSpellings() {
    return WORDS_BY_SPELLING.keySet().stream().map(Pattern::quote).collect(Collectors.joining("|"));
  }
}

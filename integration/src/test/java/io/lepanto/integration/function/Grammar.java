package io.lepanto.integration.function;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Generates random texts from the productions of {@code grammar.txt}. */
final class Grammar {
  private static final Pattern REFERENCE = Pattern.compile("\\{([a-z_]*)}");

  private final Map<String, List<String>> alternativesBySymbol =
      new HashMap<>(Map.of("", List.of("")));
  private final Random random;

  Grammar(List<String> lines, Random random) {
    this.random = random;
    for (String line : lines) {
      String[] parts = line.split(": ", 2);
      alternativesBySymbol
          .computeIfAbsent(parts[0], _ -> new ArrayList<>())
          .addAll(List.of(parts[1].split(" ; ", -1)));
    }
  }

  String expandSymbol(String symbol) {
    List<String> alternatives = alternativesBySymbol.get(symbol);
    return REFERENCE
        .matcher(alternatives.get(random.nextInt(alternatives.size())))
        .replaceAll(reference -> Matcher.quoteReplacement(expandSymbol(reference.group(1))));
  }
}

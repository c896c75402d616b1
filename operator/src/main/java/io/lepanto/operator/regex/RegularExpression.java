package io.lepanto.operator.regex;

import io.lepanto.common.io.WorkMeter;

/** A compiled pattern. It caches the states of its automata, and so is not thread-safe. */
public final class RegularExpression {
  private final Term root;
  private final int groupCount;
  private final boolean ignoresCase;
  private final AutomatonCache automata = new AutomatonCache();

  /** Compiles {@code pattern} with PostgreSQL's option letters, or fails with 2201B. */
  public RegularExpression(String pattern, String flags) {
    if (pattern.length() > Program.MAX_TERM_COUNT) {
      throw PatternScanner.createError("regular expression is too complex");
    }
    WorkMeter.addWork(20L * pattern.length());
    PatternScanner scanner = new PatternScanner(pattern, flags);
    PatternParser parser = new PatternParser(scanner);
    root = parser.parsePattern();
    groupCount = parser.getGroupCount();
    ignoresCase = scanner.ignoresCase;
  }

  public boolean occursIn(String text) {
    return root.traits().hasBackReference()
        ? startSearch(text, 0).findNext()
        : new Subject(text, automata).containsMatch(root);
  }

  /** Returns a search for the matches that begin at or after the index {@code start}. */
  public RegexSearch startSearch(String text, int start) {
    Subject subject = new Subject(text, automata);
    return new RegexSearch(
        root, subject, new GroupResolver(subject, groupCount, ignoresCase), start);
  }
}

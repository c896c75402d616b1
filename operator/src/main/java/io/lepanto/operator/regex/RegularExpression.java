package io.lepanto.operator.regex;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.type.ByteString;
import org.jspecify.annotations.Nullable;

/** A compiled pattern. It caches the states of its automata, and so is not thread-safe. */
public final class RegularExpression {
  private static final String METACHARACTERS = "\\^$.|?*+()[]{}";

  private final Term root;
  private final int groupCount;
  private final boolean isAnchored;
  private final boolean ignoresCase;
  private final byte @Nullable [] literal;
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
    isAnchored = Subject.isAnchored(root);
    groupCount = parser.getGroupCount();
    ignoresCase = scanner.ignoresCase;
    boolean isLiteral =
        flags.isEmpty()
            && pattern.chars().allMatch(character -> METACHARACTERS.indexOf(character) < 0);
    literal = isLiteral ? ByteString.encodeUtf8(pattern).getBytes() : null;
  }

  /** Returns the UTF-8 bytes of a pattern that matches only itself, and otherwise null. */
  public byte @Nullable [] getLiteral() {
    return literal;
  }

  /** Returns whether the only conditions on positions are the start and the end of the text. */
  public boolean canScanBytes() {
    return !root.traits().hasBackReference() && getForwardAutomaton().hasOnlyTextAnchors();
  }

  /** Searches the UTF-8 in {@code text[start, end)}. It requires {@link #canScanBytes}. */
  public boolean occursIn(byte[] text, int start, int end) {
    return getForwardAutomaton().scanBytes(text, start, end, isAnchored);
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

  private Automaton getForwardAutomaton() {
    return automata.getAutomaton(root, Automaton.Direction.FORWARD);
  }
}

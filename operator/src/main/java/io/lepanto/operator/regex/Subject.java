package io.lepanto.operator.regex;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.operator.regex.Automaton.Direction;
import io.lepanto.operator.regex.Automaton.Entries;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;

/** A text that is being searched. Positions are indexes of its UTF-16 code units. */
final class Subject {
  private static final int MAX_UNMETERED_BITS = 4096;

  final String text;

  private final AutomatonCache automata;

  /** The positions at which the body of each lookaround matches, which one scan finds. */
  private final IdentityHashMap<Term, BitSet> lookaroundMatches = new IdentityHashMap<>(0);

  Subject(String text, AutomatonCache automata) {
    this.text = text;
    this.automata = automata;
  }

  boolean containsMatch(Term term) {
    return !automata
        .getAutomaton(term, Direction.FORWARD)
        .scanText(
            this,
            0,
            text.length(),
            isAnchored(term) ? Automaton.AT_ORIGIN : Automaton.ANYWHERE,
            true)
        .isEmpty();
  }

  static boolean isAnchored(Term term) {
    return term == Term.Anchor.TEXT_START
        || (term instanceof Term.Sequence(List<Term> parts, _)
            && !parts.isEmpty()
            && isAnchored(parts.getFirst()));
  }

  /** Returns the lengths of the matches that begin at {@code start} and end by {@code limit}. */
  BitSet findLengths(Term term, int start, int limit) {
    return findDistances(term, Direction.FORWARD, start, limit, Automaton.AT_ORIGIN);
  }

  /**
   * Returns where in {@code [start, end]} the matches begin that finish at one of {@code ends}.
   * Both are distances from {@code end}.
   */
  BitSet findStarts(Term term, int start, int end, Entries ends) {
    return findDistances(term, Direction.BACKWARD, end, start, ends);
  }

  private BitSet findDistances(
      Term term, Direction direction, int origin, int limit, Entries entries) {
    BitSet distances =
        automata.getAutomaton(term, direction).scanText(this, origin, limit, entries, false);
    if (distances.size() > MAX_UNMETERED_BITS) {
      AllocationMeter.reserveBytes(distances, distances.size() / Byte.SIZE);
    }
    return distances;
  }

  /** Returns a mask with bit i set if constraint i holds at {@code position}. */
  long testConstraints(List<Term.Constraint> constraints, int position) {
    long mask = 0;
    for (int index = 0; index < constraints.size(); index++) {
      boolean holds =
          constraints.get(index) instanceof Term.Anchor anchor
              ? testAnchor(anchor, position)
              : testLookaround((Term.Lookaround) constraints.get(index), position);
      mask |= holds ? 1L << index : 0;
    }
    return mask;
  }

  private boolean testAnchor(Term.Anchor anchor, int position) {
    return switch (anchor) {
      case TEXT_START -> position == 0;
      case TEXT_END -> position == text.length();
      case LINE_START -> position == 0 || text.charAt(position - 1) == '\n';
      case LINE_END -> position == text.length() || text.charAt(position) == '\n';
      case WORD_START -> !followsWord(position) && precedesWord(position);
      case WORD_END -> followsWord(position) && !precedesWord(position);
      case WORD_BOUNDARY -> followsWord(position) != precedesWord(position);
      case NO_WORD_BOUNDARY -> followsWord(position) == precedesWord(position);
    };
  }

  private boolean followsWord(int position) {
    return position > 0 && CharacterClasses.isWord(text.codePointBefore(position));
  }

  private boolean precedesWord(int position) {
    return position < text.length() && CharacterClasses.isWord(text.codePointAt(position));
  }

  private boolean testLookaround(Term.Lookaround lookaround, int position) {
    int origin = lookaround.looksBehind() ? 0 : text.length();
    BitSet distances = lookaroundMatches.get(lookaround);
    if (distances == null) {
      Direction direction = lookaround.looksBehind() ? Direction.FORWARD : Direction.BACKWARD;
      distances =
          findDistances(
              lookaround.body(), direction, origin, text.length() - origin, Automaton.ANYWHERE);
      lookaroundMatches.put(lookaround, distances);
    }
    return distances.get(Math.abs(position - origin)) != lookaround.isNegated();
  }
}

package io.lepanto.operator.regex;

import java.util.List;
import java.util.function.IntPredicate;

/** A node of the syntax tree of a regular expression. */
sealed interface Term {
  int UNBOUNDED = Integer.MAX_VALUE;

  /** Whether a term prefers its longest or its shortest match. */
  enum Greediness {
    NONE,
    GREEDY,
    LAZY
  }

  /**
   * What {@link GroupResolver} must know about a term and its descendants.
   *
   * @param isMixed whether it has both greedy and lazy parts
   */
  record Traits(
      Greediness greediness, boolean isMixed, boolean hasGroup, boolean hasBackReference) {
    static final Traits PLAIN = of(Greediness.NONE);

    static Traits of(Greediness greediness) {
      return new Traits(greediness, false, false, false);
    }

    /** Returns the traits of a term with both parts. The first greediness decides. */
    Traits combineWith(Traits next) {
      boolean conflicts =
          greediness != next.greediness
              && greediness != Greediness.NONE
              && next.greediness != Greediness.NONE;
      return new Traits(
          greediness == Greediness.NONE ? next.greediness : greediness,
          isMixed || next.isMixed || conflicts,
          hasGroup || next.hasGroup,
          hasBackReference || next.hasBackReference);
    }

    boolean isLazy() {
      return greediness == Greediness.LAZY;
    }

    /** Returns whether it is irrelevant how a match is divided among the term's parts. */
    boolean isUniform() {
      return !isMixed && !hasGroup && !hasBackReference;
    }
  }

  default Traits traits() {
    return Traits.PLAIN;
  }

  /** One code point of a set. */
  record CharacterSet(IntPredicate members) implements Term {}

  /** A condition on a position, which consumes nothing. */
  sealed interface Constraint extends Term {}

  enum Anchor implements Constraint {
    TEXT_START,
    TEXT_END,
    LINE_START,
    LINE_END,
    WORD_START,
    WORD_END,
    WORD_BOUNDARY,
    NO_WORD_BOUNDARY
  }

  record Lookaround(Term body, boolean looksBehind, boolean isNegated) implements Constraint {}

  record Sequence(List<Term> parts, Traits traits) implements Term {
    static Sequence of(List<Term> parts) {
      return new Sequence(parts, combineTraits(Greediness.NONE, parts));
    }
  }

  record Alternation(List<Term> branches, Traits traits) implements Term {
    static Alternation of(List<Term> branches) {
      return new Alternation(branches, combineTraits(Greediness.GREEDY, branches));
    }
  }

  record Repetition(Term body, int minCount, int maxCount, Traits traits) implements Term {}

  record Group(int number, Term body, Traits traits) implements Term {}

  /** The text of a group, whose {@code pattern} stands in for it in an automaton. */
  record BackReference(int number, Term pattern) implements Term {
    @Override
    public Traits traits() {
      return new Traits(Greediness.NONE, false, false, true);
    }
  }

  private static Traits combineTraits(Greediness initial, List<Term> terms) {
    return terms.stream().map(Term::traits).reduce(Traits.of(initial), Traits::combineWith);
  }
}

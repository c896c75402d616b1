package io.lepanto.operator.regex;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.operator.regex.Automaton.Entries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Divides a range that a term's automaton accepts among the term's parts, to set the groups and
 * verify the back references. Earlier and outer parts choose first, each by its own greediness.
 */
final class GroupResolver {
  static final int UNSET = -1;

  /** Iterates over the ends of a term's matches at one position, the preferred first. */
  private static final class Choice {
    final int start;
    private final BitSet lengths;
    private final boolean isLazy;
    private int nextLength;

    Choice(int start, BitSet lengths, boolean isLazy) {
      this.start = start;
      this.lengths = lengths;
      this.isLazy = isLazy;
      nextLength = isLazy ? lengths.nextSetBit(0) : lengths.length() - 1;
    }

    boolean hasNext() {
      return nextLength >= 0;
    }

    int takeEnd() {
      int length = nextLength;
      nextLength = isLazy ? lengths.nextSetBit(length + 1) : lengths.previousSetBit(length - 1);
      return start + length;
    }
  }

  final int[] starts;
  final int[] ends;

  private final Subject subject;
  private final boolean ignoresCase;

  GroupResolver(Subject subject, int groupCount, boolean ignoresCase) {
    this.subject = subject;
    this.ignoresCase = ignoresCase;
    starts = new int[groupCount + 1];
    ends = new int[groupCount + 1];
  }

  /** Sets the groups of the preferred match of {@code root} at {@code start}, if there is one. */
  boolean resolveMatch(Term root, int start) {
    Arrays.fill(starts, UNSET);
    starts[0] = start;
    Choice choice = createChoice(root, start, subject.text.length());
    while (choice.hasNext()) {
      ends[0] = choice.takeEnd();
      if (resolveTerm(root, start, ends[0])) {
        return true;
      }
    }
    return false;
  }

  private boolean resolveTerm(Term term, int start, int end) {
    if (!term.traits().hasGroup() && !term.traits().hasBackReference()) {
      return true;
    }
    boolean isResolved =
        switch (term) {
          case Term.Group group -> {
            starts[group.number()] = start;
            ends[group.number()] = end;
            yield resolveTerm(group.body(), start, end);
          }
          case Term.BackReference reference -> matchesCopies(reference, 1, 1, start, end);
          case Term.Repetition(Term.BackReference reference, int minCount, int maxCount, _) ->
              matchesCopies(reference, minCount, maxCount, start, end);
          case Term.Repetition repetition -> resolveRepetition(repetition, start, end);
          case Term.Sequence sequence -> resolveSequence(sequence.parts(), start, end);
          case Term.Alternation alternation -> resolveAlternation(alternation, start, end);
          default -> true;
        };
    if (!isResolved) {
      unsetGroups(term);
    }
    return isResolved;
  }

  private boolean resolveAlternation(Term.Alternation alternation, int start, int end) {
    for (Term branch : alternation.branches()) {
      if (subject.findLengths(branch, start, end).get(end - start)
          && resolveTerm(branch, start, end)) {
        return true;
      }
    }
    return false;
  }

  private boolean resolveSequence(List<Term> parts, int start, int end) {
    // Element i holds the distances from the end at which the parts after i can begin.
    Entries[] remainders = new Entries[parts.size()];
    remainders[parts.size() - 1] = Automaton.AT_ORIGIN;
    for (int index = parts.size() - 1; index > 0; index--) {
      remainders[index - 1] =
          Entries.of(subject.findStarts(parts.get(index), start, end, remainders[index]));
    }
    List<Choice> choices = new ArrayList<>(List.of(createChoice(parts.getFirst(), start, end)));
    while (!choices.isEmpty()) {
      int index = choices.size() - 1;
      Choice choice = choices.getLast();
      unsetGroups(parts.get(index));
      if (!choice.hasNext()) {
        choices.removeLast();
        continue;
      }
      int partEnd = choice.takeEnd();
      if (remainders[index].containsDistance(end - partEnd)
          && resolveTerm(parts.get(index), choice.start, partEnd)) {
        if (choices.size() == parts.size()) {
          return true;
        }
        choices.add(createChoice(parts.get(index + 1), partEnd, end));
      }
    }
    return false;
  }

  /** An iteration is empty only if the whole range is, or to reach the minimum count. */
  private boolean resolveRepetition(Term.Repetition repetition, int start, int end) {
    Term body = repetition.body();
    boolean mayOmitBody = start == end && repetition.minCount() == 0;
    if (mayOmitBody && body.traits().isLazy()) {
      return true;
    }
    IntFunction<Entries> remainders = findRemainders(repetition, start, end);
    List<Choice> choices = new ArrayList<>(List.of(createChoice(body, start, end)));
    while (!choices.isEmpty()) {
      Choice choice = choices.getLast();
      unsetGroups(body);
      if (!choice.hasNext()) {
        choices.removeLast();
        continue;
      }
      int bodyEnd = choice.takeEnd();
      int missingCount = repetition.minCount() - choices.size();
      boolean isComplete = bodyEnd == end && missingCount <= 0;
      boolean canContinue =
          bodyEnd < end
              && choices.size() < repetition.maxCount()
              && (bodyEnd > choice.start || missingCount >= end - bodyEnd)
              && remainders.apply(choices.size()).containsDistance(end - bodyEnd);
      if (isComplete && resolveTerm(body, choice.start, end)) {
        return true;
      } else if (canContinue
          && !body.traits().hasBackReference()
          && repetition.maxCount() == Term.UNBOUNDED) {
        // The rest is known to match, so this iteration is final.
        choices.set(0, createChoice(body, bodyEnd, end));
      } else if (canContinue && resolveTerm(body, choice.start, bodyEnd)) {
        choices.add(createChoice(body, bodyEnd, end));
        AllocationMeter.reserveTemporaryObjects(2L * choices.size());
      }
    }
    return mayOmitBody;
  }

  /** Returns, by the number of iterations so far, the distances that further ones may cover. */
  private IntFunction<Entries> findRemainders(Term.Repetition repetition, int start, int end) {
    if (repetition.maxCount() == Term.UNBOUNDED) {
      Entries remainder =
          repetition.minCount() > 0
              ? Automaton.ANYWHERE
              : Entries.of(subject.findStarts(repetition, start, end, Automaton.AT_ORIGIN));
      return _ -> remainder;
    }
    Entries[] remainders = new Entries[repetition.maxCount() + 1];
    remainders[repetition.maxCount()] = Automaton.AT_ORIGIN;
    for (int count = repetition.maxCount(); count > 1; count--) {
      BitSet distances = subject.findStarts(repetition.body(), start, end, remainders[count]);
      distances.set(0);
      remainders[count - 1] = Entries.of(distances);
    }
    return count -> remainders[count];
  }

  private Choice createChoice(Term term, int start, int limit) {
    return new Choice(start, subject.findLengths(term, start, limit), term.traits().isLazy());
  }

  private boolean matchesCopies(
      Term.BackReference reference, int minCount, int maxCount, int start, int end) {
    int groupStart = starts[reference.number()];
    int length = ends[reference.number()] - groupStart;
    if (groupStart == UNSET || length == 0) {
      return groupStart != UNSET && start == end;
    }
    int copyCount = (end - start) / length;
    boolean matches =
        copyCount * length == end - start && copyCount >= minCount && copyCount <= maxCount;
    for (int position = start; matches && position < end; position += length) {
      WorkMeter.addWork(length);
      matches = subject.text.regionMatches(ignoresCase, position, subject.text, groupStart, length);
    }
    return matches;
  }

  private void unsetGroups(Term term) {
    WorkMeter.addWork(2);
    if (term.traits().hasGroup()) {
      switch (term) {
        case Term.Group group -> {
          starts[group.number()] = UNSET;
          unsetGroups(group.body());
        }
        case Term.Repetition repetition -> unsetGroups(repetition.body());
        case Term.Sequence sequence -> sequence.parts().forEach(this::unsetGroups);
        case Term.Alternation alternation -> alternation.branches().forEach(this::unsetGroups);
        default -> {}
      }
    }
  }
}

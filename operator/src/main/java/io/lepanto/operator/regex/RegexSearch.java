package io.lepanto.operator.regex;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Iterates over the matches in one text that do not overlap. Group 0 is the whole match. */
public final class RegexSearch {
  private final Term root;
  private final Subject subject;
  private final GroupResolver groups;

  /** The distances from the end of the text at which the automaton begins a match. */
  private final BitSet startDistances;

  private int nextStart;

  RegexSearch(Term root, Subject subject, GroupResolver groups, int start) {
    this.root = root;
    this.subject = subject;
    this.groups = groups;
    nextStart = start;
    int length = subject.text.length();
    startDistances = subject.findStarts(root, Math.min(start, length), length, Automaton.ANYWHERE);
  }

  /** Advances to the leftmost remaining match, the longest there unless the pattern is lazy. */
  public boolean findNext() {
    int length = subject.text.length();
    while (nextStart <= length) {
      int start = length - startDistances.previousSetBit(length - nextStart);
      nextStart = start + 1;
      if (start <= length && groups.resolveMatch(root, start)) {
        nextStart = Math.max(nextStart, getEnd(0));
        return true;
      }
    }
    return false;
  }

  public int getGroupCount() {
    return groups.starts.length - 1;
  }

  /** Returns the index at which a group that is set begins. */
  public int getStart(int group) {
    return groups.starts[group];
  }

  public int getEnd(int group) {
    return groups.ends[group];
  }

  /** Returns null if {@code group} does not exist or is not part of the match. */
  public @Nullable String getText(int group) {
    return group > getGroupCount() || getStart(group) == GroupResolver.UNSET
        ? null
        : subject.text.substring(getStart(group), getEnd(group));
  }
}

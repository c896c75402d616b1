package io.lepanto.operator.regex;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.type.Utf8;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A deterministic automaton whose states are built from a {@link Program} as a scan needs them. */
final class Automaton {
  enum Direction {
    FORWARD,
    BACKWARD
  }

  /**
   * The distances from the origin of a scan at which a match may begin, or null for all, and the
   * largest of them.
   */
  record Entries(@Nullable BitSet distances, int maxDistance) {
    static Entries of(BitSet distances) {
      return new Entries(distances, distances.length() - 1);
    }

    boolean containsDistance(int distance) {
      return distance <= maxDistance && (distances == null || distances.get(distance));
    }
  }

  static final Entries AT_ORIGIN = new Entries(null, 0);
  static final Entries ANYWHERE = new Entries(null, Integer.MAX_VALUE);

  private static final BitSet NO_TARGETS = new BitSet();
  private static final int ASCII_COUNT = 128;
  private static final int STATE_BYTES = 1056;
  private static final int TRANSITION_BYTES = 64;
  private static final int STEPS_PER_REPORT = 4096;
  private static final int SCAN_START_STEP_COUNT = 10;
  private static final int MAX_TABLE_ROW = Byte.MAX_VALUE;

  /** The instructions that are reached by consuming a character. */
  private static final class State {
    final BitSet targets;

    /** The closures for each set of constraints that hold, except the empty set. */
    final Map<Long, Closure> constrainedClosures = new HashMap<>();

    @Nullable Closure plainClosure;
    @Nullable Closure lastConstrainedClosure;
    long lastConstraints;

    /** This state, with the entry of the program added. */
    @Nullable State entered;

    State(BitSet targets) {
      this.targets = targets;
    }
  }

  /** The instructions that are reached from a state without consuming a character. */
  private static final class Closure {
    final BitSet reached;
    final boolean isAccepting;
    final boolean isDead;

    /** Its row in {@link #searchTable}, or 0. */
    int tableRow;

    final @Nullable State[] asciiSuccessors = new State[ASCII_COUNT];
    final Map<Integer, State> otherSuccessors = new HashMap<>();

    Closure(BitSet reached) {
      this.reached = reached;
      isAccepting = reached.get(Program.ACCEPT);
      isDead = reached.isEmpty();
    }
  }

  private final Program program;
  private final boolean isBackward;

  private final AutomatonCache cache;
  private final long textStartMask;
  private final long textEndMask;

  private final Map<BitSet, State> states = new HashMap<>();

  /** The closure of each row of {@link #searchTable} from 1. */
  private final List<Closure> tableClosures = new ArrayList<>();

  /**
   * For each row and byte, the next row of a search. It is 0 if that is not known or ends the
   * search.
   */
  private byte[] searchTable = new byte[0];

  /**
   * The same for {@link #scanText}, at {@link #getTextCell}. The row of a closure that accepts or
   * is dead is negated.
   */
  private byte[] textTable = new byte[0];

  private @Nullable State initialState;

  Automaton(Term term, Direction direction, AutomatonCache cache) {
    this.cache = cache;
    isBackward = direction == Direction.BACKWARD;
    program = new Program(term, isBackward);
    textStartMask = getMask(Term.Anchor.TEXT_START);
    textEndMask = getMask(Term.Anchor.TEXT_END);
    reserveBytes((long) TRANSITION_BYTES * program.instructions.size());
  }

  /**
   * Scans from {@code origin} to {@code limit}, and returns the distances from the origin at which
   * a match is complete, or only the first if {@code stopsAtMatch}.
   */
  BitSet scanText(Subject subject, int origin, int limit, Entries entries, boolean stopsAtMatch) {
    String text = subject.text;
    BitSet matches = new BitSet();
    int step = isBackward ? -1 : 1;
    int length = Math.abs(limit - origin);
    // Only at the ends of the text can an anchor change a closure.
    int tableLength = hasOnlyTextAnchors() ? length - 1 : 0;
    Closure closure =
        enterPosition(getInitialState(), entries.containsDistance(0), subject, origin);
    for (int distance = 0; ; ) {
      if (closure.isAccepting) {
        matches.set(distance);
      }
      if (distance == length
          || (closure.isAccepting && stopsAtMatch)
          || (closure.isDead && distance >= entries.maxDistance())) {
        reportSteps(SCAN_START_STEP_COUNT);
        return matches;
      }
      int startDistance = distance;
      int row = closure.tableRow;
      for (int endDistance = row == 0 ? 0 : Math.min(tableLength, distance + STEPS_PER_REPORT);
          distance < endDistance && row > 0;
          distance++) {
        int character = text.charAt(origin + step * distance + (step >> 1));
        int next =
            character < ASCII_COUNT
                ? textTable[getTextCell(row, entries.containsDistance(distance + 1), character)]
                : 0;
        if (next == 0) {
          break;
        }
        row = next;
      }
      if (distance > startDistance) {
        closure = tableClosures.get(Math.abs(row) - 1);
      } else {
        int position = origin + step * distance;
        int character = isBackward ? text.codePointBefore(position) : text.codePointAt(position);
        distance += Character.charCount(character);
        boolean isEntry = entries.containsDistance(distance);
        Closure previous = closure;
        closure =
            enterPosition(
                getSuccessor(previous, character), isEntry, subject, origin + step * distance);
        if (distance <= tableLength
            && character < ASCII_COUNT
            && tryAssignRow(previous)
            && tryAssignRow(closure)) {
          textTable[getTextCell(previous.tableRow, isEntry, character)] =
              (byte) (closure.isAccepting || closure.isDead ? -closure.tableRow : closure.tableRow);
        }
      }
      reportSteps(distance - startDistance);
    }
  }

  private Closure enterPosition(State state, boolean isEntry, Subject subject, int position) {
    long constraints =
        hasOnlyTextAnchors()
            ? (position == 0 ? textStartMask : 0)
                | (position == subject.text.length() ? textEndMask : 0)
            : subject.testConstraints(program.constraints, position);
    return getClosure(isEntry ? enterProgram(state) : state, constraints);
  }

  private static int getTextCell(int row, boolean isEntry, int character) {
    return (row << Byte.SIZE) | (isEntry ? ASCII_COUNT : 0) | character;
  }

  boolean hasOnlyTextAnchors() {
    return Long.bitCount(textStartMask | textEndMask) == program.constraints.size();
  }

  /**
   * Returns whether a forward automaton that {@link #hasOnlyTextAnchors} finds a match in UTF-8.
   */
  boolean scanBytes(byte[] text, int start, int end, boolean isAnchored) {
    State state = enterProgram(getInitialState());
    Closure closure = getClosure(state, textStartMask | (start == end ? textEndMask : 0));
    int position = start;
    int reportedPosition = start;
    while (!closure.isAccepting && position < end) {
      int row = closure.tableRow;
      if (row != 0) {
        // The last byte is left out, because the end of the text changes its closure.
        int limit = Math.min(end - 1, position + STEPS_PER_REPORT);
        for (int next;
            position < limit
                && (next = searchTable[(row << Byte.SIZE) | (text[position] & 0xff)]) != 0;
            position++) {
          row = next;
        }
        closure = tableClosures.get(row - 1);
      }
      int character = text[position++];
      if (character < 0) {
        character &= 0xff >> Integer.numberOfLeadingZeros(~character << 24);
        for (; position < end && Utf8.isContinuation(text[position]); position++) {
          character = (character << 6) | (text[position] & 0x3f);
        }
      }
      State successor = getSuccessor(closure, character);
      if (isAnchored && successor.targets.isEmpty()) {
        return false;
      }
      Closure previous = closure;
      closure =
          getClosure(
              isAnchored ? successor : enterProgram(successor), position == end ? textEndMask : 0);
      if (position < end
          && character < ASCII_COUNT
          && !closure.isAccepting
          && tryAssignRow(previous)
          && tryAssignRow(closure)) {
        searchTable[(previous.tableRow << Byte.SIZE) | character] = (byte) closure.tableRow;
      }
      if (position - reportedPosition >= STEPS_PER_REPORT) {
        reportSteps(position - reportedPosition);
        reportedPosition = position;
      }
    }
    return closure.isAccepting;
  }

  private boolean tryAssignRow(Closure closure) {
    if (closure.tableRow == 0 && tableClosures.size() < MAX_TABLE_ROW) {
      tableClosures.add(closure);
      closure.tableRow = tableClosures.size();
      searchTable = Arrays.copyOf(searchTable, (closure.tableRow + 1) << Byte.SIZE);
      textTable = Arrays.copyOf(textTable, searchTable.length);
    }
    return closure.tableRow != 0;
  }

  private long getMask(Term.Anchor anchor) {
    int index = program.constraints.indexOf(anchor);
    return index < 0 ? 0 : 1L << index;
  }

  private State getInitialState() {
    if (initialState == null) {
      initialState = states.computeIfAbsent(NO_TARGETS, State::new);
    }
    return initialState;
  }

  private State getSuccessor(Closure closure, int character) {
    State successor =
        character < ASCII_COUNT
            ? closure.asciiSuccessors[character]
            : closure.otherSuccessors.get(character);
    return successor == null ? addSuccessor(closure, character) : successor;
  }

  private State enterProgram(State state) {
    if (state.entered == null) {
      BitSet targets = (BitSet) state.targets.clone();
      targets.set(program.entry);
      state.entered = states.computeIfAbsent(targets, State::new);
    }
    return state.entered;
  }

  private void reportSteps(long stepCount) {
    cache.addWork(stepCount * (1 + program.constraints.size()));
  }

  private Closure getClosure(State state, long trueConstraints) {
    if (trueConstraints != 0) {
      if (state.lastConstraints != trueConstraints) {
        state.lastConstrainedClosure =
            state.constrainedClosures.computeIfAbsent(
                trueConstraints, mask -> computeClosure(state, mask));
        state.lastConstraints = trueConstraints;
      }
      return Objects.requireNonNull(state.lastConstrainedClosure);
    } else if (state.plainClosure == null) {
      state.plainClosure = computeClosure(state, 0);
    }
    return state.plainClosure;
  }

  private Closure computeClosure(State state, long trueConstraints) {
    BitSet reached = new BitSet();
    Deque<Integer> pending = new ArrayDeque<>();
    state.targets.stream().forEach(pending::add);
    while (!pending.isEmpty()) {
      int index = pending.remove();
      if (!reached.get(index)) {
        reached.set(index);
        switch (program.instructions.get(index)) {
          case Program.Fork fork -> pending.addAll(fork.targets());
          case Program.Check check when (trueConstraints & (1L << check.constraintIndex())) != 0 ->
              pending.add(check.next());
          default -> {}
        }
      }
    }
    WorkMeter.addWork(20 + 4L * reached.cardinality());
    reserveBytes(STATE_BYTES + 2L * reached.size() / Byte.SIZE);
    return new Closure(reached);
  }

  private State addSuccessor(Closure closure, int character) {
    BitSet targets = new BitSet();

    BitSet reached = closure.reached;
    for (int index = reached.nextSetBit(0); index >= 0; index = reached.nextSetBit(index + 1)) {
      if (program.instructions.get(index) instanceof Program.Consume consume
          && consume.members().test(character)) {
        targets.set(consume.next());
      }
    }
    WorkMeter.addWork(10L + reached.cardinality() + reached.size() / Long.SIZE);
    reserveBytes(TRANSITION_BYTES);
    State successor = states.computeIfAbsent(targets, State::new);
    if (character < ASCII_COUNT) {
      closure.asciiSuccessors[character] = successor;
    } else {
      closure.otherSuccessors.put(character, successor);
    }
    return successor;
  }

  /** Forgets all states if the cache is full. A running scan continues on new ones. */
  private void reserveBytes(long byteCount) {
    if (!cache.tryReserveBytes(byteCount)) {
      states.clear();
      initialState = null;
      tableClosures.forEach(closure -> closure.tableRow = 0);
      tableClosures.clear();
      searchTable = new byte[0];
      textTable = new byte[0];
    }
  }
}

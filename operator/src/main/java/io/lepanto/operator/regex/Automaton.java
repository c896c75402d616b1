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
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A deterministic automaton whose states are built from a {@link Program} as a scan needs them. */
final class Automaton {
  enum Direction {
    FORWARD,
    BACKWARD
  }

  /**
   * The distances from the origin of a scan at which a match may begin, and the largest of them.
   */
  record Entries(IntPredicate distances, int maxDistance) {
    static Entries of(BitSet distances) {
      return new Entries(distances::get, distances.length() - 1);
    }
  }

  static final Entries AT_ORIGIN = new Entries(distance -> distance == 0, 0);
  static final Entries ANYWHERE = new Entries(_ -> true, Integer.MAX_VALUE);

  private static final BitSet NO_TARGETS = new BitSet();
  private static final int ASCII_COUNT = 128;
  private static final int STATE_BYTES = 1056;
  private static final int TRANSITION_BYTES = 64;
  private static final int STEPS_PER_REPORT = 4096;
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

    /** Its row in {@link #searchTable}, or 0. */
    int tableRow;

    final @Nullable State[] asciiSuccessors = new State[ASCII_COUNT];
    final Map<Integer, State> otherSuccessors = new HashMap<>();

    Closure(BitSet reached) {
      this.reached = reached;
      isAccepting = reached.get(Program.ACCEPT);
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
   * Scans from {@code origin} to {@code limit}, and gives {@code listener} each position at which a
   * match is complete. Returns true as soon as the listener does.
   */
  boolean scanText(Subject subject, int origin, int limit, Entries entries, IntPredicate listener) {
    String text = subject.text;
    State state = getInitialState();
    int position = origin;
    int stepCount = 0;
    boolean isStopped = false;
    for (int distance = 0;
        distance <= entries.maxDistance() || !state.targets.isEmpty();
        distance = Math.abs(position - origin)) {
      if (distance <= entries.maxDistance() && entries.distances().test(distance)) {
        state = enterProgram(state);
      }
      Closure closure = getClosure(state, subject.testConstraints(program.constraints, position));
      isStopped = closure.isAccepting && listener.test(position);
      if (isStopped || position == limit) {
        break;
      }
      int character = isBackward ? text.codePointBefore(position) : text.codePointAt(position);
      position += isBackward ? -Character.charCount(character) : Character.charCount(character);
      state = getSuccessor(closure, character);
      if (++stepCount % STEPS_PER_REPORT == 0) {
        reportSteps(STEPS_PER_REPORT);
      }
    }
    reportSteps(stepCount % STEPS_PER_REPORT + 10);
    return isStopped;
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
    WorkMeter.addWork(stepCount * (1 + program.constraints.size()));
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
    }
  }
}

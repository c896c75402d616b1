package io.lepanto.operator.regex;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import java.util.IdentityHashMap;

/** The automata of the terms of one regular expression, within a bound on their total size. */
final class AutomatonCache {
  private static final long MAX_BYTES = 2 << 20;

  /** Less work is collected, because each report looks up the thread's meter. */
  private static final int MIN_REPORTED_WORK_UNITS = 4096;

  private final IdentityHashMap<Term, Automaton> forwardAutomata = new IdentityHashMap<>();
  private final IdentityHashMap<Term, Automaton> backwardAutomata = new IdentityHashMap<>();
  private long reservedBytes;
  private long peakBytes;
  private long unreportedWorkUnits;

  Automaton getAutomaton(Term term, Automaton.Direction direction) {
    IdentityHashMap<Term, Automaton> automata =
        direction == Automaton.Direction.FORWARD ? forwardAutomata : backwardAutomata;
    Automaton automaton = automata.get(term);
    if (automaton == null) {
      automaton = new Automaton(term, direction, this);
      automata.put(term, automaton);
    }
    return automaton;
  }

  /** Like {@link WorkMeter#addWork}, for the many short scans of a search. */
  void addWork(long units) {
    unreportedWorkUnits += units;
    if (unreportedWorkUnits >= MIN_REPORTED_WORK_UNITS) {
      long totalUnits = unreportedWorkUnits;
      unreportedWorkUnits = 0;
      WorkMeter.addWork(totalUnits);
    }
  }

  /** Accounts for new states. If they exceed the bound, evicts all automata and returns false. */
  boolean tryReserveBytes(long byteCount) {
    reservedBytes += byteCount;
    if (reservedBytes > peakBytes) {
      AllocationMeter.reserveBytes(this, reservedBytes - peakBytes);
      peakBytes = reservedBytes;
    }
    if (reservedBytes <= MAX_BYTES) {
      return true;
    }
    forwardAutomata.clear();
    backwardAutomata.clear();
    reservedBytes = 0;
    return false;
  }
}

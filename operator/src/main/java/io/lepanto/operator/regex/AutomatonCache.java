package io.lepanto.operator.regex;

import io.lepanto.common.memory.AllocationMeter;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The automata of the terms of one regular expression, within a bound on their total size. */
final class AutomatonCache {
  private static final long MAX_BYTES = 2 << 20;

  private final IdentityHashMap<Term, Map<Automaton.Direction, Automaton>> automata =
      new IdentityHashMap<>();
  private long reservedBytes;
  private long peakBytes;
  private @Nullable Term lastTerm;
  private Automaton.@Nullable Direction lastDirection;
  private @Nullable Automaton lastAutomaton;

  @SuppressWarnings("ReferenceEquality") // Terms are identified as in the map.
  Automaton getAutomaton(Term term, Automaton.Direction direction) {
    if (term == lastTerm && direction == lastDirection && lastAutomaton != null) {
      return lastAutomaton;
    }
    Automaton automaton = automata.getOrDefault(term, Map.of()).get(direction);
    if (automaton == null) {
      automaton = new Automaton(term, direction, this);
      automata
          .computeIfAbsent(term, _ -> new EnumMap<>(Automaton.Direction.class))
          .put(direction, automaton);
    }
    lastTerm = term;
    lastDirection = direction;
    lastAutomaton = automaton;
    return automaton;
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
    automata.clear();
    lastAutomaton = null;
    reservedBytes = 0;
    return false;
  }
}

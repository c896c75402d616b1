package io.lepanto.storage.wal;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The positions that a log holds, which is all that two nodes need to compare their logs.
 *
 * @param base the position just before the first entry that is held
 * @param epochEnds the last position of each epoch that has an entry after {@code base}
 */
public record LogOutline(LogPosition base, List<LogPosition> epochEnds) {
  public LogOutline {
    epochEnds = List.copyOf(epochEnds);
  }

  public static LogOutline createEmpty(LogPosition base) {
    return new LogOutline(base, List.of());
  }

  public LogPosition getLastPosition() {
    return epochEnds.isEmpty() ? base : epochEnds.getLast();
  }

  /** Returns whether {@code index} is the base or an entry. */
  public boolean containsIndex(long index) {
    return base.index() <= index && index <= getLastPosition().index();
  }

  public boolean containsPosition(LogPosition position) {
    return containsIndex(position.index()) && getPosition(position.index()).equals(position);
  }

  /** Returns the position at an index that this outline contains. */
  public LogPosition getPosition(long index) {
    if (!containsIndex(index)) {
      throw new IllegalArgumentException("not in log: index=%d, log=%s".formatted(index, this));
    }
    if (index == base.index()) {
      return base;
    }
    LogPosition end =
        epochEnds.stream().filter(position -> position.index() >= index).findFirst().orElseThrow();
    return new LogPosition(end.epoch(), index);
  }

  /** Returns the last position that both logs contain, if there is one. */
  public Optional<LogPosition> findCommonPosition(LogOutline other) {
    List<LogPosition> candidates = new ArrayList<>(List.of(base, other.base));
    candidates.addAll(epochEnds);
    candidates.addAll(other.epochEnds);
    return candidates.stream()
        .filter(position -> containsPosition(position) && other.containsPosition(position))
        .max(LogPosition::compareTo);
  }

  /** Returns this outline followed by entries up to {@code last}, which all have its epoch. */
  LogOutline extendTo(LogPosition last) {
    if (last.equals(getLastPosition())) {
      return this;
    }
    List<LogPosition> ends = new ArrayList<>(epochEnds);
    ends.removeIf(end -> end.epoch() == last.epoch());
    ends.add(last);
    return new LogOutline(base, ends);
  }

  LogOutline truncateAfter(long index) {
    List<LogPosition> ends = epochEnds.stream().filter(end -> end.index() < index).toList();
    return new LogOutline(base, ends).extendTo(getPosition(index));
  }

  LogOutline discardThrough(long index) {
    return new LogOutline(
        getPosition(index), epochEnds.stream().filter(end -> end.index() > index).toList());
  }
}

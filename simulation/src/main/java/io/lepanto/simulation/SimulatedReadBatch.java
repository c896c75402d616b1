package io.lepanto.simulation;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.io.ReadBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A {@link ReadBatch} of a few ranges, which are read when they are copied. */
final class SimulatedReadBatch implements ReadBatch {
  private static final int MAX_RANGE_COUNT = 5;

  private record Range(DiskFile file, long position, int length) {}

  private enum State {
    FILLING,
    SUBMITTED,
    CLOSED
  }

  private final List<Range> ranges = new ArrayList<>();
  private final Runnable closeListener;
  private State state = State.FILLING;

  SimulatedReadBatch(Runnable closeListener) {
    this.closeListener = closeListener;
  }

  @Override
  public boolean hasRoom(int rangeCount, long totalBytes) {
    return ranges.size() + rangeCount <= MAX_RANGE_COUNT;
  }

  @Override
  public int addRange(DiskFile file, long position, int length) {
    checkState(state == State.FILLING);
    if (!hasRoom(1, length)) {
      return NOT_ADDED;
    }
    ranges.add(new Range(file, position, length));
    return ranges.size() - 1;
  }

  @Override
  public void submitRanges() {
    checkState(state == State.FILLING);
    state = State.SUBMITTED;
  }

  @Override
  public boolean tryCopyRange(int rangeIndex, byte[] output) {
    checkState(state == State.SUBMITTED);
    Range range = ranges.get(rangeIndex);
    try {
      range
          .file()
          .read(range.position(), ByteBuffer.wrap(output, 0, range.length()), IoPriority.QUERY);
      return true;
    } catch (DatabaseException _) {
      return false;
    }
  }

  @Override
  public void close() {
    checkState(state != State.CLOSED);
    state = State.CLOSED;
    closeListener.run();
  }

  private void checkState(boolean isLegal) {
    if (!isLegal) {
      throw new IllegalStateException("illegal use of a read batch: state=" + state);
    }
  }
}

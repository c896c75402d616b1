package io.lepanto.operator.aggregate;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all rows of each group, for aggregates that concatenate, order or deduplicate their input.
 * A state is the rows in encoded form, so these aggregates have a partial phase and spill like any
 * other. One group must fit in memory.
 */
final class CollectingAccumulator implements Accumulator {
  private static final int WRITER_OVERHEAD_BYTES = 48;

  /**
   * Finishing a group decodes its rows, and then builds and copies a result of about their size.
   */
  private static final int FINISHING_COPY_COUNT = 6;

  /** PostgreSQL's limit for one value. */
  private static final int MAX_STATE_BYTES = 1 << 30;

  private final List<Representation> representations;
  private final int strictArgumentCount;
  private final Finisher finisher;
  private final List<@Nullable BinaryWriter> states = new ArrayList<>();
  private long encodedBytes;
  private int largestStateBytes;

  /** Computes the result of a group from its rows, in arrival order. Thread-safe. */
  @FunctionalInterface
  interface Finisher {
    @Nullable Object computeResult(RowBatch rows);
  }

  /** The {@code representations} describe one or more columns. */
  CollectingAccumulator(
      List<Representation> representations, int strictArgumentCount, Finisher finisher) {
    this.representations = representations;
    this.strictArgumentCount = strictArgumentCount;
    this.finisher = finisher;
  }

  @Override
  public List<Representation> getStateRepresentations() {
    return List.of(Representation.BYTES);
  }

  @Override
  public int getStrictArgumentCount() {
    return strictArgumentCount;
  }

  @Override
  public void growTo(int groupCount) {
    states.addAll(Collections.nCopies(groupCount - states.size(), null));
  }

  @Override
  public void clear() {
    states.clear();
    encodedBytes = 0;
    largestStateBytes = 0;
  }

  @Override
  public void addRows(int[] groups, RowBatch arguments) {
    BinaryWriter encodedRow = new BinaryWriter();
    for (int row = 0; row < arguments.getRowCount(); row++) {
      encodedRow.truncate(0);
      for (int column = 0; column < representations.size(); column++) {
        encodedRow.writeValue(arguments.getColumn(column).getValue(row));
      }
      appendBytes(groups[row], encodedRow.getBuffer(), 0, encodedRow.getSize());
    }
  }

  @Override
  public void mergeStates(int[] groups, RowBatch partialStates) {
    BytesVector encoded = (BytesVector) partialStates.getColumn(0);
    for (int row = 0; row < partialStates.getRowCount(); row++) {
      appendBytes(
          groups[row], encoded.getData(), encoded.getStarts()[row], encoded.getLengths()[row]);
    }
  }

  @Override
  public void writeStates(int startGroup, int count, RowBatch target) {
    BytesVector encoded = (BytesVector) target.getColumn(0);
    for (BinaryWriter state : states.subList(startGroup, startGroup + count)) {
      if (state == null) {
        encoded.appendNull();
      } else {
        encoded.appendBytes(state.getBuffer(), 0, state.getSize());
      }
    }
  }

  @Override
  public void writeResults(int startGroup, int count, ColumnVector results) {
    RowBatch rows = RowBatch.create(representations);
    for (BinaryWriter state : states.subList(startGroup, startGroup + count)) {
      rows.clear();
      if (state != null) {
        BinaryReader reader = new BinaryReader(state.getBuffer(), 0, state.getSize());
        while (reader.getRemainingBytes() > 0) {
          for (int column = 0; column < representations.size(); column++) {
            rows.getColumn(column).appendValue(reader.readValue());
          }
        }
        rows.setRowCount(rows.getColumn(0).getSize());
      }
      results.appendValue(finisher.computeResult(rows));
    }
  }

  @Override
  public long getRetainedBytes() {
    return (long) WRITER_OVERHEAD_BYTES * states.size()
        + 2 * encodedBytes
        + (long) FINISHING_COPY_COUNT * largestStateBytes;
  }

  private void appendBytes(int group, byte[] bytes, int offset, int length) {
    BinaryWriter state = states.get(group);
    if (state == null) {
      state = new BinaryWriter(length);
      states.set(group, state);
    }
    if (length > MAX_STATE_BYTES - state.getSize()) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the input of an aggregate is too large for one group: limitBytes=" + MAX_STATE_BYTES);
    }
    state.writeRawBytes(bytes, offset, length);
    encodedBytes += length;
    largestStateBytes = Math.max(largestStateBytes, state.getSize());
  }
}

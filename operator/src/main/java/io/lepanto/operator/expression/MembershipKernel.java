package io.lepanto.operator.expression;

import io.lepanto.common.type.Representation;
import io.lepanto.common.type.Values;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.operator.function.Kernel;
import io.lepanto.operator.function.StatementContext;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tests whether a value is in a list that is fixed for the statement, by binary search. */
final class MembershipKernel implements Kernel {
  /** Returns the candidates, or null if the list itself is NULL. */
  @FunctionalInterface
  interface Source {
    @Nullable List<@Nullable Object> getCandidates(StatementContext context);
  }

  /** Up to this many longs are tested in one vectorizable pass each. */
  private static final int MAX_LINEAR_CANDIDATES = 16;

  private final Source source;
  private final ColumnVector sortedCandidates;
  private boolean hasNullCandidate;
  private @Nullable StatementContext cachedContext;

  MembershipKernel(Representation representation, Source source) {
    this.source = source;
    sortedCandidates = ColumnVector.create(representation);
  }

  @Override
  public void apply(ColumnVector[] arguments, ColumnVector result, StatementContext context) {
    loadCandidates(context);
    ColumnVector operand = arguments[0];
    boolean hasLongs =
        operand instanceof LongVector
            || (operand instanceof DecimalVector decimals
                && decimals.hasScaleOf((DecimalVector) sortedCandidates));
    if (hasLongs
        && !hasNullCandidate
        && sortedCandidates.getSize() > 0
        && sortedCandidates.getSize() <= MAX_LINEAR_CANDIDATES) {
      compareWithEach(getLongs(operand), (LongVector) result);
      Node.addNulls(operand, result);
      return;
    }
    long[] output = ((LongVector) result).getValues();
    boolean hasCandidates = hasNullCandidate || sortedCandidates.getSize() > 0;
    for (int row = 0; row < result.getSize(); row++) {
      boolean isFound =
          !operand.isNull(row) && sortedCandidates.getSize() > 0 && contains(operand, row);
      output[row] = isFound ? 1 : 0;
      if (operand.isNull(row) ? hasCandidates : hasNullCandidate && !isFound) {
        result.setNull(row);
      }
    }
  }

  private static long[] getLongs(ColumnVector vector) {
    return Objects.requireNonNull(vector.getComparableLongs());
  }

  private void compareWithEach(long[] values, LongVector result) {
    long[] output = result.getValues();
    int rowCount = result.getSize();
    Arrays.fill(output, 0, rowCount, 0);
    for (int index = 0; index < sortedCandidates.getSize(); index++) {
      long candidate = getLongs(sortedCandidates)[index];
      for (int row = 0; row < rowCount; row++) {
        long difference = values[row] ^ candidate;
        output[row] |= (~difference & (difference - 1)) >>> 63;
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing contents would cost more than it saves.
  private void loadCandidates(StatementContext context) {
    if (context == cachedContext) {
      return;
    }
    List<@Nullable Object> candidates = source.getCandidates(context);
    sortedCandidates.clear();
    if (candidates != null) {
      candidates.stream()
          .filter(Objects::nonNull)
          .sorted(Values::compare)
          .forEachOrdered(sortedCandidates::appendValue);
    }
    hasNullCandidate = candidates == null || sortedCandidates.getSize() < candidates.size();
    cachedContext = context;
  }

  /** Finds the last candidate that is not above the value, in a fixed number of steps. */
  private boolean contains(ColumnVector operand, int row) {
    int base = 0;
    for (int remaining = sortedCandidates.getSize(); remaining > 1; remaining -= remaining / 2) {
      int middle = base + remaining / 2;
      base = sortedCandidates.compareValues(middle, operand, row) <= 0 ? middle : base;
    }
    return sortedCandidates.compareValues(base, operand, row) == 0;
  }
}

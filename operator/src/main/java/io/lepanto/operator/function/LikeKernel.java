package io.lepanto.operator.function;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.sql.plan.Expression;
import java.util.Objects;

/**
 * The loop of LIKE and NOT LIKE. It compiles a pattern only when it differs from the previous one.
 */
final class LikeKernel implements Kernel {
  /** A shorter text is matched in about the time that reporting its work would take. */
  private static final int MAX_UNMETERED_LENGTH = 128;

  private final boolean isNegated;
  private final boolean isPatternInvariant;
  private ByteString patternText = ByteString.EMPTY;
  private LikePattern pattern = new LikePattern("");

  LikeKernel(Expression.Call call, boolean isNegated) {
    this.isNegated = isNegated;
    isPatternInvariant = Arguments.isInvariant(call.arguments().getLast());
  }

  @Override
  public void apply(ColumnVector[] arguments, ColumnVector result, StatementContext context) {
    BytesVector texts = (BytesVector) arguments[0];
    byte[] data = texts.getData();
    int[] starts = texts.getStarts();
    int[] lengths = texts.getLengths();
    long[] flags = ((LongVector) result).getValues();
    for (int row = 0; row < result.getSize(); row++) {
      if (row == 0 || !isPatternInvariant) {
        compilePattern((ByteString) Objects.requireNonNull(arguments[1].getValue(row)));
      }
      if (lengths[row] > MAX_UNMETERED_LENGTH) {
        WorkMeter.addWork(lengths[row] / Long.BYTES);
      }
      flags[row] = pattern.matches(data, starts[row], lengths[row]) == isNegated ? 0 : 1;
    }
  }

  private void compilePattern(ByteString text) {
    if (!text.equals(patternText)) {
      pattern = new LikePattern(text.decodeUtf8());
      patternText = text;
    }
  }
}

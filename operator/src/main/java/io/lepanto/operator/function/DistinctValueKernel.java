package io.lepanto.operator.function;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.StringPool;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Expression;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Calls a costly kernel once for each distinct value of its only varying argument, such as a date
 * or a pooled string, instead of once for each row. Its table lasts for one execution of a
 * statement. Once there are too many distinct values, it calls the kernel for every row.
 */
final class DistinctValueKernel implements Kernel {
  private static final int MIN_ROW_COUNT = 64;
  private static final int MAX_VALUE_COUNT = 8192;
  private static final long MAX_RESULT_BYTES = 1 << 20;
  private static final int SLOT_BITS = 14;
  private static final int TABLE_BYTES = 128 << 10;

  private final Kernel kernel;
  private final int varyingIndex;
  private final ColumnVector results;
  private final ColumnVector newResults;

  /** By hash, 1 plus an index in {@link #keys} and {@link #results}; 0 for a free slot. */
  private short[] slots = new short[0];

  private long[] keys = new long[0];
  private int[] resultIndexes = new int[0];
  private int[] newRows = new int[0];
  private @Nullable StatementContext lastContext;
  private @Nullable StringPool lastPool;
  private boolean isDisabled;

  private DistinctValueKernel(Kernel kernel, int varyingIndex, Representation representation) {
    this.kernel = kernel;
    this.varyingIndex = varyingIndex;
    results = ColumnVector.create(representation);
    newResults = ColumnVector.create(representation);
  }

  /** Returns {@code kernel}, which sees no NULLs, wrapped if {@code call} allows it. */
  static Kernel wrapKernel(Expression.Call call, Kernel kernel) {
    int[] varyingIndexes =
        IntStream.range(0, call.arguments().size())
            .filter(
                index ->
                    !(call.arguments().get(index) instanceof Expression.Constant
                        || call.arguments().get(index) instanceof Expression.Parameter))
            .toArray();
    return varyingIndexes.length == 1
            && call.function().volatility() != FunctionSignature.Volatility.VOLATILE
        ? new DistinctValueKernel(kernel, varyingIndexes[0], call.type().getRepresentation())
        : kernel;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Another instance means another execution or pool.
  public void apply(ColumnVector[] arguments, ColumnVector result, StatementContext context) {
    int rowCount = result.getSize();
    ColumnVector values = arguments[varyingIndex];
    StringPool pool = values instanceof BytesVector strings ? strings.getPool() : null;
    if (isDisabled
        || rowCount < MIN_ROW_COUNT
        || (pool == null && !(values instanceof LongVector))) {
      kernel.apply(arguments, result, context);
      return;
    }
    if (context != lastContext || pool != lastPool) {
      AllocationMeter.reserveBytes(this, slots.length == 0 ? TABLE_BYTES : 0);
      slots = new short[1 << SLOT_BITS];
      keys = new long[MAX_VALUE_COUNT];
      results.clear();
      lastPool = pool;
    }
    lastContext = null; // If the kernel fails, the table has keys without results.
    int newCount = findResults(values, rowCount);
    if (newCount < 0) {
      isDisabled = true;
      kernel.apply(arguments, result, context);
      return;
    }
    if (newCount > 0) {
      if (result instanceof BytesVector strings) {
        ((BytesVector) newResults).setSplitThreshold(strings.getSplitThreshold());
      }
      appendResults(arguments, newCount, context);
    }
    lastContext = context;
    result.clear();
    result.appendSelected(results, resultIndexes, 0, rowCount);
  }

  /**
   * Fills {@link #resultIndexes} and {@link #newRows}; returns the latter's size, or -1 if full.
   */
  private int findResults(ColumnVector values, int rowCount) {
    if (resultIndexes.length < rowCount) {
      resultIndexes = new int[rowCount];
      newRows = new int[rowCount];
    }
    long[] numbers = values instanceof LongVector longs ? longs.getValues() : null;
    int[] starts = values instanceof BytesVector strings ? strings.getStarts() : new int[0];
    int newCount = 0;
    for (int row = 0; row < rowCount; row++) {
      long key = numbers == null ? starts[row] : numbers[row];
      int slot = (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
      while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        int index = results.getSize() + newCount;
        if (index == MAX_VALUE_COUNT) {
          return -1;
        }
        keys[index] = key;
        slots[slot] = (short) (index + 1);
        newRows[newCount++] = row;
      }
      resultIndexes[row] = slots[slot] - 1;
    }
    return newCount;
  }

  private void appendResults(ColumnVector[] arguments, int newCount, StatementContext context) {
    ColumnVector[] newArguments = new ColumnVector[arguments.length];
    for (int index = 0; index < arguments.length; index++) {
      newArguments[index] = ColumnVector.create(arguments[index].getRepresentation());
      newArguments[index].gather(arguments[index], newRows, newCount);
    }

    newResults.reset(newCount);
    kernel.apply(newArguments, newResults, context);
    results.appendRange(newResults, 0, newCount);
    isDisabled = results.getRetainedBytes() > MAX_RESULT_BYTES;
  }
}

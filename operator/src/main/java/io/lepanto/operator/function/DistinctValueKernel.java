package io.lepanto.operator.function;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.common.vector.StringPool;
import io.lepanto.operator.Batches;
import io.lepanto.operator.hash.GroupTable;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Expression;
import java.util.List;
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

  /** Few results of few arguments are pooled, so that a grouping treats them as integers. */
  private static final int MAX_POOLED_RESULT_COUNT = 128;

  private static final int MAX_POOLED_VALUE_COUNT = 4096;

  private final Kernel kernel;
  private final int varyingIndex;
  private final ColumnVector results;
  private final ColumnVector newResults;

  /** Numbers the values in the order of {@link #results}. */
  private @Nullable GroupTable table;

  private int[] resultIndexes = new int[0];

  private @Nullable StatementContext lastContext;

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
            .filter(index -> !Arguments.isInvariant(call.arguments().get(index)))
            .toArray();
    return varyingIndexes.length == 1
            && call.function().volatility() != FunctionSignature.Volatility.VOLATILE
        ? new DistinctValueKernel(kernel, varyingIndexes[0], call.type().getRepresentation())
        : kernel;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Another instance means another execution.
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
    if (context != lastContext || table == null) {
      table = new GroupTable(List.of(values.getRepresentation()));
      results.clear();
    }
    lastContext = null; // If the kernel fails, the table has keys without results.
    long previousBytes = table.getRetainedBytes();
    resultIndexes = Batches.ensureLength(resultIndexes, rowCount);
    table.findOrAddGroups(new RowBatch(new ColumnVector[] {values}, rowCount), resultIndexes);
    AllocationMeter.reserveBytes(table, Math.max(0, table.getRetainedBytes() - previousBytes));
    int newCount = table.getGroupCount() - results.getSize();
    if (table.getGroupCount() > MAX_VALUE_COUNT) {
      table = null;
      isDisabled = true;
      kernel.apply(arguments, result, context);
      return;
    }
    if (newCount > 0) {
      if (result instanceof BytesVector strings) {
        ((BytesVector) newResults).setSplitThreshold(strings.getSplitThreshold());
      }
      appendResults(arguments, table.getGroupKeys().getColumn(0), newCount, context);
    }
    lastContext = context;
    result.clear();
    result.appendSelected(results, resultIndexes, 0, rowCount);
  }

  @Override
  public Kernel withoutResultCache() {
    return kernel;
  }

  private void appendResults(
      ColumnVector[] arguments, ColumnVector values, int newCount, StatementContext context) {
    ColumnVector[] newArguments = new ColumnVector[arguments.length];
    for (int index = 0; index < arguments.length; index++) {
      newArguments[index] = ColumnVector.create(arguments[index].getRepresentation());
      if (index == varyingIndex) {
        newArguments[index].appendRange(values, results.getSize(), newCount);
      } else {
        newArguments[index].gather(arguments[index], Batches.getIdentity(newCount), newCount);
      }
    }

    newResults.reset(newCount);
    kernel.apply(newArguments, newResults, context);
    if (newResults instanceof BytesVector strings
        && (results.getSize() == 0 || ((BytesVector) results).getPool() != null)
        && results.getSize() + newCount <= MAX_POOLED_VALUE_COUNT) {
      strings.tryPoolValues(MAX_POOLED_RESULT_COUNT);
    }
    results.appendRange(newResults, 0, newCount);
    isDisabled = results.getRetainedBytes() > MAX_RESULT_BYTES;
  }
}

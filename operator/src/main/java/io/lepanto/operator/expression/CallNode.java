package io.lepanto.operator.expression;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.function.Kernel;
import io.lepanto.operator.function.StatementContext;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the kernel of a function or cast, and hides NULL rows from it as it requires. */
final class CallNode extends Node {
  private final Node[] operands;
  private final Kernel kernel;
  private final Kernel.NullHandling nullHandling;
  private final ColumnVector[] arguments;
  private final ColumnVector result;
  private @Nullable RowBatch nonNullArguments;
  private final ColumnVector nonNullResult;
  private int[] positions = new int[0];

  CallNode(
      List<Node> operands,
      Kernel kernel,
      Kernel.NullHandling nullHandling,
      Representation representation,
      BufferAllocator buffers) {
    this.operands = operands.toArray(Node[]::new);
    // The memory of a wide expression must not grow with its number of calls.
    this.kernel = buffers.isSharing() ? kernel.withoutResultCache() : kernel;
    this.nullHandling = nullHandling;
    arguments = new ColumnVector[operands.size()];
    result = buffers.allocateVector(representation);
    nonNullResult = buffers.allocateVector(representation);
  }

  @Override
  ColumnVector evaluate(Frame frame, int[] rows, int count) {
    boolean mayHaveNulls = false;
    for (int index = 0; index < operands.length; index++) {
      arguments[index] = operands[index].evaluate(frame, rows, count);
      mayHaveNulls |= arguments[index].mayHaveNulls();
    }
    WorkMeter.addWork((long) count * operands.length);
    result.reset(count);
    try {
      applyKernel(frame.context(), mayHaveNulls, count);
    } catch (DatabaseException error) {
      frame.context().throwOrDeferError(error);
      result.fill(null, count);
    }
    return result;
  }

  private void applyKernel(StatementContext context, boolean mayHaveNulls, int count) {
    if (!mayHaveNulls || nullHandling == Kernel.NullHandling.VISIBLE) {
      kernel.apply(arguments, result, context);
      return;
    }
    for (ColumnVector argument : arguments) {
      addNulls(argument, result);
    }
    if (nullHandling == Kernel.NullHandling.REMOVED || !applySpeculatively(context)) {
      applyToNonNullRows(context, count);
    }
  }

  private boolean applySpeculatively(StatementContext context) {
    try {
      kernel.apply(arguments, result, context);
      return true;
    } catch (DatabaseException _) {
      return false;
    }
  }

  private void applyToNonNullRows(StatementContext context, int count) {
    if (positions.length < count) {
      AllocationMeter.reserveBytes(this, (long) Integer.BYTES * (count - positions.length));
      positions = new int[count];
    }
    boolean[] nulls = result.getNulls();
    int nonNullCount = 0;
    for (int index = 0; index < count; index++) {
      positions[nonNullCount] = index;
      nonNullCount += nulls[index] ? 0 : 1;
    }
    if (nonNullCount == 0) {
      return;
    }
    RowBatch allArguments = new RowBatch(arguments, count);
    if (nonNullArguments == null) {
      nonNullArguments = RowBatch.create(allArguments.getRepresentations());
    }
    nonNullArguments.gather(allArguments, positions, nonNullCount);
    ColumnVector[] vectors = new ColumnVector[arguments.length];
    Arrays.setAll(vectors, nonNullArguments::getColumn);
    nonNullResult.reset(nonNullCount);
    kernel.apply(vectors, nonNullResult, context);
    result.scatter(nonNullResult, positions);
  }
}

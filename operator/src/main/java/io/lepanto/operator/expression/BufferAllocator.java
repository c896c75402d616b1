package io.lepanto.operator.expression;

import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Assigns buffers to the nodes of an expression. CASE, COALESCE, AND and OR consume each operand
 * before they evaluate the next, so their operands can all use the same buffers. The memory of an
 * expression then follows its depth and not its width.
 */
final class BufferAllocator {
  /** Up to this many operands keep their own buffers, in which constants are filled only once. */
  private static final int MAX_UNSHARED_OPERAND_COUNT = 64;

  /** The kinds of buffers are the vectors of each representation, and then the subsets. */
  private static final int SUBSET_KIND = Representation.values().length;

  private final List<List<Object>> buffersByKind =
      Stream.<List<Object>>generate(ArrayList::new).limit(SUBSET_KIND + 1L).toList();
  private int[] usedCounts = new int[SUBSET_KIND + 1];
  private int sharingDepth;
  private final List<Runnable> releaseActions = new ArrayList<>();

  /** Returns whether other nodes may overwrite the buffers that are allocated now. */
  boolean isSharing() {
    return sharingDepth > 0;
  }

  ColumnVector allocateVector(Representation representation) {
    return (ColumnVector)
        allocateBuffer(representation.ordinal(), () -> ColumnVector.create(representation));
  }

  LongVector allocateLongVector() {
    return (LongVector) allocateVector(Representation.LONG);
  }

  RowSubset allocateSubset() {
    return (RowSubset) allocateBuffer(SUBSET_KIND, RowSubset::new);
  }

  BytesVector[] listBytesVectors() {
    return buffersByKind.get(Representation.BYTES.ordinal()).stream()
        .map(BytesVector.class::cast)
        .toArray(BytesVector[]::new);
  }

  void addReleaseAction(Runnable action) {
    releaseActions.add(action);
  }

  /** Returns the actions that drop the large buffers and values of all nodes. */
  Runnable[] listReleaseActions() {
    return Stream.concat(
            releaseActions.stream(),
            Stream.of(listBytesVectors()).<Runnable>map(vector -> vector::releaseLargeData))
        .toArray(Runnable[]::new);
  }

  /** Compiles {@code operands}, of whose results at most one is in use at any time. */
  <T> List<Node> compileExclusive(List<T> operands, Function<T, Node> compiler) {
    if (operands.size() <= MAX_UNSHARED_OPERAND_COUNT && !isSharing()) {
      return operands.stream().map(compiler).toList();
    }
    int[] startCounts = usedCounts;
    int[] endCounts = startCounts.clone();
    List<Node> nodes = new ArrayList<>(operands.size());
    sharingDepth++;
    for (T operand : operands) {
      usedCounts = startCounts.clone();
      nodes.add(compiler.apply(operand));
      Arrays.setAll(endCounts, kind -> Math.max(endCounts[kind], usedCounts[kind]));
    }
    sharingDepth--;
    usedCounts = endCounts;
    return nodes;
  }

  private Object allocateBuffer(int kind, Supplier<Object> factory) {
    List<Object> buffers = buffersByKind.get(kind);
    if (usedCounts[kind] == buffers.size()) {
      buffers.add(factory.get());
    }
    return buffers.get(usedCounts[kind]++);
  }
}

package io.lepanto.operator.window;

import io.lepanto.common.type.Representation;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;
import io.lepanto.operator.Columns;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.aggregate.AggregationSpecification;
import io.lepanto.operator.aggregate.FilteredAccumulator;
import io.lepanto.operator.memory.MemoryReservation;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.WindowCall;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an aggregate over any frames with a segment tree of its states. A frame merges a
 * logarithmic number of nodes, from left to right, and consecutive equal frames share one result.
 */
final class FrameAggregator {
  private static final int FAN_OUT = 4;
  private static final Set<String> ADDITIVE_FUNCTIONS = Set.of("count", "sum", "$sum0");
  private static final int BATCH_SIZE = RowBatch.TARGET_ROW_COUNT;

  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final FilteredAccumulator accumulator;

  /** The states of all levels, starting with one for each row. */
  private final RowBatch nodes;

  /** For each level, the index of its first node. */
  private final int[] levelStarts = new int[Integer.SIZE];

  /** The first of the states of the rows before each node of level 1, or -1 if there are none. */
  private int prefixStart = -1;

  private int levelCount = 1;

  private final RowBatch scratch;
  private final int[] pendingNodes;
  private final int[] pendingGroups;
  private int pendingCount;

  private FrameAggregator(
      OperatorContext context,
      MemoryReservation reservation,
      FilteredAccumulator accumulator,
      int rowCount) {
    this.context = context;
    this.reservation = reservation;
    this.accumulator = accumulator;
    nodes = RowBatch.create(accumulator.getStateRepresentations());
    scratch = RowBatch.create(accumulator.getStateRepresentations());
    pendingNodes = new int[Math.min(BATCH_SIZE, rowCount * FAN_OUT)];
    pendingGroups = new int[pendingNodes.length];
  }

  static boolean isAggregate(WindowCall call) {
    return call.function().kind() == FunctionSignature.Kind.AGGREGATE;
  }

  /** Returns an accumulator for each aggregate call of {@code node}. */
  static List<FilteredAccumulator> createAccumulators(PlanNode.Window node) {
    return node.calls().stream()
        .filter(FrameAggregator::isAggregate)
        .map(call -> createAccumulator(node, call))
        .toList();
  }

  static FilteredAccumulator createAccumulator(PlanNode.Window node, WindowCall call) {
    List<Column> columns = node.input().getOutputs();
    return new FilteredAccumulator(
        Columns.getRepresentations(columns),
        new AggregationSpecification.Call(
            call.function(),
            call.arguments().stream().map(Column::type).toList(),
            Columns.findIndexes(columns, call.arguments()),
            call.filter() == null
                ? AggregationSpecification.NO_FILTER
                : Columns.findIndex(columns, call.filter()),
            false,
            List.of()));
  }

  /** Returns the result of {@code call} for each target of {@code block}. */
  static ColumnVector aggregateFrames(
      OperatorContext context,
      MemoryReservation reservation,
      PlanNode.Window node,
      WindowBlock block,
      WindowCall call) {
    FrameAggregator aggregator =
        new FrameAggregator(
            context, reservation, createAccumulator(node, call), block.getRows().getRowCount());
    WindowBlock.Frames frames = block.computeFrames(call.frame());
    aggregator.appendLeaves(block, call);
    ColumnVector sums =
        isExactSum(call) ? sumByPrefixes(aggregator.nodes.getColumn(0), frames) : null;
    if (sums != null) {
      return sums;
    }
    int maxFrameSize = 0;
    for (int target = 0; target < frames.starts().length; target++) {
      maxFrameSize = Math.max(maxFrameSize, frames.ends()[target] - frames.starts()[target]);
    }
    aggregator.buildTree(maxFrameSize);
    if (aggregator.isRunningTotal(frames)) {
      aggregator.appendPrefixes(block.getRows().getRowCount());
    }
    return aggregator.computeResults(frames, call.output().type().getRepresentation());
  }

  /**
   * Returns whether the state of {@code call} is its result, and states merge by exact addition.
   */
  private static boolean isExactSum(WindowCall call) {
    TypeKind kind = call.output().type().kind();
    return ADDITIVE_FUNCTIONS.contains(call.function().name())
        && (kind == TypeKind.BIGINT || kind == TypeKind.NUMERIC);
  }

  /** Returns each sum as a difference of prefix sums, or null if those might not fit a long. */
  private static @Nullable ColumnVector sumByPrefixes(
      ColumnVector leaves, WindowBlock.Frames frames) {
    long[] addends = leaves.getComparableLongs();
    if (addends == null) {
      return null;
    }
    int leafCount = leaves.getSize();
    long[] prefixSums = new long[leafCount + 1];
    int[] prefixCounts = new int[leafCount + 1];
    long overflowBits = 0;
    for (int leaf = 0; leaf < leafCount; leaf++) {
      int count = leaves.isNull(leaf) ? 0 : 1;
      long addend = addends[leaf] * count;
      long sum = prefixSums[leaf] + addend;
      overflowBits |= (sum ^ (sum >> 63)) | (addend ^ (addend >> 63));
      prefixSums[leaf + 1] = sum;
      prefixCounts[leaf + 1] = prefixCounts[leaf] + count;
    }
    if (overflowBits >>> (Long.SIZE - 2) != 0) {
      return null;
    }
    int[] starts = frames.starts();
    int[] ends = frames.ends();
    ColumnVector results = ColumnVector.create(leaves.getRepresentation());
    results.reset(starts.length);
    if (leaves instanceof DecimalVector decimals) {
      ((DecimalVector) results).resetCompact(starts.length, decimals.getScale());
    }
    long[] sums = Objects.requireNonNull(results.getComparableLongs());
    // An empty frame has the result of no rows, which differs between the functions.
    for (int target = 0; target < starts.length; target++) {
      if (starts[target] == ends[target]) {
        return null;
      }
      sums[target] = prefixSums[ends[target]] - prefixSums[starts[target]];
      if (prefixCounts[ends[target]] == prefixCounts[starts[target]]) {
        results.setNull(target);
      }
    }
    return results;
  }

  /** The leaf of a summary row is the state of its whole piece. */
  private void appendLeaves(WindowBlock block, WindowCall call) {
    int rowCount = block.getRows().getRowCount();
    accumulator.growTo(rowCount);
    accumulator.addRows(Batches.getIdentity(rowCount), block.getRows(), false);
    appendLevel(rowCount);
    WindowBlock.Summaries summaries = block.getSummaries();
    if (summaries != null) {
      RowBatch states = Objects.requireNonNull(summaries.states().get(call));
      for (int column = 0; column < states.getColumnCount(); column++) {
        for (int index = 0; index < states.getRowCount(); index++) {
          nodes
              .getColumn(column)
              .copyValue(summaries.rowIndexes()[index], states.getColumn(column), index);
        }
      }
    }
  }

  private void buildTree(int maxFrameSize) {
    int nodeCount = nodes.getRowCount();
    for (int level = 1, span = FAN_OUT; span <= maxFrameSize; level++, span *= FAN_OUT) {
      nodeCount /= FAN_OUT;
      accumulator.growTo(nodeCount);
      for (int child = 0; child < nodeCount * FAN_OUT; child++) {
        mergeNode(child / FAN_OUT, levelStarts[level - 1] + child);
      }
      flushMerges();
      levelStarts[level] = nodes.getRowCount();
      levelCount++;
      appendLevel(nodeCount);
    }
  }

  /** Returns whether many different frames begin at the first row, and their states are small. */
  private boolean isRunningTotal(WindowBlock.Frames frames) {
    int[] ends = frames.ends();
    return levelCount > 2
        && !nodes.getRepresentations().contains(Representation.BYTES)
        && Arrays.equals(frames.starts(), new int[ends.length])
        && ends[ends.length - 1] - ends[0] > ends.length / 2;
  }

  /** Derives the prefixes of each level from those of the level above, down to level 1. */
  private void appendPrefixes(int rowCount) {
    for (int level = levelCount - 1; level > 0; level--) {
      int prefixCount = rowCount / Math.powExact(FAN_OUT, level) + 1;
      accumulator.growTo(prefixCount);
      for (int end = 0; end < prefixCount; end++) {
        mergePrefix(end, level, end);
      }
      flushMerges();
      prefixStart = nodes.getRowCount();
      appendLevel(prefixCount);
    }
  }

  /** Merges the nodes before {@code end}, using the prefixes of the next level if it has any. */
  private void mergePrefix(int group, int level, int end) {
    int start = 0;
    if (prefixStart >= 0) {
      mergeNode(group, prefixStart + end / FAN_OUT);
      start = end / FAN_OUT * FAN_OUT;
    }
    for (int node = start; node < end; node++) {
      mergeNode(group, levelStarts[level] + node);
    }
  }

  private void appendLevel(int nodeCount) {
    RowBatch states = RowBatch.create(accumulator.getStateRepresentations());
    accumulator.writeStates(0, nodeCount, states);
    nodes.appendRange(states, 0, nodeCount);
    accumulator.clear();
  }

  private ColumnVector computeResults(WindowBlock.Frames frames, Representation representation) {
    int[] starts = frames.starts();
    int[] ends = frames.ends();
    ColumnVector distinctResults = ColumnVector.create(representation);
    int[] resultIndexes = new int[starts.length];
    int groupCount = 0;
    for (int row = 0; row < starts.length; row++) {
      if (row == 0 || starts[row] != starts[row - 1] || ends[row] != ends[row - 1]) {
        if (groupCount == BATCH_SIZE) {
          appendResults(groupCount, distinctResults);
          groupCount = 0;
        }
        if (groupCount++ == 0) {
          accumulator.growTo(Math.min(BATCH_SIZE, starts.length - row));
        }
        if (prefixStart >= 0) {
          mergePrefix(groupCount - 1, 0, ends[row]);
        } else {
          mergeRange(groupCount - 1, 0, starts[row], ends[row]);
        }
      }
      resultIndexes[row] = distinctResults.getSize() + groupCount - 1;
    }
    appendResults(groupCount, distinctResults);
    ColumnVector results = ColumnVector.create(representation);
    results.gather(distinctResults, resultIndexes, resultIndexes.length);
    return results;
  }

  private void appendResults(int groupCount, ColumnVector target) {
    flushMerges();
    ColumnVector results = ColumnVector.create(target.getRepresentation());
    accumulator.writeResults(0, groupCount, results);
    accumulator.clear();
    if (results instanceof BytesVector) {
      // Concatenating aggregates can need memory that is quadratic in the size of a partition.
      Window.reserveBytes(reservation, results.getSizeInBytes());
    }
    target.appendRange(results, 0, groupCount);
  }

  /** Merges the nodes {@code [start, end)} of a level, using their parents where possible. */
  private void mergeRange(int group, int level, int start, int end) {
    int parentStart = Math.ceilDiv(start, FAN_OUT);
    int parentEnd = end / FAN_OUT;
    if (parentStart < parentEnd) {
      for (int node = start; node < parentStart * FAN_OUT; node++) {
        mergeNode(group, levelStarts[level] + node);
      }
      mergeRange(group, level + 1, parentStart, parentEnd);
      start = parentEnd * FAN_OUT;
    }
    for (int node = start; node < end; node++) {
      mergeNode(group, levelStarts[level] + node);
    }
  }

  private void mergeNode(int group, int node) {
    pendingGroups[pendingCount] = group;
    pendingNodes[pendingCount] = node;
    if (++pendingCount == pendingNodes.length) {
      flushMerges();
    }
  }

  private void flushMerges() {
    context.checkpoint();
    scratch.gather(nodes, pendingNodes, pendingCount);
    if (scratch.getColumn(0) instanceof BytesVector states) {
      Window.checkAvailableBytes(
          reservation, accumulator.getRetainedBytes() + 2 * states.getSizeInBytes());
    }
    accumulator.mergeStates(pendingGroups, scratch);
    pendingCount = 0;
  }
}

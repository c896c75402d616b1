package io.lepanto.operator.join;

import static io.lepanto.operator.join.JoinTable.NO_ROW;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.simd.Selections;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.Batches;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.hash.KeyVerifier;
import io.lepanto.operator.hash.Keys;
import io.lepanto.sql.plan.JoinType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Probes a {@link JoinTable} for one driver.
 *
 * <p>A batch becomes pairs of a probe row and a build row, at most one batch of pairs at a time.
 * The pairs that pass the condition are emitted or only recorded, according to the join type.
 */
final class JoinProbe extends ForwardingConsumer {
  private static final int MIN_INTERLEAVED_CHAIN_COUNT = 128;

  private final OperatorContext context;
  private final JoinTable table;
  private final JoinType type;
  private final JoinSpecification specification;
  private final boolean emitsPairs;
  private final int[] keyColumns;
  private final JoinProjection output;
  private final KeyVerifier verifier;
  private final @Nullable Residual residual;
  private final JoinTable.Scratch scratch = new JoinTable.Scratch();

  /** For each probe row, the first row of its chain. */
  private int[] heads = new int[0];

  /** For each probe row, a negative value until it has a match. */
  private int[] matches = new int[0];

  private int[] probeRows = new int[0];
  private int[] buildRows = new int[0];
  private int[] selection = new int[0];

  /** Whether all rows of the current batch have the same key. */
  private boolean isOneKey;

  private record Residual(JoinProjection input, JoinSpecification.RowPredicate predicate) {}

  JoinProbe(
      OperatorContext context,
      JoinSpecification specification,
      JoinTable table,
      BatchConsumer downstream) {
    super(downstream);
    this.context = context;
    this.table = table;
    this.specification = specification;
    type = specification.type();
    emitsPairs = type.emitsLeftColumns() && type.emitsRightColumns();
    keyColumns = specification.getProbeKeyColumns();
    verifier = new KeyVerifier(table.getKeyRows().getRepresentations());
    List<Representation> probeRepresentations = specification.probeRepresentations();
    output =
        new JoinProjection(specification.outputColumns(), probeRepresentations, table.getRows());
    JoinSpecification.Condition condition = specification.condition();
    residual =
        condition == null
            ? null
            : new Residual(
                new JoinProjection(condition.columns(), probeRepresentations, table.getRows()),
                condition.predicates().get());
  }

  @Override
  public void accept(RowBatch batch) {
    startBatch(batch.getRowCount());
    matchRows(batch);
    emitProbeRows(batch);
  }

  /**
   * Probes a table that holds only one block of the build side.
   *
   * @param matchedRows the rows of {@code batch} that matched an earlier block; it is updated
   */
  void probeBlock(RowBatch batch, BitSet matchedRows, boolean isLastBlock) {
    if (type == JoinType.INNER) {
      accept(batch);
      return;
    }
    startBatch(batch.getRowCount());
    matchedRows.stream().forEach(row -> matches[row] = 0);
    matchRows(batch);
    for (int row = 0; row < batch.getRowCount(); row++) {
      matchedRows.set(row, matches[row] >= 0);
    }
    if (isLastBlock) {
      emitProbeRows(batch);
    }
  }

  private void startBatch(int rowCount) {
    int pairCapacity =
        table.hasDuplicates() ? Math.max(rowCount, RowBatch.TARGET_ROW_COUNT) : rowCount;
    heads = Batches.ensureLength(heads, rowCount);

    probeRows = Batches.ensureLength(probeRows, pairCapacity);
    buildRows = Batches.ensureLength(buildRows, pairCapacity);
    if (type != JoinType.INNER || residual != null) {
      selection = Batches.ensureLength(selection, pairCapacity);
    }
    if (type != JoinType.INNER) {
      matches = Batches.ensureLength(matches, rowCount);
      Arrays.fill(matches, 0, rowCount, NO_ROW);
    }
  }

  private void matchRows(RowBatch batch) {
    int rowCount = batch.getRowCount();
    RangeIndex ranges =
        keyColumns.length == 0 ? table.findRangeIndex(specification, rowCount) : null;
    if (ranges != null) {
      matchRanges(batch, ranges);
      return;
    }
    RowBatch keys = batch.selectColumns(keyColumns);
    isOneKey = table.findHeads(keys, heads, scratch);
    if (!table.hasExactWords() && !table.hasCollisions()) {
      removeFalseHeads(keys);
    }
    boolean isDecidedByHead = residual == null && !table.hasCollisions();
    if (isDecidedByHead && !type.emitsRightColumns()) {
      for (int row = 0; row < rowCount; row++) {
        matches[row] &= heads[row];
      }
    } else if (isDecidedByHead && !type.emitsLeftColumns()) {
      markChains(rowCount);
    } else if (table.hasDuplicates()) {
      matchChains(batch);
    } else if (!ArrayKernels.hasNegative(heads, isOneKey ? 1 : rowCount)) {
      matchPairs(batch, Batches.getIdentity(rowCount), heads, rowCount, true);
    } else {
      matchPairs(batch, probeRows, buildRows, pairHeads(rowCount), false);
    }
  }

  private void matchRanges(RowBatch batch, RangeIndex ranges) {
    int[] pairCount = {0};
    ranges.findCandidates(
        batch,
        (buildRow, sortedRows, start, end) -> {
          for (int index = start; index < end; index++) {
            if (type.emitsRightColumns() || matches[sortedRows[index]] < 0) {
              probeRows[pairCount[0]] = sortedRows[index];
              buildRows[pairCount[0]++] = buildRow;
            }
            if (pairCount[0] == RowBatch.TARGET_ROW_COUNT) {
              matchPairs(batch, probeRows, buildRows, isSatisfied() ? 0 : pairCount[0], false);
              pairCount[0] = 0;
              context.checkpoint();
            }
          }
        });
    matchPairs(batch, probeRows, buildRows, pairCount[0], false);
  }

  private int pairHeads(int rowCount) {
    int pairCount = Selections.selectNonNegative(heads, rowCount, probeRows);
    Batches.gatherInts(heads, probeRows, pairCount, buildRows);
    return pairCount;
  }

  /** Removes the chains that have the hash but not the key of their probe row. */
  private void removeFalseHeads(RowBatch keys) {
    int pairCount = pairHeads(keys.getRowCount());
    if (!verifier.areAllEqual(keys, probeRows, table.getKeyRows(), buildRows, pairCount)) {
      for (int pair = 0; pair < pairCount; pair++) {
        if (!Keys.areEqual(keys, probeRows[pair], table.getKeyRows(), buildRows[pair])) {
          heads[probeRows[pair]] = NO_ROW;
        }
      }
    }
  }

  /** Marks whole chains. The driver that marks a head first also marks the rest of its chain. */
  private void markChains(int rowCount) {
    boolean[] isMatched = table.getMatchFlags();
    int[] nextRows = table.getNextRows();
    int pairCount = pairHeads(rowCount);
    for (int pair = 0; pair < pairCount; pair++) {
      if (!isMatched[buildRows[pair]]) {
        for (int buildRow = buildRows[pair]; buildRow != NO_ROW; buildRow = nextRows[buildRow]) {
          isMatched[buildRow] = true;
        }
      }
    }
  }

  private void matchChains(RowBatch batch) {
    int[] nextRows = table.getNextRows();
    boolean stopsAtFirstMatch = !type.emitsRightColumns();
    if (!emitsPairs) {
      advanceChainsTogether(batch, stopsAtFirstMatch);
    }
    int pairCount = 0;
    for (int row = 0; row < batch.getRowCount(); row++) {
      for (int buildRow = heads[row]; buildRow != NO_ROW; buildRow = nextRows[buildRow]) {
        probeRows[pairCount] = row;
        buildRows[pairCount] = buildRow;
        if (++pairCount == RowBatch.TARGET_ROW_COUNT) {
          matchPairs(batch, probeRows, buildRows, pairCount, false);
          pairCount = 0;
          context.checkpoint();
          if (isSatisfied()) {
            return;
          }
          if (stopsAtFirstMatch && matches[row] >= 0) {
            break;
          }
        }
      }
    }
    matchPairs(batch, probeRows, buildRows, pairCount, false);
  }

  /** Takes one step along every chain while many remain, so that their cache misses overlap. */
  private void advanceChainsTogether(RowBatch batch, boolean stopsAtFirstMatch) {
    int[] nextRows = table.getNextRows();
    int rowCount = batch.getRowCount();
    for (int pairCount; (pairCount = pairHeads(rowCount)) >= MIN_INTERLEAVED_CHAIN_COUNT; ) {
      for (int pair = 0; pair < pairCount; pair++) {
        heads[probeRows[pair]] = nextRows[buildRows[pair]];
      }
      matchPairs(batch, probeRows, buildRows, pairCount, false);
      if (stopsAtFirstMatch) {
        for (int row = 0; row < rowCount; row++) {
          heads[row] |= ~matches[row] >> 31;
        }
      }
      context.checkpoint();
    }
  }

  /** If {@code isWholeBatch}, pair i has probe row i, and every probe row has a pair. */
  private void matchPairs(
      RowBatch batch,
      int[] pairProbeRows,
      int[] pairBuildRows,
      int pairCount,
      boolean isWholeBatch) {
    if (table.hasCollisions()) {
      pairCount =
          removeFalsePairs(
              batch.selectColumns(keyColumns), pairProbeRows, pairBuildRows, pairCount);
    }
    if (residual != null && pairCount > 0) {
      RowBatch pairs =
          projectPairs(
              residual.input(),
              batch,
              isWholeBatch ? null : pairProbeRows,
              pairBuildRows,
              pairCount);
      int selectedCount = residual.predicate().selectRows(pairs, selection);
      if (selectedCount < pairCount) {
        Batches.gatherInts(pairProbeRows, selection, selectedCount, probeRows);
        Batches.gatherInts(pairBuildRows, selection, selectedCount, buildRows);
        pairProbeRows = probeRows;
        pairBuildRows = buildRows;
        pairCount = selectedCount;
        isWholeBatch = false;
      }
    }
    if (type != JoinType.INNER) {
      recordMatches(pairProbeRows, pairBuildRows, pairCount);
    }
    if (emitsPairs && pairCount > 0) {
      downstream.accept(
          projectPairs(
              output, batch, isWholeBatch ? null : pairProbeRows, pairBuildRows, pairCount));
    }
  }

  private RowBatch projectPairs(
      JoinProjection projection,
      RowBatch batch,
      int @Nullable [] pairProbeRows,
      int[] pairBuildRows,
      int pairCount) {
    RowBatch pairs = projection.projectRows(batch, pairProbeRows, pairBuildRows, pairCount);
    if (isOneKey && !table.hasDuplicates()) {
      projection.setOnlyBuildRow(pairBuildRows[0]);
    }
    return pairs;
  }

  private int removeFalsePairs(
      RowBatch keys, int[] pairProbeRows, int[] pairBuildRows, int pairCount) {
    int equalCount = 0;
    for (int pair = 0; pair < pairCount; pair++) {
      if (Keys.areEqual(keys, pairProbeRows[pair], table.getKeyRows(), pairBuildRows[pair])) {
        pairProbeRows[equalCount] = pairProbeRows[pair];
        pairBuildRows[equalCount++] = pairBuildRows[pair];
      }
    }
    return equalCount;
  }

  private void recordMatches(int[] pairProbeRows, int[] pairBuildRows, int pairCount) {
    for (int pair = 0; pair < pairCount; pair++) {
      if (type == JoinType.SINGLE && matches[pairProbeRows[pair]] >= 0) {
        throw new DatabaseException(
            SqlState.CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression");
      }
      matches[pairProbeRows[pair]] = 0;
    }
    if (type.tracksRightMatches()) {
      boolean[] isMatched = table.getMatchFlags();
      for (int pair = 0; pair < pairCount; pair++) {
        // Reading first keeps the cache line of a hot row shared between cores.
        if (!isMatched[pairBuildRows[pair]]) {
          isMatched[pairBuildRows[pair]] = true;
        }
      }
    }
  }

  /** Emits the rows that depend on whether a probe row had any match. */
  private void emitProbeRows(RowBatch batch) {
    int rowCount = batch.getRowCount();
    if (type == JoinType.MARK) {
      downstream.accept(output.projectMarkedRows(batch, matches));
    } else if (type == JoinType.SEMI || type.keepsUnmatchedLeftRows()) {
      int count =
          type == JoinType.SEMI
              ? Selections.selectNonNegative(matches, rowCount, selection)
              : Selections.selectNegative(matches, rowCount, selection);
      if (count > 0 && !isSatisfied()) {
        downstream.accept(
            output.projectRows(batch, count == rowCount ? null : selection, null, count));
      }
    }
  }
}

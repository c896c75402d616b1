package io.lepanto.dataflow.join;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.distribution.Distribution.Fixed;
import io.lepanto.dataflow.distribution.Distribution.Layout;
import io.lepanto.dataflow.exchange.Exchange;
import io.lepanto.dataflow.scan.ScanFilter;
import io.lepanto.dataflow.task.TaskState;
import io.lepanto.operator.BatchSink;
import io.lepanto.operator.Columns;
import io.lepanto.operator.RowBuffer;
import io.lepanto.operator.aggregate.AggregationSpecification;
import io.lepanto.operator.aggregate.HashAggregation;
import io.lepanto.operator.filter.RuntimeFilter;
import io.lepanto.operator.join.RangeIndex;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.JoinKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the run-time filters of a join's build keys. A node builds a filter alone if it has every
 * key that its scan can meet. Otherwise each node builds the piece for the keys that hash to it and
 * broadcasts that, so the pieces are never merged and each node receives the filter once.
 */
final class JoinFilters {
  /** Above this, the pieces of a filter (under 2 bytes a key) are not shared. */
  private static final long MAX_SHARED_KEY_COUNT = 16 << 20;

  /** The query memory that each key of a shared filter needs while its pieces are combined. */
  private static final int MEMORY_BYTES_PER_SHARED_KEY = 8;

  /** Every node receives all keys, so its own scan must have this many rows for each. */
  private static final int MIN_LOCAL_ROWS_PER_SHARED_KEY = 4;

  /** Keys are repartitioned for a filter only if the scan has this many rows for each. */
  private static final int MIN_ROWS_PER_MOVED_KEY = 16;

  /** A larger build side of a join without keys is not copied to derive ranges. */
  private static final int MAX_RANGE_INPUT_BYTES = 1 << 20;

  /** A piece travels in parts of this size, so that flow control applies to it. */
  private static final int PART_BYTES = 32 << 10;

  private static final List<Representation> PART_REPRESENTATIONS =
      List.of(Representation.LONG, Representation.LONG, Representation.BYTES);

  private final TaskState task;
  private final PlanNode.Join join;
  private final BuildSide build;

  JoinFilters(TaskState task, PlanNode.Join join, BuildSide build) {
    this.task = task;
    this.join = join;
    this.build = build;
  }

  /** Returns the filters that the scans of the probe side may ask for. */
  List<ScanFilter> offerFilters(LocalJoins joins) {
    if (!task.getOptions().usesRuntimeFilters() || join.type().keepsUnmatchedLeftRows()) {
      return List.of();
    }
    if (join.keys().isEmpty()) {
      return join.condition() == null ? List.of() : offerRanges(joins);
    }
    if (build.getDistribution() == Fixed.REPLICATED) {
      return join.keys().stream().map(key -> offerFilter(List.of(key))).toList();
    }
    return List.of(
        offerFilter(Objects.requireNonNullElse(build.matchKeys(join.keys()), join.keys())));
  }

  /** Offers the ranges that the condition allows, if this node has all of a small build side. */
  private List<ScanFilter> offerRanges(LocalJoins joins) {
    if (build.getDistribution() == Fixed.REPLICATED) {
      return deriveRanges(joins, build.getRows());
    }
    if (!build.getSize().hasRows()) {
      return List.of();
    }
    try (RowBuffer allRows = build.copyAllRows()) {
      return deriveRanges(joins, allRows);
    }
  }

  private List<ScanFilter> deriveRanges(LocalJoins joins, RowBuffer allRows) {
    if (allRows.getRowCount() > RowBatch.TARGET_ROW_COUNT
        || allRows.getSizeInBytes() > MAX_RANGE_INPUT_BYTES) {
      return List.of();
    }
    RowBatch rows = RowBatch.create(allRows.getRepresentations());
    allRows.replayInOrder(new BatchSink(batch -> rows.appendRange(batch, 0, batch.getRowCount())));
    List<Column> probeColumns = join.left().getOutputs();
    RangeIndex ranges =
        RangeIndex.create(
            joins.specify(JoinCriteria.of(join), probeColumns, build.getColumns(), List.of()),
            rows);
    return ranges == null
        ? List.of()
        : List.of(
            ScanFilter.createForRanges(
                probeColumns.get(ranges.getProbeColumn()), ranges.listRanges()));
  }

  private ScanFilter offerFilter(List<JoinKey> keys) {
    return new ScanFilter(
        keys.stream().map(JoinKey::left).toList(),
        (isScanPartitionedOnKey, scannedRowCount) ->
            createSliceFilters(keys, isScanPartitionedOnKey, scannedRowCount));
  }

  private ScanFilter.SliceFilters createSliceFilters(
      List<JoinKey> keys, boolean isScanPartitionedOnKey, long scannedRowCount) {
    int[] keyColumns =
        Columns.findIndexes(build.getColumns(), keys.stream().map(JoinKey::right).toList());
    SlicedBuildSide sliced = build.getSliced();
    if (sliced != null && isScanPartitionedOnKey && build.matchKeys(keys) != null) {
      return (slices, rowCount) ->
          sliced.createFilter(
              slices,
              rows ->
                  rows.getRowCount() <= rowCount / 2 ? buildFilter(keys, rows, keyColumns) : null);
    }
    RuntimeFilter filter = createFilter(keys, keyColumns, isScanPartitionedOnKey, scannedRowCount);
    boolean hasAllKeys = !isScanPartitionedOnKey || build.getDistribution() == Fixed.REPLICATED;
    return (slices, _) -> hasAllKeys || task.getOwnSlices().containsAll(slices) ? filter : null;
  }

  /** If {@code isScanPartitionedOnKey}, the filter may have only the keys of this node's slices. */
  private @Nullable RuntimeFilter createFilter(
      List<JoinKey> keys, int[] keyColumns, boolean isScanPartitionedOnKey, long scannedRowCount) {
    boolean isBuildPartitioned =
        build.matchKeys(keys) != null
            && (!isScanPartitionedOnKey || build.getLayout() == Layout.SLICES);
    if (build.getDistribution() == Fixed.REPLICATED
        || (isBuildPartitioned && isScanPartitionedOnKey)) {
      return build.getRows().getRowCount() <= scannedRowCount / 2
          ? buildFilter(keys, build.getRows(), keyColumns)
          : null;
    }
    if (build.getSize().hasRows()) {
      try (RowBuffer allRows = build.copyAllRows()) {
        return allRows.getRowCount() <= scannedRowCount / 2
            ? buildFilter(keys, allRows, keyColumns)
            : null;
      }
    }
    long keyCount = build.getSize().rowCount();
    long rowsPerKey = build.getProbeScanRowCount() / Math.max(1, keyCount);
    if ((!isBuildPartitioned && rowsPerKey < MIN_ROWS_PER_MOVED_KEY)
        || (!isScanPartitionedOnKey && !isWorthSharing(keyCount, rowsPerKey))) {
      return null;
    }
    RuntimeFilter piece =
        isBuildPartitioned
            ? buildFilter(keys, build.getRows(), keyColumns)
            : buildPieceOfMovedKeys(keys, keyColumns);
    return isScanPartitionedOnKey
        ? piece
        : sharePieces(piece, keyCount, isBuildPartitioned ? build.getLayout() : Layout.SLICES);
  }

  private boolean isWorthSharing(long keyCount, long rowsPerKey) {
    return rowsPerKey / task.getAssignment().nodeIds().size() >= MIN_LOCAL_ROWS_PER_SHARED_KEY
        && keyCount <= MAX_SHARED_KEY_COUNT
        && keyCount * MEMORY_BYTES_PER_SHARED_KEY <= build.getMemoryLimitBytes();
  }

  private RuntimeFilter buildFilter(List<JoinKey> keys, RowBuffer rows, int[] keyColumns) {
    return RuntimeFilter.build(
        task.getContext(), rows, keyColumns, keys.stream().anyMatch(JoinKey::nullsAreEqual));
  }

  /** Repartitions only the keys, after removing frequent duplicates; the rows stay in place. */
  private RuntimeFilter buildPieceOfMovedKeys(List<JoinKey> keys, int[] keyColumns) {
    List<Column> columns = Arrays.stream(keyColumns).mapToObj(build.getColumns()::get).toList();
    HashAggregation distinct =
        new HashAggregation(
            task.getContext(),
            AggregationSpecification.resolve(build.getColumns(), columns, List.of()));
    List<Representation> representations = distinct.getStateRepresentations();
    int[] allColumns = IntStream.range(0, keyColumns.length).toArray();
    try (RowBuffer ownedKeys =
        task.getExchange()
            .repartition(
                new Exchange.Input(representations, distinct.aggregatePartial(build.getRows())),
                allColumns,
                source -> RowBuffer.materialize(task.getContext(), representations, source))) {
      return buildFilter(keys, ownedKeys, allColumns);
    }
  }

  private RuntimeFilter sharePieces(RuntimeFilter localPiece, long keyCount, Layout layout) {
    Map<Integer, SortedMap<Long, byte[]>> partsByNode = new HashMap<>();
    for (RowBatch batch : task.getExchange().shareRows(splitPiece(localPiece))) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        List<@Nullable Object> values = batch.getRow(row);
        partsByNode
            .computeIfAbsent(
                ((Long) Objects.requireNonNull(values.get(0))).intValue(), _ -> new TreeMap<>())
            .put(
                (Long) Objects.requireNonNull(values.get(1)),
                ((ByteString) Objects.requireNonNull(values.get(2))).getBytes());
      }
    }
    // A node outside the query owns no slice, so no key is looked up in its placeholder.
    List<RuntimeFilter> pieces =
        new ArrayList<>(Collections.nCopies(task.getAssignment().getFragmentCount(), localPiece));
    long filterBytes = 0;
    for (Map.Entry<Integer, SortedMap<Long, byte[]>> entry : partsByNode.entrySet()) {
      BinaryWriter piece = new BinaryWriter();
      entry.getValue().values().forEach(part -> piece.writeRawBytes(part, 0, part.length));
      filterBytes += piece.getSize();
      pieces.set(entry.getKey(), RuntimeFilter.read(new BinaryReader(piece.getBuffer())));
    }
    task.getStatistics(join)
        .addDecision(
            "share a runtime filter (%d keys, %d bytes in %d pieces)"
                .formatted(keyCount, filterBytes, partsByNode.size()));
    return RuntimeFilter.combinePieces(pieces, task.getRedistributor().getOwners(layout));
  }

  /** Returns rows of this node's id, an offset, and the bytes of {@code piece} from there. */
  private RowBatch splitPiece(RuntimeFilter piece) {
    BinaryWriter writer = new BinaryWriter();
    piece.write(writer);
    RowBatch parts = RowBatch.create(PART_REPRESENTATIONS);
    for (int offset = 0; offset < writer.getSize(); offset += PART_BYTES) {
      int end = Math.min(writer.getSize(), offset + PART_BYTES);
      ByteString part = ByteString.wrap(Arrays.copyOfRange(writer.getBuffer(), offset, end));
      parts.appendValues(List.of((long) task.getNodeId(), (long) offset, part));
    }
    return parts;
  }
}

package io.lepanto.storage.read;

import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.Hashing;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.RowGroup;
import io.lepanto.storage.table.ColumnPredicate;
import io.lepanto.storage.table.DeleteResolver;
import io.lepanto.storage.table.GroupDeletes;
import io.lepanto.storage.table.ResolvedRun;
import io.lepanto.storage.table.Run;
import io.lepanto.storage.table.SegmentRun;
import io.lepanto.storage.table.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What all morsels of one scan share. It plans them, pruning by slice and zone map. */
record TableScan(TableSchema schema, List<ColumnPredicate> predicates, VersionFilter filter) {

  /** The rows {@code [startRow, endRow)} of one row group. */
  record GroupMorsel(
      TableScan scan, Run run, int slice, int group, int startRow, int endRow, GroupDeletes deletes)
      implements Morsel {
    @Override
    public int getSlice() {
      return slice;
    }

    @Override
    public int getRowCount() {
      return endRow - startRow;
    }

    @Override
    public @Nullable Object findBound(int columnIndex, boolean isUpper) {
      return run.findBound(group, columnIndex, isUpper);
    }
  }

  /** Returns the morsels of {@code table}. It blocks while it resolves tombstones. */
  static List<Morsel> planMorsels(
      TableState table, int sliceMask, ScanConstraint constraint, VersionFilter filter) {
    TableSchema schema = table.schema();
    TableScan scan =
        new TableScan(schema, ColumnPredicate.compileConstraint(schema, constraint), filter);
    int[] slices =
        IntStream.range(0, Partitioning.SLICE_COUNT)
            .filter(slice -> (sliceMask >>> slice & 1) != 0)
            .filter(createSliceFilter(schema, constraint))
            .toArray();
    List<Run> candidates =
        table.runs().stream().filter(run -> scan.mayMatchRun(run, slices)).toList();
    List<ResolvedRun> runs =
        DeleteResolver.resolveRuns(
            ResolvedRun.captureRuns(candidates), table.tombstones(), BlockAccess.SCAN);
    List<Morsel> morsels = new ArrayList<>();
    for (int slice : slices) {
      for (ResolvedRun resolved : runs) {
        scan.addMorsels(resolved, slice, morsels);
      }
    }
    return morsels;
  }

  /** Accepts one slice if the constraint fixes the whole distribution key, and otherwise all. */
  private static IntPredicate createSliceFilter(TableSchema schema, ScanConstraint constraint) {
    long hash = Hashing.SEED;
    for (int columnIndex : schema.distributionColumns()) {
      Object point = null;
      for (ColumnConstraint column : constraint.columns()) {
        if (column.columnIndex() == columnIndex && column.ranges().size() == 1) {
          point = column.ranges().getFirst().getPoint();
        }
      }
      if (point == null) {
        return _ -> true;
      }
      hash = Hashing.absorbValue(hash, point);
    }
    int onlySlice = schema.isReplicated() ? 0 : Partitioning.getSlice(hash);
    return slice -> slice == onlySlice;
  }

  private boolean mayMatchRun(Run run, int[] slices) {
    for (ColumnPredicate predicate : predicates) {
      if (!run.mayMatch(predicate)) {
        return false;
      }
    }
    for (int slice : slices) {
      for (int group = run.getFirstGroup(slice); group < run.getFirstGroup(slice + 1); group++) {
        if (mayMatchGroup(run, group)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean mayMatchGroup(Run run, int group) {
    if (run.getRowCount(group) == 0) {
      return false;
    }
    for (ColumnPredicate predicate : predicates) {
      if (!run.mayMatch(schema, group, predicate)) {
        return false;
      }
    }
    return true;
  }

  private void addMorsels(ResolvedRun resolved, int slice, List<Morsel> morsels) {
    Run run = resolved.run();
    for (int group = run.getFirstGroup(slice); group < run.getFirstGroup(slice + 1); group++) {
      int rowCount = run.getRowCount(group);
      if (!mayMatchGroup(run, group)) {
        continue;
      }
      GroupDeletes deletes = resolved.getDeletes(group);
      int deletedCount = deletes.countBetween(filter.changesAfter(), filter.timestamp());
      if (deletedCount == 0) {
        deletes = GroupDeletes.NONE;
        if (run.getMaximumTimestamp(group) <= filter.changesAfter()) {
          continue;
        }
      } else if (deletedCount == rowCount && filter.isSnapshot() && run instanceof SegmentRun) {
        continue;
      }
      for (int start = 0; start < rowCount; start += RowGroup.MAX_ROW_COUNT) {
        int end = Math.min(rowCount, start + RowGroup.MAX_ROW_COUNT);
        morsels.add(new GroupMorsel(this, run, slice, group, start, end, deletes));
      }
    }
  }
}

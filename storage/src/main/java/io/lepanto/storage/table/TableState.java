package io.lepanto.storage.table;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.table.TableSchema;
import io.lepanto.storage.WriteLayer;
import io.lepanto.storage.segment.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The runs and tombstones of one table at one moment. It is immutable, except that the active
 * memtable grows. At any timestamp, at most one committed version of a key is visible.
 *
 * @param dropTimestamp {@link GroupDeletes#NEVER} unless the table has been dropped
 * @param runs in ascending order of generation
 * @param tombstones in ascending order of generation
 * @param activeMemtable the last run, if it still receives writes
 * @param generation the highest generation so far
 */
public record TableState(
    TableSchema schema,
    long dropTimestamp,
    List<Run> runs,
    List<Tombstones> tombstones,
    @Nullable Memtable activeMemtable,
    long generation) {

  /** Generations from here on hold one reader's uncommitted writes. */
  static final long FIRST_PRIVATE_GENERATION = 1L << 62;

  public static TableState createEmpty(TableSchema schema) {
    return new TableState(schema, GroupDeletes.NEVER, List.of(), List.of(), null, 0);
  }

  public TableState withSchema(TableSchema newSchema) {
    return new TableState(newSchema, dropTimestamp, runs, tombstones, null, generation);
  }

  public TableState withDropTimestamp(long timestamp) {
    return new TableState(schema, timestamp, runs, tombstones, null, generation);
  }

  /** Returns a state in which no existing memtable is written again. */
  public TableState freezeMemtable() {
    return withSchema(schema);
  }

  /** Returns the highest generation that can no longer change. */
  public long getFrozenGeneration() {
    return activeMemtable == null ? generation : generation - 1;
  }

  /** Returns a state to which a reader may apply uncommitted writes without affecting this one. */
  public TableState createPrivateCopy() {
    return new TableState(schema, dropTimestamp, runs, tombstones, null, FIRST_PRIVATE_GENERATION);
  }

  /**
   * Applies one layer of uncommitted writes, which may modify the active memtable.
   *
   * @param statements returns the statement that has the given staged ids
   */
  public TableState applyLayer(
      WriteLayer layer, long timestamp, Function<List<Long>, StagedStatement> statements) {
    return applyLayer(layer, timestamp, statements, LogValueFiles.NONE);
  }

  /** Applies one layer of writes, whose wide values may stay in {@code logFiles}. */
  public TableState applyLayer(
      WriteLayer layer,
      long timestamp,
      Function<List<Long>, StagedStatement> statements,
      LogValueFiles logFiles) {
    return switch (layer) {
      case WriteLayer.BufferedRows rows -> {
        TableState state = activeMemtable == null ? addMemtable() : this;
        Memtable memtable = requireNonNull(state.activeMemtable);
        rows.writes().forEach((key, write) -> memtable.applyWrite(key, write, timestamp, logFiles));
        yield state;
      }
      case WriteLayer.StagedSegments(List<Long> stagedIds) ->
          addSegments(statements.apply(stagedIds), timestamp);
    };
  }

  /** Adds staged segments; their deletions precede their insertions. */
  public TableState addSegments(StagedStatement statement, long timestamp) {
    List<Run> newRuns = new ArrayList<>(runs);
    List<Tombstones> newTombstones = new ArrayList<>(tombstones);
    long last = generation;
    if (!statement.getDeletions().isEmpty()) {
      newTombstones.add(new SegmentTombstones(statement, timestamp, ++last));
    }
    for (Segment segment : statement.getInsertions()) {
      newRuns.add(new SegmentRun(segment, timestamp, last, SegmentRun.createEmptyDeletes(segment)));
    }
    return new TableState(schema, dropTimestamp, newRuns, newTombstones, null, last);
  }

  /** Replaces runs by their flushed or compacted form, which is null if no version remains. */
  public TableState replaceRuns(Collection<? extends Run> removed, @Nullable SegmentRun added) {
    List<Run> newRuns = new ArrayList<>(runs);
    newRuns.removeAll(removed);
    if (added != null) {
      newRuns.addFirst(added);
      newRuns.sort(Comparator.comparingLong(Run::getGeneration));
    }
    return new TableState(schema, dropTimestamp, newRuns, tombstones, activeMemtable, generation);
  }

  /** Drops the tombstones up to {@code maxGeneration} that every run's delete vector reflects. */
  public TableState dropResolvedTombstones(long maxGeneration) {
    long limit = Math.min(maxGeneration, getFrozenGeneration());
    List<Tombstones> remaining =
        tombstones.stream()
            .filter(source -> source.getGeneration() > limit || isUnresolved(source))
            .toList();
    return new TableState(schema, dropTimestamp, runs, remaining, activeMemtable, generation);
  }

  public List<SegmentRun> getSegmentRuns() {
    return runs.stream().filter(SegmentRun.class::isInstance).map(SegmentRun.class::cast).toList();
  }

  /** Returns the approximate number of rows that are not deleted. */
  public long estimateRowCount() {
    long rowCount = runs.stream().mapToLong(Run::estimateRowCount).sum();
    long unresolvedCount =
        tombstones.stream().filter(this::isUnresolved).mapToLong(Tombstones::getCount).sum();
    return Math.max(0, rowCount - unresolvedCount);
  }

  /** Returns the size of all row versions, on disk or in memory. */
  public long estimateByteCount() {
    return runs.stream()
        .mapToLong(
            run ->
                switch (run) {
                  case Memtable memtable -> memtable.getSizeInBytes();
                  case SegmentRun segmentRun -> segmentRun.getSegment().computeTotalBytes();
                })
        .sum();
  }

  private boolean isUnresolved(Tombstones source) {
    return runs.stream()
        .anyMatch(run -> run.getDeleteVector().precedes(source.getGeneration(), source.getCount()));
  }

  private TableState addMemtable() {
    Memtable memtable = new Memtable(schema, generation + 1);
    List<Run> newRuns = new ArrayList<>(runs);
    newRuns.add(memtable);
    List<Tombstones> newTombstones = new ArrayList<>(tombstones);
    newTombstones.add(memtable.getTombstones());
    return new TableState(schema, dropTimestamp, newRuns, newTombstones, memtable, generation + 1);
  }
}

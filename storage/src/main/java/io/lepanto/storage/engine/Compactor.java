package io.lepanto.storage.engine;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.DiskUse;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.file.DataFileWriter;
import io.lepanto.storage.read.StoreState;
import io.lepanto.storage.table.DeleteResolver;
import io.lepanto.storage.table.GroupDeletes;
import io.lepanto.storage.table.ResolvedRun;
import io.lepanto.storage.table.RunMerger;
import io.lepanto.storage.table.SegmentRun;
import io.lepanto.storage.table.TableState;
import io.lepanto.storage.table.Tombstones;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one compaction of a store at a time, as short background steps with a pause after each. Its
 * output replaces the inputs in memory at once, and on disk with the next checkpoint. Event loop
 * only.
 */
final class Compactor {
  private static final int STEP_ROW_COUNT = 1 << 15;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  private final StoreContents contents;
  private final StoreFiles files;
  private final NodeEnvironment environment;
  private final double pauseRatio;
  private @Nullable Compaction current;
  private boolean isWaitingToRetry;

  /** The kinds of compaction that have recently found no disk space. The others continue. */
  private final Set<DiskUse> suspendedUses = EnumSet.noneOf(DiskUse.class);

  /** The segments for which {@link #sparseFiles} holds. They have thousands of value files. */
  private List<SegmentRun> examinedRuns = List.of();

  private Set<DataFile> sparseFiles = Set.of();

  Compactor(StoreContents contents, StoreFiles files, double pauseRatio) {
    this.contents = contents;
    this.files = files;
    this.environment = files.getDirectory().environment();
    this.pauseRatio = pauseRatio;
  }

  /** Returns the generation after which the running compaction's output will need tombstones. */
  long getResolvedGeneration(long tableId) {
    return current != null && current.table.schema().tableId() == tableId
        ? current.table.getFrozenGeneration()
        : Long.MAX_VALUE;
  }

  /** Starts a compaction if one is due and none is running. */
  void startIfDue() {
    if (current != null || isWaitingToRetry || files.isClosed()) {
      return;
    }
    StoreState state = contents.getState();
    List<TableState> tables =
        state.tables().values().stream()
            .filter(table -> table.dropTimestamp() == GroupDeletes.NEVER)
            .toList();
    List<SegmentRun> runs =
        tables.stream().flatMap(table -> table.getSegmentRuns().stream()).toList();
    if (!runs.equals(examinedRuns)) {
      examinedRuns = runs;
      sparseFiles = CompactionPolicy.findSparseValueFiles(runs);
    }
    startFirst(
        tables,
        DiskUse.PURGE,
        segments -> CompactionPolicy.selectDeadRuns(segments, state.horizon()));
    if (!suspendedUses.contains(DiskUse.MERGE)) {
      startFirst(tables, DiskUse.MERGE, CompactionPolicy::selectMergeInputs);
    }
    if (!suspendedUses.contains(DiskUse.PURGE)) {
      startFirst(
          tables,
          DiskUse.PURGE,
          segments -> CompactionPolicy.selectPurgeInput(segments, state.horizon(), sparseFiles));
    }
  }

  /** Compacts the first inputs that {@code policy} selects, unless a compaction is running. */
  private void startFirst(
      List<TableState> tables, DiskUse use, UnaryOperator<List<SegmentRun>> policy) {
    for (int index = 0; current == null && index < tables.size(); index++) {
      List<SegmentRun> inputs = policy.apply(tables.get(index).getSegmentRuns());
      if (!inputs.isEmpty()) {
        current = new Compaction(tables.get(index), inputs, use, sparseFiles);
        current.runStep();
      }
    }
  }

  private final class Compaction {
    private final TableState table;
    private final List<SegmentRun> inputs;
    private final DiskUse use;
    private final long horizon = contents.getState().horizon();
    private final Set<DataFile> sparseFiles;
    private final long lease = files.acquireLease();

    // The background steps write these; the executors order them with the event loop.
    private @Nullable RunMerger merger;
    private @Nullable SegmentRun output;
    private long stepNanos;

    Compaction(TableState table, List<SegmentRun> inputs, DiskUse use, Set<DataFile> sparseFiles) {
      this.table = table;
      this.inputs = inputs;
      this.use = use;
      this.sparseFiles = sparseFiles;
    }

    void runStep() {
      if (files.isClosed()) {
        if (merger != null) {
          environment.backgroundExecutor().execute(merger::closeOutput);
        }
        finish();
        return;
      }
      files.runTask(this::mergeRows, this::continueOrInstall, this::retryLater);
    }

    /** Runs one step in the background, and returns whether another is needed. */
    private boolean mergeRows() {
      long startNanos = environment.clock().getNanos();
      if (merger == null) {
        merger = createMerger();
      }
      try {
        if (merger.mergeRows(STEP_ROW_COUNT)) {
          use.checkSpace(environment.disk(), DataFileWriter.SYNC_BYTES);
          stepNanos = environment.clock().getNanos() - startNanos;
          return true;
        }
        output = merger.finishRun(table.getFrozenGeneration());
        return false;
      } catch (DatabaseException failure) {
        merger.abandonOutput();
        throw failure;
      }
    }

    private RunMerger createMerger() {
      List<Tombstones> frozenTombstones =
          table.tombstones().stream()
              .filter(source -> source.getGeneration() <= table.getFrozenGeneration())
              .toList();
      List<ResolvedRun> runs =
          DeleteResolver.resolveRuns(
              ResolvedRun.captureRuns(inputs).stream()
                  .filter(input -> !CompactionPolicy.isDead(input.run(), input.deletes(), horizon))
                  .toList(),
              frozenTombstones,
              BlockAccess.BACKGROUND);

      return new RunMerger(
          files.getDirectory(), table.schema(), runs, horizon, sparseFiles::contains);
    }

    private void continueOrInstall(boolean hasMoreRows) {
      if (hasMoreRows) {
        environment
            .eventLoop()
            .schedule(Duration.ofNanos((long) (stepNanos * pauseRatio)), this::runStep);
        return;
      }
      if (output != null) {
        files.addFile(output.getSegment().getFile());
      }
      TableState latest = contents.getState().tables().get(table.schema().tableId());
      if (latest != null) {
        contents.putTable(latest.replaceRuns(inputs, output));
      }
      for (SegmentRun input : inputs) {
        DataFile file = input.getSegment().getFile();
        contents.addReclaimableBytes(file.getSize() - input.getSegment().getWideValueBytes(file));
      }
      // A merge of small segments frees little. Any other compaction ran to free space.
      if (inputs.size() == 1 || output == null) {
        inputs.forEach(input -> contents.addDeletedBytes(input.getSegment().computeTotalBytes()));
      }
      finish();
      startIfDue();
    }

    private void retryLater(DatabaseException failure) {
      files.reportFailure(failure);
      finish();
      isWaitingToRetry = failure.getSqlState() != SqlState.DISK_FULL || !suspendedUses.add(use);
      startIfDue();
      environment
          .eventLoop()
          .schedule(
              RETRY_DELAY,
              () -> {
                isWaitingToRetry = false;
                suspendedUses.remove(use);
                startIfDue();
              });
    }

    private void finish() {
      current = null;
      files.releaseLease(lease);
    }
  }
}

package io.lepanto.storage.table;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.table.TableSchema;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.file.DataFileWriter;
import io.lepanto.storage.file.StoreDirectory;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.segment.SegmentKind;
import io.lepanto.storage.segment.SegmentWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges frozen runs into one new segment, in steps. It drops the versions that were deleted at or
 * before the horizon, and stores timestamps at or below the horizon as 0. A flush is a merge of one
 * memtable. Its methods block.
 */
public final class RunMerger {
  private final StoreDirectory directory;
  private final List<MergeInput> inputs;
  private final DataFileWriter fileWriter;
  private final SegmentWriter writer;
  private final Map<Long, DataFile> valueFiles = new TreeMap<>();

  private final MergedDeletes deletes = new MergedDeletes();
  private long rowCount;

  /**
   * Creates the output file.
   *
   * @param shouldCopyValues selects the files whose wide values move to the output
   */
  public RunMerger(
      StoreDirectory directory,
      TableSchema schema,
      List<ResolvedRun> runs,
      long horizon,
      Predicate<DataFile> shouldCopyValues) {
    this.directory = directory;
    inputs = runs.stream().map(run -> new MergeInput(schema, run, horizon)).toList();
    for (ResolvedRun run : runs) {
      run.run().getValueFiles().forEach(file -> valueFiles.put(file.getFileId(), file));
    }
    fileWriter = new DataFileWriter(directory);
    writer = new SegmentWriter(schema, fileWriter, shouldCopyValues);
  }

  /**
   * Merges until the next write to the file, or about {@code maxRowCount} rows; returns whether any
   * may remain.
   */
  public boolean mergeRows(long maxRowCount) {
    long firstRow = rowCount;
    long startBytes = getWrittenBytes();
    while (rowCount - firstRow < maxRowCount && getWrittenBytes() == startBytes) {
      MergeInput smallest = null;
      MergeInput second = null;
      for (MergeInput input : inputs) {
        if (!input.loadRows()) {
          continue;
        }
        if (smallest == null || input.compareKeys(0, smallest) < 0) {
          second = smallest;
          smallest = input;
        } else if (second == null || input.compareKeys(0, second) < 0) {
          second = input;
        }
      }
      if (smallest == null) {
        return false;
      }
      transferRows(smallest, smallest.countRowsUpTo(second));
    }
    return true;
  }

  public long getWrittenBytes() {
    return fileWriter.getSize();
  }

  /** Closes the output and returns it as a run of {@code generation}, or null if it has no rows. */
  public @Nullable SegmentRun finishRun(long generation) {
    if (rowCount == 0) {
      abandonOutput();
      return null;
    }
    writer.finish(SegmentKind.ROWS);
    Segment segment =
        new Segment(fileWriter.finishFile(), fileId -> requireNonNull(valueFiles.get(fileId)));
    segment.warmCache(directory.blockCache().getCapacityBytes() / 16);
    return new SegmentRun(
        segment, SegmentRun.STORED_TIMESTAMPS, generation, deletes.splitByGroup(segment));
  }

  /** Gives up without modifying the directory. */
  public void closeOutput() {
    fileWriter.closeFile();
  }

  public void abandonOutput() {
    fileWriter.abandonFile();
  }

  private void transferRows(MergeInput input, int count) {
    for (int offset = 0; offset < count; offset++) {
      long timestamp = input.getDeleteTimestamp(offset);
      if (timestamp != GroupDeletes.NEVER) {
        deletes.addRow(rowCount + offset, timestamp);
      }
    }
    input.writeRows(writer, count);
    rowCount += count;
  }
}

package io.lepanto.storage.read;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.ScanCursor;
import io.lepanto.storage.encoding.ColumnBlock;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.segment.SegmentReader;
import io.lepanto.storage.table.ColumnPredicate;
import io.lepanto.storage.table.SegmentRun;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ScanCursor} of all runs. A batch spans up to four consecutive pages that the page zone
 * maps do not exclude. Timestamps are examined only in groups with newer or deleted versions.
 */
final class MorselCursor implements ScanCursor {
  private static final int BATCH_ROWS = RowBatch.TARGET_ROW_COUNT;
  private static final int PAGE_ROWS = ColumnBlock.PAGE_ROWS;

  /** For more keys of a row group, testing every row is faster. */
  private static final int MAX_SOUGHT_KEY_COUNT = 256;

  private final SegmentReader reader = new SegmentReader(BlockAccess.SCAN);
  private final LongAdder scannedBytes;
  private final RowSelection batchRows = new RowSelection();
  private final RowSelection selectedRows = new RowSelection();
  private final LongVector commitTimestamps = new LongVector();

  private final LongVector pageKeys = new LongVector();
  private int[] batchIndexes = new int[0];
  private int[] selectedIndexes = new int[0];
  private TableScan.@Nullable GroupMorsel morsel;
  private ReadAheadQueue.@Nullable QueuedMorsel queued;

  /** One bit for each page of the morsel that remains to be read. */
  private int pageMask;

  /** One bit for each row of the morsel's group whose deletion the scan sees; the rest are 0. */
  private long[] deletedWords = new long[0];

  /** Not null if the scan needs only a few keys of the morsel, which it then searches for. */
  private @Nullable ColumnPredicate keyPredicate;

  private long reportedBytes;

  MorselCursor(LongAdder scannedBytes) {
    this.scannedBytes = scannedBytes;
  }

  @Override
  public void openMorsel(Morsel opened) {
    queued = opened instanceof ReadAheadQueue.QueuedMorsel entry ? entry : null;
    reader.beginScan(queued == null ? null : queued.getBlocks());
    TableScan.GroupMorsel next = queued == null ? (TableScan.GroupMorsel) opened : queued.morsel();
    morsel = next;
    VersionFilter filter = next.scan().filter();
    deletedWords =
        next.deletes().collectBetween(filter.changesAfter(), filter.timestamp()).toLongArray();
    pageMask = (1 << Math.ceilDiv(next.getRowCount(), PAGE_ROWS)) - 1;
    keyPredicate = null;
    if (next.run() instanceof SegmentRun run) {
      for (ColumnPredicate predicate : next.scan().predicates()) {
        if (next.getRowCount() > PAGE_ROWS) {
          prunePages(run.getSegment(), next.group(), predicate);
        }
        int column = predicate.getColumnIndex();
        if (next.scan().schema().keyColumns().equals(List.of(column))
            && predicate.hasOnlyPoints(
                run.getSegment().getGroup(next.group()).zoneMaps()[column], MAX_SOUGHT_KEY_COUNT)
            && seesAllCommits(next)) {
          keyPredicate = predicate;
        }
      }
    }
  }

  @Override
  public int nextBatch() {
    TableScan.GroupMorsel current = requireNonNull(morsel);
    if (keyPredicate != null && seekKeys(current, keyPredicate) > 0) {
      return batchRows.getCount();
    }
    while (pageMask != 0) {
      int firstPage = Integer.numberOfTrailingZeros(pageMask);
      int pageCount =
          Math.min(
              BATCH_ROWS / PAGE_ROWS, Integer.numberOfTrailingZeros(~(pageMask >>> firstPage)));
      pageMask &= -1 << (firstPage + pageCount);
      int firstRow = current.startRow() + firstPage * PAGE_ROWS;
      batchRows.selectRange(firstRow, Math.min(pageCount * PAGE_ROWS, current.endRow() - firstRow));
      filterVersions(current, firstRow);
      if (batchRows.getCount() > 0) {
        return batchRows.getCount();
      }
    }
    scannedBytes.add(reader.getBytesRead() - reportedBytes);
    reportedBytes = reader.getBytesRead();
    if (queued != null) {
      queued.queue().finishMorsel(queued, reader.getUsedSlots());
      queued = null;
      reader.beginScan(null);
    }
    return 0;
  }

  @Override
  public void readColumn(int columnIndex, ColumnVector output) {
    readRows(columnIndex, batchRows, output);
  }

  @Override
  public void readSelected(int columnIndex, int[] selection, int count, ColumnVector output) {
    if (count == batchRows.getCount()) {
      readColumn(columnIndex, output);
      return;
    }
    if (selectedIndexes.length < count) {
      selectedIndexes = new int[BATCH_ROWS];
    }
    batchRows.getRows(selection, count, selectedIndexes);
    selectedRows.selectRows(selectedIndexes, count);
    readRows(columnIndex, selectedRows, output);
  }

  @Override
  public long getBytesRead() {
    return reader.getBytesRead();
  }

  private void readRows(int column, RowSelection rows, ColumnVector output) {
    TableScan.GroupMorsel current = requireNonNull(morsel);
    current
        .run()
        .readColumn(reader, current.scan().schema(), current.group(), column, rows, output);
  }

  /**
   * Selects the visible rows with a key of {@code predicate}, from as many pages as fit a batch.
   */
  private int seekKeys(TableScan.GroupMorsel current, ColumnPredicate predicate) {
    if (batchIndexes.length == 0) {
      batchIndexes = new int[BATCH_ROWS];
    }
    int[] rowCount = {0};
    for (; pageMask != 0 && rowCount[0] <= BATCH_ROWS - PAGE_ROWS; pageMask &= pageMask - 1) {
      int firstRow = current.startRow() + Integer.numberOfTrailingZeros(pageMask) * PAGE_ROWS;
      batchRows.selectRange(firstRow, Math.min(PAGE_ROWS, current.endRow() - firstRow));
      readColumn(predicate.getColumnIndex(), pageKeys);
      predicate.findPoints(
          pageKeys.getValues(),
          batchRows.getCount(),
          index -> {
            int row = firstRow + index;
            batchIndexes[rowCount[0]] = row;
            rowCount[0] += (int) (~getDeletedWord(row) >>> row & 1);
          });
    }
    batchRows.selectRows(batchIndexes, rowCount[0]);
    return rowCount[0];
  }

  private static boolean seesAllCommits(TableScan.GroupMorsel current) {
    VersionFilter filter = current.scan().filter();
    return filter.isSnapshot()
        && current.run().getMaximumTimestamp(current.group()) <= filter.timestamp();
  }

  private void prunePages(Segment segment, int group, ColumnPredicate predicate) {
    int column = predicate.getColumnIndex();
    if (pageMask == 0
        || !predicate.isLongColumn()
        || column >= segment.getColumnCount()
        || predicate.coversBounds(segment.getGroup(group).zoneMaps()[column])) {
      return;
    }
    byte[] block = reader.loadBlock(segment, group, column);
    for (int pages = pageMask; pages != 0; pages &= pages - 1) {
      int page = Integer.numberOfTrailingZeros(pages);
      if (!predicate.mayMatchPage(block, page)) {
        pageMask &= ~(1 << page);
      }
    }
  }

  /** Narrows the range of rows in {@code batchRows} to the versions that the scan yields. */
  private void filterVersions(TableScan.GroupMorsel current, int firstRow) {
    int count = batchRows.getCount();
    boolean seesAllCommits = seesAllCommits(current);
    if (seesAllCommits && deletedWords.length == 0) {
      return;
    }
    if (batchIndexes.length < count) {
      batchIndexes = new int[BATCH_ROWS];
    }
    int acceptedCount =
        seesAllCommits
            ? selectUndeletedRows(firstRow, firstRow + count)
            : selectVersions(current, firstRow);
    if (acceptedCount < count) {
      batchRows.selectRows(batchIndexes, acceptedCount);
    }
  }

  /** Fills {@code batchIndexes}, and returns the count. {@code firstRow} is a multiple of 64. */
  private int selectUndeletedRows(int firstRow, int endRow) {
    int acceptedCount = 0;
    for (int wordRow = firstRow; wordRow < endRow; wordRow += Long.SIZE) {
      long mask = -1L >>> Math.max(0, wordRow + Long.SIZE - endRow);
      for (long word = ~getDeletedWord(wordRow) & mask; word != 0; word &= word - 1) {
        batchIndexes[acceptedCount++] = wordRow + Long.numberOfTrailingZeros(word);
      }
    }
    return acceptedCount;
  }

  private int selectVersions(TableScan.GroupMorsel current, int firstRow) {
    current.run().readTimestamps(reader, current.group(), batchRows, commitTimestamps);
    VersionFilter filter = current.scan().filter();
    long[] commits = commitTimestamps.getValues();
    int acceptedCount = 0;
    for (int index = 0; index < batchRows.getCount(); index++) {
      int row = firstRow + index;
      batchIndexes[acceptedCount] = row;
      acceptedCount +=
          filter.acceptsVersion(commits[index], (getDeletedWord(row) >>> row & 1) != 0) ? 1 : 0;
    }
    return acceptedCount;
  }

  private long getDeletedWord(int row) {
    return row / Long.SIZE < deletedWords.length ? deletedWords[row / Long.SIZE] : 0;
  }
}

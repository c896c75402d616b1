package io.lepanto.storage.read;

import io.lepanto.storage.Morsel;
import io.lepanto.storage.MorselQueue;
import io.lepanto.storage.file.Block;
import io.lepanto.storage.file.BlockBatch;
import io.lepanto.storage.read.TableScan.GroupMorsel;
import io.lepanto.storage.segment.Segment;
import io.lepanto.storage.table.SegmentRun;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the uncached blocks of consecutive morsels as one {@link BlockBatch}. A scan decodes a
 * column only for rows that pass its filters, so the columns to read are predicted from the last
 * morsels. The distance grows with the morsels consumed, so a scan under a LIMIT wastes little.
 */
final class ReadAheadQueue implements MorselQueue {
  private static final int MAX_WINDOW_COUNT = 20;
  private static final int MAX_DISTANCE = 512;
  private static final int DISTANCE_PER_FINISHED_MORSEL = 4;

  /** A block is read ahead if so many of the last eight morsels needed theirs. */
  private static final int MIN_USE_COUNT = 2;

  /** A morsel with the blocks that were read for it. */
  record QueuedMorsel(GroupMorsel morsel, ReadAheadQueue queue, @Nullable Window window)
      implements Morsel {
    @Override
    public int getSlice() {
      return morsel.getSlice();
    }

    @Override
    public int getRowCount() {
      return morsel.getRowCount();
    }

    @Nullable BlockBatch getBlocks() {
      return window == null ? null : window.blocks;
    }
  }

  /** A batch, which is released when all morsels that it serves have been read. */
  static final class Window {
    private final BlockBatch blocks;
    private int unfinishedCount;

    private Window(BlockBatch blocks) {
      this.blocks = blocks;
    }
  }

  private final List<Morsel> morsels;
  private final @Nullable Window[] windowsByMorsel;
  private final Deque<Window> openWindows = new ArrayDeque<>();

  /** For each block slot of a row group, one bit for each recent morsel that loaded it. */
  private byte[] useHistories = new byte[0];

  private int polledCount;
  private int plannedCount;
  private int finishedCount;

  ReadAheadQueue(List<Morsel> morsels) {
    this.morsels = morsels;
    windowsByMorsel = new Window[morsels.size()];
  }

  @Override
  public synchronized @Nullable Morsel pollMorsel() {
    if (polledCount == morsels.size()) {
      return null;
    }
    plannedCount = Math.max(plannedCount, polledCount);
    int distance =
        (int) Math.min(MAX_DISTANCE, (long) DISTANCE_PER_FINISHED_MORSEL * finishedCount);
    int endIndex = Math.min(morsels.size(), polledCount + distance);
    // Planning only once half of the distance is free keeps the batches full.
    while (plannedCount < Math.min(endIndex, polledCount + distance / 2)
        && openWindows.size() < MAX_WINDOW_COUNT) {
      if (!tryPlanWindow(endIndex)) {
        break;
      }
    }
    int index = polledCount++;
    return new QueuedMorsel((GroupMorsel) morsels.get(index), this, windowsByMorsel[index]);
  }

  /**
   * Records that a cursor has read {@code finished}, and has loaded the blocks in {@code slots}.
   */
  synchronized void finishMorsel(QueuedMorsel finished, BitSet slots) {
    if (finished.morsel().run() instanceof SegmentRun) {
      if (useHistories.length < slots.length()) {
        useHistories = Arrays.copyOf(useHistories, slots.length());
      }
      int usedBits = finishedCount++ == 0 ? (1 << MIN_USE_COUNT) - 1 : 1;
      for (int slot = 0; slot < useHistories.length; slot++) {
        useHistories[slot] = (byte) (useHistories[slot] << 1 | (slots.get(slot) ? usedBits : 0));
      }
    }
    Window window = finished.window();
    if (window != null && --window.unfinishedCount == 0) {
      openWindows.remove(window);
      window.blocks.close();
    }
  }

  @Override
  public synchronized void close() {
    // The newest first, so that none begins while an older one is awaited.
    while (!openWindows.isEmpty()) {
      openWindows.removeLast().blocks.close();
    }
  }

  /**
   * Plans morsels until a batch is full or {@code endIndex}; returns false if there is no batch.
   */
  private boolean tryPlanWindow(int endIndex) {
    Window window = null;
    for (; plannedCount < endIndex; plannedCount++) {
      GroupMorsel morsel = (GroupMorsel) morsels.get(plannedCount);
      if (morsel.run() instanceof SegmentRun run) {
        Segment segment = run.getSegment();
        List<Block> blocks = segment.listUncachedBlocks(morsel.group(), this::isSlotPredicted);
        if (!blocks.isEmpty()) {
          if (window == null) {
            BlockBatch batch = BlockBatch.tryCreateBatch(segment.getFile(), openWindows.size() + 1);
            if (batch == null) {
              return false;
            }
            window = new Window(batch);
            openWindows.add(window);
          }
          if (window.unfinishedCount > 0 && !window.blocks.hasRoom(blocks)) {
            break;
          }
          window.blocks.addBlocks(segment.getFile(), blocks);
          window.unfinishedCount++;
          windowsByMorsel[plannedCount] = window;
        }
      }
    }
    if (window != null) {
      window.blocks.submitBlocks();
    }
    return true;
  }

  private boolean isSlotPredicted(int slot) {
    return slot < useHistories.length
        && Integer.bitCount(useHistories[slot] & 0xFF) >= MIN_USE_COUNT;
  }
}

package io.lepanto.operator.hash;

import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.simd.ArrayKernels;
import io.lepanto.common.simd.Selections;
import io.lepanto.common.type.Hashing;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.Batches;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Numbers distinct keys consecutively from zero. NULL equals NULL. Not thread-safe. */
public final class GroupTable {
  private final boolean isSingleLong;
  private final WordIndex index = new WordIndex(0);
  private final WordIndex.Scratch scratch = new WordIndex.Scratch();
  private final RowBatch groupKeys;
  private final int[] keyColumns;
  private final KeyVerifier verifier;
  private final DirectGroupCache cache;
  private final RowBatch missedKeys;
  private int[] missedRows = new int[0];
  private int[] missedGroups = new int[0];
  private long[] hashes = new long[0];
  private int[] selectedRows = new int[0];
  private int[] selectedGroups = new int[0];

  public GroupTable(List<Representation> keyRepresentations) {
    isSingleLong = Keys.isSingleLong(keyRepresentations);
    groupKeys = RowBatch.create(keyRepresentations);
    verifier = new KeyVerifier(keyRepresentations);
    cache = new DirectGroupCache(keyRepresentations.size());
    missedKeys = RowBatch.create(keyRepresentations);
    keyColumns = IntStream.range(0, keyRepresentations.size()).toArray();
  }

  public int getGroupCount() {
    return groupKeys.getRowCount();
  }

  /** Returns the key of each group, for reading. */
  public RowBatch getGroupKeys() {
    return groupKeys;
  }

  public long getRetainedBytes() {
    return index.getRetainedBytes() + groupKeys.getRetainedBytes() + cache.getRetainedBytes();
  }

  /** Removes all groups and keeps the capacity. */
  public void clear() {
    index.clear();
    cache.clear();
    groupKeys.clear();
  }

  /** Stores the group of each row of {@code keys} in {@code groups}, adding groups as needed. */
  public void findOrAddGroups(RowBatch keys, int[] groups) {
    int rowCount = keys.getRowCount();
    if (!cache.tryFindGroups(keys, groups)) {
      findOrAddByHash(keys, groups);
    } else if (ArrayKernels.hasNegative(groups, rowCount)) {
      missedRows = Batches.ensureLength(missedRows, rowCount);
      int missedCount = Selections.selectNegative(groups, rowCount, missedRows);
      missedGroups = Batches.ensureLength(missedGroups, missedCount);
      missedKeys.gather(keys, missedRows, missedCount);
      findOrAddByHash(missedKeys, missedGroups);
      for (int missed = 0; missed < missedCount; missed++) {
        groups[missedRows[missed]] = missedGroups[missed];
        cache.recordGroup(missedRows[missed], missedGroups[missed]);
      }
    }
  }

  private void findOrAddByHash(RowBatch keys, int[] groups) {
    int rowCount = keys.getRowCount();
    selectedRows = Batches.ensureLength(selectedRows, rowCount);
    boolean[] nulls = getNullsOutsideWords(keys);
    for (int row = 0; nulls != null && index.getNullId() < 0 && row < rowCount; row++) {
      if (nulls[row]) {
        index.addNullId();
        groupKeys.appendRange(keys, row, 1);
      }
    }
    long[] words = computeWords(keys);
    boolean isResolved;
    do {
      int addedCount = index.findOrAddIds(words, nulls, rowCount, groups, selectedRows, scratch);
      if (addedCount > 0) {
        // The user of this table reserves its retained bytes.
        AllocationMeter.runUnmetered(
            () -> groupKeys.appendSelected(keys, selectedRows, 0, addedCount));
      }
      isResolved =
          isSingleLong
              || verifier.areAllEqual(
                  keys, Batches.getIdentity(rowCount), groupKeys, groups, rowCount);
      // A key whose hash belongs to another key moves on to the next word of a fixed sequence.
      for (int row = 0; !isResolved && row < rowCount; row++) {
        if (!Keys.areEqual(keys, row, groupKeys, groups[row])) {
          words[row] = Hashing.absorbWord(Hashing.SEED, words[row]);
        }
      }
    } while (!isResolved);
  }

  /**
   * Stores the group of each row of {@code keys}, or {@link WordIndex#ABSENT}, in {@code groups}. A
   * key whose hash collides with another's may be reported as absent.
   */
  public void findGroups(RowBatch keys, int[] groups) {
    int rowCount = keys.getRowCount();
    index.findIds(computeWords(keys), rowCount, groups, scratch);
    boolean[] nulls = getNullsOutsideWords(keys);
    if (nulls != null) {
      ArrayKernels.replaceFlagged(groups, nulls, rowCount, index.getNullId());
    }
    if (!isSingleLong) {
      selectedRows = Batches.ensureLength(selectedRows, rowCount);
      selectedGroups = Batches.ensureLength(selectedGroups, rowCount);
      int foundCount = Selections.selectNonNegative(groups, rowCount, selectedRows);
      Batches.gatherInts(groups, selectedRows, foundCount, selectedGroups);
      if (!verifier.areAllEqual(keys, selectedRows, groupKeys, selectedGroups, foundCount)) {
        Arrays.fill(groups, 0, rowCount, WordIndex.ABSENT);
      }
    }
  }

  private boolean @Nullable [] getNullsOutsideWords(RowBatch keys) {
    return isSingleLong && keys.getColumn(0).mayHaveNulls() ? keys.getColumn(0).getNulls() : null;
  }

  private long[] computeWords(RowBatch keys) {
    if (isSingleLong) {
      return ((LongVector) keys.getColumn(0)).getValues();
    }
    hashes = Batches.ensureLength(hashes, keys.getRowCount());
    keys.computeHashes(keyColumns, hashes);
    return hashes;
  }
}

package io.lepanto.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.table.Partitioning;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.LongVector;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private static final TableSchema SCHEMA =
      StoreFixture.createSchema(1, 1, Representation.LONG, Representation.LONG);

  private final StoreFixture fixture = new StoreFixture();

  @BeforeEach
  void writeSegment() {
    WriteSet writes = new WriteSet();
    writes.putSchema(SCHEMA);
    for (long id = 0; id < 1000; id++) {
      List<Object> row = List.of(id, id * id);
      writes.insertRow(1, StoreFixture.encodeKey(SCHEMA, row), row);
    }
    fixture.store.applyWrites(writes, 1);
    fixture
        .simulation
        .runUntilComplete(fixture.store.createCheckpoint(1, new byte[0]), StoreFixture.TIMEOUT)
        .releaseAction()
        .run();
    fixture.restart();
  }

  @Test
  void readsAheadAndReleasesTheBatchesOfAnAbandonedScan() {
    assertThat(countBatchesDuringScan(3, true)).isPositive();
    assertThat(fixture.node.getDisk().getOpenBatchCount()).isZero();
  }

  @Test
  void readsNeitherUnusedNorCachedColumnsAhead() {
    assertThat(countBatchesDuringScan(3, false)).isZero();
    assertThat(countBatchesDuringScan(Partitioning.SLICE_COUNT, true)).isZero();
    assertThat(countBatchesDuringScan(3, true)).isZero();
  }

  /** Returns the batches that are open after {@code morselCount} morsels. */
  private int countBatchesDuringScan(int morselCount, boolean readsColumn) {
    try (ReadView view = fixture.store.createView(1, null);
        MorselQueue morsels =
            view.openQueue(view.planScan(1, Partitioning.ALL_SLICES, ScanConstraint.ALL_ROWS))) {
      ScanCursor cursor = view.createCursor();
      for (int index = 0; index < morselCount; index++) {
        cursor.openMorsel(morsels.pollMorsel());
        while (cursor.nextBatch() > 0) {
          if (readsColumn) {
            cursor.readColumn(1, new LongVector());
          }
        }
      }
      return fixture.node.getDisk().getOpenBatchCount();
    }
  }
}

package io.lepanto.storage;

import static io.lepanto.storage.EvenKeyTable.SCHEMA;
import static io.lepanto.storage.EvenKeyTable.TABLE_ID;
import static io.lepanto.storage.EvenKeyTable.createRows;
import static io.lepanto.storage.EvenKeyTable.deleteRows;
import static io.lepanto.storage.EvenKeyTable.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The uncommitted segments of a {@link FragmentStore}. */
final class SegmentStagingTest {
  private static final long LATEST = FragmentStore.LATEST;

  private final StoreFixture fixture = new StoreFixture();

  @BeforeEach
  void createTable() {
    fixture.createTable(SCHEMA, 1);
  }

  @Test
  void resumesStagedSegmentsAfterRestart() {
    List<List<Object>> rows = createRows(0, 1000, 1, 1000);
    List<Long> complete = fixture.stageRows(SCHEMA, createRows(1000, 1010, 1, 0), List.of());
    List<StagedChunk> chunks =
        StagedChunk.splitSegment(StoreFixture.buildSegments(SCHEMA, rows, List.of()).getFirst());
    chunks.subList(0, 2).forEach(chunk -> fixture.store.appendStagedChunk(99, chunk));
    CompletableFuture<StoreCheckpoint> checkpoint =
        fixture.store.createCheckpoint(42, new byte[] {1, 2});
    fixture.store.appendStagedChunk(99, chunks.get(2));
    fixture.await(checkpoint);
    fixture.restart();
    assertThat(fixture.store.getRecoveredIndex()).isEqualTo(42);
    assertThat(fixture.store.getRecoveredAttachment()).containsExactly(1, 2);
    assertThat(fixture.scanRows(TABLE_ID, LATEST)).isEmpty();
    chunks.subList(2, chunks.size()).forEach(chunk -> fixture.store.appendStagedChunk(99, chunk));
    WriteSet writes = new WriteSet();
    writes.addStagedSegments(TABLE_ID, List.of(99L, complete.getFirst()));
    fixture.commit(writes, 2);
    fixture.checkpoint();
    assertThat(fixture.scanRows(TABLE_ID, 2)).hasSize(505).containsAll(rows);
    assertThat(fixture.await(fixture.store.verifyChecksums(Duration.ZERO))).isGreaterThan(500_000);
  }

  @Test
  void deletesDiscardedSegmentsDespiteOpenQuery() {
    List<Long> stagedIds = fixture.stageRows(SCHEMA, createRows(0, 10_000, 1, 1000), List.of());
    fixture.checkpoint();
    try (ReadView _ = fixture.store.createView(1, null)) {
      stagedIds.forEach(fixture.store::discardStagedSegment);
      assertThat(fixture.store.needsCheckpoint()).isTrue();
      fixture.checkpoint();
      assertThat(fixture.node.getDisk().listFiles()).containsExactly("store/MANIFEST");
    }
  }

  @Test
  void deletesDiscardedSegments() {
    fixture
        .stageRows(SCHEMA, createRows(0, 10, 1, 0), createRows(0, 10, 1, 0))
        .forEach(fixture.store::discardStagedSegment);
    fixture.checkpoint();
    assertThat(fixture.node.getDisk().listFiles()).containsExactly("store/MANIFEST");
  }

  private DuplicateKey findDuplicate(
      WriteSet writes, List<List<Object>> inserted, List<List<Object>> deleted) {
    List<Long> stagedIds = fixture.stageRows(SCHEMA, inserted, deleted);
    writes.addStagedSegments(TABLE_ID, stagedIds);
    try (ReadView view = fixture.store.createView(LATEST, writes)) {
      return view.findDuplicateKey(stagedIds);
    }
  }

  @Test
  void findsDuplicatesInEverySource() {
    fixture.loadRows(SCHEMA, createRows(0, 100, 1, 0), 2);
    fixture.putRows(SCHEMA, createRows(100, 200, 1, 0), 3);
    deleteRows(fixture, createRows(10, 12, 1, 0), 4);
    for (long id : new long[] {20, 120}) {
      List<List<Object>> row = createRows(id, id + 1, 2, 0);
      assertThat(findDuplicate(new WriteSet(), row, List.of()))
          .isEqualTo(new DuplicateKey(TABLE_ID, List.of(id)));
      assertThat(findDuplicate(new WriteSet(), row, row)).isNull();
    }
    List<Object> absent = createRows(10, 11, 2, 0).getFirst();
    DuplicateKey expected = new DuplicateKey(TABLE_ID, List.of(10L));
    assertThat(findDuplicate(new WriteSet(), List.of(absent, absent), List.of()))
        .isEqualTo(expected);
    WriteSet staged = new WriteSet();
    assertThat(findDuplicate(staged, List.of(absent), List.of())).isNull();
    assertThat(findDuplicate(staged, List.of(absent), List.of())).isEqualTo(expected);
    WriteSet buffered = new WriteSet();
    buffered.insertRow(TABLE_ID, encodeKey(10), absent);
    assertThat(findDuplicate(buffered, List.of(absent), List.of())).isEqualTo(expected);
  }

  @Test
  void answersConflictChecksOfStagedSegments() {
    fixture.loadRows(SCHEMA, createRows(0, 100, 1, 0), 2);
    List<Long> stagedIds =
        fixture.stageRows(SCHEMA, createRows(100, 200, 2, 0), createRows(0, 10, 0, 0));
    long oddId = fixture.stageRows(SCHEMA, createRows(101, 200, 2, 0), List.of()).getFirst();
    long overlappingId =
        fixture.stageRows(SCHEMA, createRows(198, 300, 2, 0), List.of()).getFirst();
    try (ReadView view = fixture.store.createView(LATEST, null)) {
      StagedSegment deletion = view.findStagedSegment(stagedIds.getFirst());
      StagedSegment insertion = view.findStagedSegment(stagedIds.getLast());
      assertThat(insertion.containsKey(KeyRange.createForPrefix(encodeKey(150)))).isTrue();
      assertThat(insertion.containsKey(KeyRange.createForPrefix(encodeKey(151)))).isFalse();
      assertThat(insertion.mayContainKey(KeyRange.createForPrefix(encodeKey(500)))).isFalse();
      assertThat(insertion.sharesKey(view.findStagedSegment(oddId))).isFalse();
      assertThat(insertion.sharesKey(view.findStagedSegment(overlappingId))).isTrue();
      assertThat(insertion.affectsRow(StoreFixture.createConstraint(1, 2L, 2L))).isTrue();
      assertThat(insertion.affectsRow(StoreFixture.createConstraint(1, 1L, 1L))).isFalse();
      assertThat(deletion.affectsRow(StoreFixture.createConstraint(1, 1L, 1L))).isTrue();
      assertThat(deletion.affectsRow(StoreFixture.createConstraint(0, 10L, 500L))).isFalse();
    }
  }
}

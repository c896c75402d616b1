package io.lepanto.operator;

import static io.lepanto.operator.TestContext.assertSameRows;
import static io.lepanto.operator.TestContext.collectRows;
import static io.lepanto.operator.TestContext.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.memory.MemoryAccount;
import io.lepanto.operator.memory.MemoryPool;
import io.lepanto.operator.memory.MemoryReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowBufferTest {
  private static final List<Representation> COLUMNS =
      List.of(Representation.LONG, Representation.BYTES);
  private static final List<List<Object>> ROWS =
      LongStream.range(0, 30_000)
          .mapToObj(id -> createRow(id, id % 9 == 0 ? null : ByteString.encodeUtf8("row " + id)))
          .toList();

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 400_000, TestContext.AMPLE_BYTES})
  void replaysRowsWithinMemoryLimit(long memoryBytes) {
    try (TestContext context = new TestContext(directory, 3, memoryBytes)) {
      RowBuffer buffer = context.createBuffer(COLUMNS, ROWS);
      assertThat(buffer.getRowCount()).isEqualTo(ROWS.size());
      assertSameRows(collectRows(buffer), ROWS);
      assertSameRows(collectRows(buffer), ROWS);
      assertThat(context.getSpillSpace().getSpilledBytes() > 0)
          .isEqualTo(memoryBytes < TestContext.AMPLE_BYTES);
      assertThat(context.getMemoryAccount().getPeakBytes()).isLessThanOrEqualTo(memoryBytes);
      buffer.close();
      assertThat(context.getMemoryAccount().getReservedBytes()).isZero();
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void detectsCorruptSpillFile() throws IOException {
    try (TestContext context = new TestContext(directory, 1, 1)) {
      RowBuffer buffer = context.createBuffer(COLUMNS, ROWS);
      Path file = directory.resolve("spill/0");
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      Files.write(file, content);
      assertThatThrownBy(() -> collectRows(buffer))
          .isInstanceOfSatisfying(
              DatabaseException.class,
              error -> assertThat(error.getSqlState()).isEqualTo(SqlState.DATA_CORRUPTED));
    }
  }

  @Test
  void closingAccountReturnsMemoryToPool() {
    MemoryPool pool = TestContext.createPool(900);
    MemoryAccount account = pool.openAccount(Long.MAX_VALUE);
    MemoryReservation first = account.createReservation();
    assertThat(first.tryReserve(601)).isFalse();
    assertThat(first.tryReserve(600)).isTrue();
    assertThat(account.createReservation().tryReserve(200)).isTrue();
    assertThatThrownBy(() -> first.reserve(1 << 30, "a test"))
        .isInstanceOfSatisfying(
            DatabaseException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY));
    account.close();
    first.close();
    assertThat(pool.getReservedBytes()).isZero();
  }

  @Test
  void limitStopsItsSource() {
    try (TestContext context = new TestContext(directory, 1, TestContext.AMPLE_BYTES)) {
      AtomicInteger batchCount = new AtomicInteger();
      RowSource counted =
          context
              .createSource(COLUMNS, ROWS)
              .addOperator(
                  downstream ->
                      new ForwardingConsumer(downstream) {
                        @Override
                        public void accept(RowBatch batch) {
                          batchCount.incrementAndGet();
                          downstream.accept(batch);
                        }
                      });
      assertThat(collectRows(Limit.limitRows(counted, 3990, 20)))
          .isEqualTo(ROWS.subList(3990, 4010));
      assertThat(batchCount).hasValue(2);
      assertThat(collectRows(Limit.limitRows(counted, 29_999, Limit.UNLIMITED)))
          .containsExactly(ROWS.getLast());
    }
  }
}

package io.lepanto.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.LocalDisk;
import io.lepanto.common.io.RateLimiter;
import io.lepanto.common.memory.HeapBudget;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.LongVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.memory.MemoryAccount;
import io.lepanto.operator.memory.MemoryPool;
import io.lepanto.operator.memory.SpillSpace;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** An operator context for tests, with conversions between lists of rows and row sources. */
public final class TestContext implements OperatorContext, AutoCloseable {
  public static final long AMPLE_BYTES = 1L << 30;

  private final int driverCount;
  private final MemoryAccount account;
  private final SpillSpace spillSpace;

  public TestContext(Path directory, int driverCount, long memoryBytes) {
    this.driverCount = driverCount;
    account = createPool(memoryBytes).openAccount(memoryBytes);
    spillSpace = new SpillSpace(new LocalDisk(directory, RateLimiter.UNLIMITED), "spill");
  }

  /** Returns a pool whose node never lacks memory. */
  static MemoryPool createPool(long limitBytes) {
    return new MemoryPool(new HeapBudget(Long.MAX_VALUE), limitBytes, 0);
  }

  @Override
  public int getDriverCount() {
    return driverCount;
  }

  @Override
  public void runDrivers(int count, IntConsumer body) {
    CompletableFuture<?>[] drivers = new CompletableFuture<?>[count];
    Arrays.setAll(
        drivers,
        index -> CompletableFuture.runAsync(() -> body.accept(index), Thread::startVirtualThread));
    try {
      CompletableFuture.allOf(drivers).join();
    } catch (CompletionException failure) {
      throw DatabaseException.fromThrowable(failure);
    }
  }

  @Override
  public void checkpoint() {}

  @Override
  public MemoryAccount getMemoryAccount() {
    return account;
  }

  @Override
  public SpillSpace getSpillSpace() {
    return spillSpace;
  }

  @Override
  public void close() {
    account.close();
    spillSpace.close();
  }

  /** Returns a parallel source of {@code rows}, in reused batches that have noise under NULLs. */
  public RowSource createSource(List<Representation> representations, List<List<Object>> rows) {
    int batchRowCount = rows.size() > 20_000 ? 4000 : rows.size() / 7 + 1;
    return RowSources.createParallel(
        this,
        rows.size() / batchRowCount + 1,
        consumer -> {
          RowBatch batch = RowBatch.create(representations);
          return index -> {
            batch.clear();
            rows.subList(index * batchRowCount, Math.min(rows.size(), (index + 1) * batchRowCount))
                .forEach(batch::appendValues);
            writeNoiseUnderNulls(batch);
            consumer.accept(batch);
          };
        });
  }

  public RowBuffer createBuffer(List<Representation> representations, List<List<Object>> rows) {
    return RowBuffer.materialize(this, representations, createSource(representations, rows));
  }

  /**
   * Returns the rows of {@code source}, and checks batch sizes and that every consumer finishes.
   */
  public static List<List<Object>> collectRows(RowSource source) {
    List<List<Object>> rows = Collections.synchronizedList(new ArrayList<>());
    AtomicInteger openCount = new AtomicInteger();
    source.produce(
        () -> {
          openCount.incrementAndGet();
          return new BatchConsumer() {
            @Override
            public void accept(RowBatch batch) {
              assertThat(batch.getRowCount()).isLessThanOrEqualTo(RowBatch.TARGET_ROW_COUNT);
              for (int column = 0; column < batch.getColumnCount(); column++) {
                assertThat(batch.getColumn(column).getSize()).isEqualTo(batch.getRowCount());
              }
              rows.addAll(IntStream.range(0, batch.getRowCount()).mapToObj(batch::getRow).toList());
            }

            @Override
            public void finish() {
              openCount.decrementAndGet();
            }
          };
        });
    assertThat(openCount).hasValue(0);
    return rows;
  }

  /** Compares two multisets of rows in linear time. */
  public static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected) {
    Map<String, Integer> surplus = new HashMap<>();
    actual.forEach(row -> surplus.merge(row.toString(), 1, Integer::sum));
    expected.forEach(row -> surplus.merge(row.toString(), -1, Integer::sum));
    assertThat(surplus.entrySet().stream().filter(entry -> entry.getValue() != 0).limit(10))
        .as("actual minus expected occurrences")
        .isEmpty();
  }

  public static List<Object> createRow(Object... values) {
    return Arrays.asList(values);
  }

  /** Returns {@code number} as a scalar of {@code representation}; different numbers differ. */
  public static Object convertNumber(Representation representation, long number) {
    return switch (representation) {
      case LONG -> number;
      case DECIMAL -> BigDecimal.valueOf(number, 2);
      case BYTES -> ByteString.encodeUtf8("a shared prefix " + number);
    };
  }

  private static void writeNoiseUnderNulls(RowBatch batch) {
    for (int column = 0; column < batch.getColumnCount(); column++) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        if (batch.getColumn(column) instanceof LongVector longs && longs.isNull(row)) {
          longs.getValues()[row] = row % 5;
        }
      }
    }
  }
}

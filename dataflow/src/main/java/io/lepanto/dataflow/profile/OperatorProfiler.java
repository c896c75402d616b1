package io.lepanto.dataflow.profile;

import io.lepanto.common.io.Clock;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.dataflow.exchange.ExchangeMonitor;
import io.lepanto.dataflow.profile.NodeStatistics.Counter;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.ForwardingConsumer;
import io.lepanto.operator.RowSource;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows which plan node each driver of a task is working for, and charges that node with the
 * driver's time and exchanges. Pipelines push, so a driver works for a node's parent while that
 * consumes a batch. Operators are timed only for EXPLAIN ANALYZE. Thread-safe.
 */
public final class OperatorProfiler implements ExchangeMonitor {
  /** What one driver is doing. */
  private static final class Driver {
    NodeStatistics operator;
    long startNanos;

    Driver(NodeStatistics operator) {
      this.operator = operator;
    }
  }

  private static final ScopedValue<Driver> DRIVER = ScopedValue.newInstance();

  private final @Nullable Clock clock;

  /** Takes the costs of threads that are no drivers, and of work outside any plan node. */
  private final NodeStatistics defaultOperator;

  private final BusyTimer busyTimer;

  public OperatorProfiler(Clock clock, boolean timesOperators, NodeStatistics defaultOperator) {
    this.clock = timesOperators ? clock : null;
    busyTimer = new BusyTimer(clock);
    this.defaultOperator = defaultOperator;
  }

  public long getBusyNanos() {
    return busyTimer.getTotalNanos();
  }

  public NodeStatistics getCurrentOperator() {
    return getDriver().operator;
  }

  /** Runs {@code body} on a new thread as a driver that starts to work for {@code operator}. */
  public void runAsDriver(NodeStatistics operator, Runnable body) {
    Driver driver = new Driver(operator);
    driver.startNanos = readClock();
    busyTimer.startWork();
    ScopedValue.where(DRIVER, driver).run(body);
    busyTimer.stopWork();
    switchOperator(driver, operator);
  }

  /** Returns the result of {@code work}, which is done for {@code operator}. */
  public <T> T callFor(NodeStatistics operator, Supplier<T> work) {
    Driver driver = getDriver();
    NodeStatistics previous = switchOperator(driver, operator);
    T result = work.get();
    switchOperator(driver, previous);
    return result;
  }

  /** Returns {@code source}, with its rows and its work charged to {@code operator}. */
  public RowSource observeOutput(NodeStatistics operator, RowSource source) {
    return consumers -> {
      Driver driver = getDriver();
      NodeStatistics parent = switchOperator(driver, operator);
      source.produce(() -> new ObservedConsumer(callFor(parent, consumers), operator, parent));
      switchOperator(driver, parent);
    };
  }

  @Override
  public void addSentData(long rowCount, long byteCount) {
    getCurrentOperator().addCount(Counter.EXCHANGED_ROWS, rowCount);
    getCurrentOperator().addCount(Counter.EXCHANGED_BYTES, byteCount);
  }

  @Override
  public void addReceivedRows(long rowCount) {
    getCurrentOperator().addCount(Counter.RECEIVED_ROWS, rowCount);
  }

  @Override
  public void recordReceiveBuffer(long peakBytes) {
    getCurrentOperator().recordPeak(Counter.RECEIVE_BUFFER_BYTES, peakBytes);
  }

  @Override
  public void recordSendBuffer(long peakBytes) {
    getCurrentOperator().recordPeak(Counter.SEND_BUFFER_BYTES, peakBytes);
  }

  @Override
  public void runWait(Runnable wait) {
    if (!DRIVER.isBound()) {
      wait.run();
      return;
    }
    busyTimer.stopWork();
    try {
      runPause(wait);
    } finally {
      busyTimer.startWork();
    }
  }

  /** Runs a wait that this node imposes. It counts as busy time, but for no operator. */
  public void runPause(Runnable wait) {
    if (clock == null) {
      wait.run();
      return;
    }
    Driver driver = getDriver();
    switchOperator(driver, driver.operator);
    wait.run();
    driver.startNanos = readClock();
  }

  private Driver getDriver() {
    if (DRIVER.isBound()) {
      return DRIVER.get();
    }
    Driver visitor = new Driver(defaultOperator);
    visitor.startNanos = readClock();
    return visitor;
  }

  private NodeStatistics switchOperator(Driver driver, NodeStatistics operator) {
    NodeStatistics previous = driver.operator;
    driver.operator = operator;
    if (clock != null) {
      long nowNanos = clock.getNanos();
      previous.addCount(Counter.BUSY_NANOS, nowNanos - driver.startNanos);
      driver.startNanos = nowNanos;
    }
    return previous;
  }

  private long readClock() {
    return clock == null ? 0 : clock.getNanos();
  }

  /** The boundary between an operator and its parent. */
  private final class ObservedConsumer extends ForwardingConsumer {
    /** Rows are published after so many batches, since all drivers share the counter. */
    private static final int PUBLISHED_BATCH_COUNT = 64;

    private final NodeStatistics operator;
    private final NodeStatistics parent;
    private long rowCount;
    private int batchCount;

    ObservedConsumer(BatchConsumer downstream, NodeStatistics operator, NodeStatistics parent) {
      super(downstream);
      this.operator = operator;
      this.parent = parent;
    }

    @Override
    public void accept(RowBatch batch) {
      rowCount += batch.getRowCount();
      if (++batchCount % PUBLISHED_BATCH_COUNT == 0) {
        publishRows();
      }
      Driver driver = getDriver();
      NodeStatistics previous = switchOperator(driver, parent);
      downstream.accept(batch);
      switchOperator(driver, previous);
    }

    @Override
    public void finish() {
      publishRows();
      Driver driver = getDriver();
      NodeStatistics previous = switchOperator(driver, parent);
      downstream.finish();
      switchOperator(driver, previous);
    }

    private void publishRows() {
      operator.addCount(Counter.OUTPUT_ROWS, rowCount);
      rowCount = 0;
    }
  }
}

package io.lepanto.simulation;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.AdmissionController;
import io.lepanto.common.io.Clock;
import io.lepanto.common.io.NodeEnvironment;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One machine of a {@link Simulation}: a disk, a clock, and at most one running process. A task of
 * a blocking executor runs in one step, after a delay that stands for its disk time.
 */
public final class SimulatedNode implements Clock {
  private static final long START_EPOCH_MICROS = 1_800_000_000_000_000L;
  private static final long LOG_TASK_NANOS = 500_000;
  private static final long BACKGROUND_TASK_NANOS = 2_000_000;

  private final Simulation simulation;
  private final int nodeId;
  private final SimulatedDisk disk;
  private @Nullable SimulatedProcess process;
  private long clockOffsetMicros;
  private long diskStalledUntilNanos;

  SimulatedNode(Simulation simulation, int nodeId) {
    this.simulation = simulation;
    this.nodeId = nodeId;
    disk = new SimulatedDisk(simulation.getRandom(), () -> endProcess(true));
  }

  public int getNodeId() {
    return nodeId;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns whether a process exists, paused or not. */
  public boolean isRunning() {
    return process != null;
  }

  /** Starts a process, and runs {@code main} on its event loop before returning. */
  public NodeEnvironment start(Consumer<NodeEnvironment> main) {
    if (process != null) {
      throw new IllegalStateException("node is already running: nodeId=" + nodeId);
    }
    disk.restorePower();
    SimulatedProcess newProcess = new SimulatedProcess(simulation);
    process = newProcess;
    NodeEnvironment environment =
        new NodeEnvironment(
            nodeId,
            simulation.getNodes().size(),
            this,
            newProcess,
            disk,
            simulation.getNetwork().createEndpoint(nodeId, newProcess),
            createExecutor(newProcess, LOG_TASK_NANOS),
            createExecutor(newProcess, BACKGROUND_TASK_NANOS),
            new AdmissionController(this),
            new Random(simulation.getRandom().nextLong()),
            failure -> handleFatalError(newProcess, failure));
    newProcess.runTask(true, () -> main.accept(environment));
    return environment;
  }

  /** Ends the process as SIGKILL does: connections close, and unsynced writes stay in the cache. */
  public void kill() {
    endProcess(false);
  }

  /** Ends the process silently, and loses or tears its unsynced writes. */
  public void losePower() {
    disk.losePower();
  }

  /** Freezes every thread, as SIGSTOP does. Connections stay open. */
  public void pause() {
    if (process != null) {
      process.pause();
    }
  }

  /** Stops only the event loop until {@link #resume}, as a long backlog of tasks does. */
  public void blockEventLoop() {
    if (process != null) {
      process.blockEventLoop();
    }
  }

  /** Stops only the event loop until {@link #resume}, as a page fault or a full core does. */
  public void suspendEventLoop() {
    if (process != null) {
      process.suspendEventLoop();
    }
  }

  /** Adds to the CPU time that the event loop reports, without delaying it. */
  public void addCpuTime(Duration duration) {
    if (process != null) {
      process.addCpuTime(duration);
    }
  }

  public void resume() {
    if (process != null) {
      process.resume();
    }
  }

  /** Delays every blocking task until {@code duration} from now. */
  public void stallDisk(Duration duration) {
    diskStalledUntilNanos = simulation.getNanos() + duration.toNanos();
  }

  /** Moves the wall clock by {@code offset}, which may be negative. */
  public void jumpClock(Duration offset) {
    clockOffsetMicros += offset.toNanos() / 1_000;
  }

  @Override
  public long getNanos() {
    return simulation.getNanos();
  }

  @Override
  public long getEpochMicros() {
    return START_EPOCH_MICROS + clockOffsetMicros + simulation.getNanos() / 1_000;
  }

  private Executor createExecutor(SimulatedProcess owner, long typicalNanos) {
    return task -> {
      long stallNanos = Math.max(0, diskStalledUntilNanos - simulation.getNanos());
      owner.submitTask(stallNanos + simulation.drawLatencyNanos(typicalNanos), false, task);
    };
  }

  /** An injected disk error ends the process. Any other fatal error fails the simulation. */
  private void handleFatalError(SimulatedProcess owner, Throwable failure) {
    if (!owner.isAlive()) {
      return;
    }
    SqlState sqlState = DatabaseException.fromThrowable(failure).getSqlState();
    kill();
    boolean isInjected =
        sqlState == SqlState.DISK_FULL || (sqlState == SqlState.IO_ERROR && disk.hasFailedSync());
    if (!isInjected) {
      // The caller may be inside a future, which would swallow the error.
      simulation.schedule(
          Duration.ZERO,
          () -> {
            throw new AssertionError("fatal error: nodeId=" + nodeId, failure);
          });
    }
  }

  private void endProcess(boolean isSilent) {
    if (process != null) {
      process.end();
      process = null;
      simulation.getNetwork().removeEndpoint(nodeId, isSilent);
    }
  }
}

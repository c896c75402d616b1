package io.lepanto.common.io;

/**
 * Counts the work of the current thread, and runs a checkpoint at fixed intervals of it. Code that
 * can run long on one value reports its work here, and so need not know where it runs: on a
 * statement's thread the checkpoint yields and detects cancellation, and on the event loop it ends
 * work that has exceeded its budget. A unit is one byte or one step of a loop, at most about 10 ns.
 */
public final class WorkMeter {
  /** The part of a thread's execution to which one checkpoint applies. */
  public static final class Scope implements AutoCloseable {
    private final WorkMeter previous;

    private Scope(WorkMeter previous) {
      this.previous = previous;
    }

    @Override
    public void close() {
      CURRENT.set(previous);
    }
  }

  /**
   * Ends work that is too long for the event loop, and must be repeated on a statement's thread.
   */
  public static final class BudgetExceededException extends RuntimeException {
    public BudgetExceededException() {
      super(null, null, false, false);
    }
  }

  /** What one task of the event loop may do for a statement: a few milliseconds. */
  public static final long EVENT_LOOP_BUDGET_UNITS = 1 << 20;

  /** The work of building one token, or one node of a syntax tree or a compiled expression. */
  public static final long TREE_NODE_UNITS = 64;

  private static final int COPIED_BYTES_PER_UNIT = 8;
  private static final int MAX_UNCHECKED_COPY_BYTES = 64 << 10;

  private static final ThreadLocal<WorkMeter> CURRENT =
      ThreadLocal.withInitial(() -> new WorkMeter(Long.MAX_VALUE, () -> {}));

  private final long intervalUnits;
  private final Runnable checkpoint;
  private long remainingUnits;

  private WorkMeter(long intervalUnits, Runnable checkpoint) {
    this.intervalUnits = intervalUnits;
    this.checkpoint = checkpoint;
    remainingUnits = intervalUnits;
  }

  /** Makes this thread run {@code checkpoint} after every {@code intervalUnits} of work. */
  public static Scope openScope(long intervalUnits, Runnable checkpoint) {
    Scope scope = new Scope(CURRENT.get());
    CURRENT.set(new WorkMeter(intervalUnits, checkpoint));
    return scope;
  }

  /** Makes this thread throw {@link BudgetExceededException} after {@code budgetUnits} of work. */
  public static Scope openBudget(long budgetUnits) {
    return openScope(
        budgetUnits,
        () -> {
          throw new BudgetExceededException();
        });
  }

  /**
   * Reports work, before it is done if its size is known. It may block, and throws whatever the
   * checkpoint throws.
   */
  public static void addWork(long units) {
    WorkMeter meter = CURRENT.get();
    meter.remainingUnits -= units;
    if (meter.remainingUnits < 0) {
      runCheckpoint();
    }
  }

  /** Runs the checkpoint if {@code units} of work would, without counting them. */
  public static void checkRemainingWork(long units) {
    if (CURRENT.get().remainingUnits < units) {
      runCheckpoint();
    }
  }

  /** Like {@link #checkRemainingWork}, before a copy that a caller counts only afterwards. */
  public static void checkBeforeCopy(int byteCount) {
    if (byteCount > MAX_UNCHECKED_COPY_BYTES) {
      checkRemainingWork(byteCount / COPIED_BYTES_PER_UNIT);
    }
  }

  /** Runs this thread's checkpoint now, as between two batches. */
  public static void runCheckpoint() {
    WorkMeter meter = CURRENT.get();
    meter.remainingUnits = meter.intervalUnits;
    meter.checkpoint.run();
  }
}

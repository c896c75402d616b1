package io.lepanto.operator.function;

import io.lepanto.common.vector.ColumnVector;

/** The loop of one function or cast over vectors. An instance belongs to one thread. */
@FunctionalInterface
public interface Kernel {
  /** Computes {@code result}, which has just been reset to the size of the arguments. */
  void apply(ColumnVector[] arguments, ColumnVector result, StatementContext context);

  /** Returns an equivalent kernel that keeps no table of earlier results. */
  default Kernel withoutResultCache() {
    return this;
  }

  /** What a kernel is given for the rows in which an argument is NULL. */
  enum NullHandling {
    /** Nothing: the result is NULL, and the rows are removed from the arguments. */
    REMOVED,
    /**
     * The result is NULL, but the kernel first runs on whatever longs lie under the NULLs. Only if
     * it fails does it run again with those rows removed.
     */
    SPECULATIVE,
    /** The NULLs. */
    VISIBLE
  }
}

package io.lepanto.transaction;

/** Interprets the requests of {@link ProcedureCall}s at a fragment's primary. */
@FunctionalInterface
public interface ProcedureHandler {
  /**
   * Runs on the event loop, and must be short and have no effect outside {@code context}.
   *
   * <p>On a lock conflict or an uncached block, a context method throws an unchecked exception that
   * is not a {@code DatabaseException}. The handler must let it pass; the run's writes are then
   * discarded and the run is repeated later. A {@code DatabaseException} that leaves this method
   * fails the gateway's future and aborts the transaction.
   */
  ProcedureResult runProcedure(ProcedureContext context, byte[] request);
}

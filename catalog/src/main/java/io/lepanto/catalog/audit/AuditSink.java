package io.lepanto.catalog.audit;

import io.lepanto.sql.parser.Identifiers;
import io.lepanto.sql.parser.SyntaxLimits;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Accepts audit records from any thread, and never blocks or fails. */
public interface AuditSink {
  /**
   * Queues a record, or counts it as lost if the queue is full.
   *
   * @param record is called later, on another thread
   * @param textBytes about how much text and parameters {@code record} holds
   */
  void addRecord(AuditCategory category, Supplier<AuditRecord> record, int textBytes);

  /** Returns a future that completes once all earlier records are durable or lost. */
  default CompletableFuture<Void> syncRecords() {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Returns whether a keyed statement should wait for {@link #syncRecords}. That suits an
   * operator's few statements, but not an application's. Only the event loop calls it.
   */
  default boolean tryAcquireOptionalSync() {
    return false;
  }

  /** Returns the number of records that were not written, since the node started. */
  default long getLostCount() {
    return 0;
  }

  /** Queues an event outside a session, such as a login. A client may have chosen {@code role}. */
  default void addEvent(
      AuditCategory category, String role, String address, String action, String outcome) {
    AuditRecord.Actor actor =
        new AuditRecord.Actor(
            Identifiers.truncateIdentifier(role, SyntaxLimits.MAX_IDENTIFIER_BYTES), address, null);
    AuditRecord record = new AuditRecord(Instant.now(), actor, null, action, null, null, outcome);
    addRecord(category, () -> record, 0);
  }
}

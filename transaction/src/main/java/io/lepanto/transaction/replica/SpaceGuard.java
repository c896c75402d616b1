package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.DiskUse;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.RequestType;
import io.lepanto.storage.TableWrites;
import io.lepanto.storage.WriteLayer;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.protocol.NodeContext;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a fragment's new rows out of the reserves of its two disks; see {@link DiskUse}. A node
 * that does not answer refuses nothing, since its failure is handled by replication. It belongs to
 * one term of the primary, and to the event loop.
 */
final class SpaceGuard {
  /** A request and, if there is space, its response. */
  record SpaceCheck(DiskUse use, long byteCount) {}

  private static final RequestType<SpaceCheck, SpaceCheck> CHECK_SPACE =
      new RequestType<>(
          "transaction.checkSpace", SpaceCheck.class, SpaceCheck.class, TrafficClass.COMMIT);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

  private final NodeContext node;
  private final RecordLog log;

  /** The error for new rows while both disks are almost full. One full disk only fails over. */
  private @Nullable DatabaseException refusal;

  SpaceGuard(NodeContext node, RecordLog log) {
    this.node = node;
    this.log = log;
  }

  /** Answers the checks of all nodes. {@code unflushedBytes} will reach this node's disk too. */
  static void registerHandler(NodeContext node, LongSupplier unflushedBytes) {
    node.rpc()
        .registerRequestHandler(
            CHECK_SPACE,
            (_, check) -> {
              long byteCount = check.byteCount() + unflushedBytes.getAsLong();
              return node.scheduler()
                  .callInBackground(
                      () -> {
                        check.use().checkSpace(node.environment().disk(), byteCount);
                        return check;
                      });
            });
  }

  /**
   * Fails with 53100 unless both disks can take {@code byteCount} in their logs and their stores.
   */
  CompletableFuture<Void> checkBulkWrite(long byteCount) {
    SpaceCheck check = new SpaceCheck(DiskUse.BULK_WRITE, 2 * byteCount);
    return findShortage(node.getNodeId(), check)
        .thenAcceptBoth(
            findShortage(getBackupNodeId(), check),
            (local, remote) ->
                local
                    .or(() -> remote)
                    .ifPresent(
                        error -> {
                          throw error;
                        }));
  }

  /** Returns the error for {@code writes}, if they add row versions that must not be admitted. */
  @Nullable DatabaseException findRefusal(WriteSet writes) {
    return refusal != null && writes.getTables().stream().anyMatch(SpaceGuard::addsUserRows)
        ? refusal
        : null;
  }

  /** Samples the disks until the term ends. The backup is asked only while this disk is full. */
  void sampleDisks() {
    if (!log.isOpen()) {
      return;
    }
    SpaceCheck check = new SpaceCheck(DiskUse.KEYED_WRITE, 0);
    node.scheduler()
        .callInBackground(() -> check.use().hasSpace(node.environment().disk()))
        .thenCompose(
            hasSpace ->
                hasSpace
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : findShortage(getBackupNodeId(), check))
        .whenComplete(
            (shortage, _) -> {
              refusal = shortage == null ? null : shortage.orElse(null);
              node.scheduler().schedule(SAMPLE_INTERVAL, this::sampleDisks);
            });
  }

  private int getBackupNodeId() {
    return node.router().getBackupNodeId(log.getFragmentId());
  }

  private CompletableFuture<Optional<DatabaseException>> findShortage(
      int nodeId, SpaceCheck check) {
    return node.rpc()
        .sendRequest(nodeId, CHECK_SPACE, check, REQUEST_TIMEOUT)
        .handle(
            (_, failure) ->
                Optional.ofNullable(failure)
                    .map(DatabaseException::fromThrowable)
                    .filter(error -> error.getSqlState() == SqlState.DISK_FULL)
                    .map(
                        error ->
                            error.withField(
                                ErrorField.DETAIL,
                                "The disk is that of node %d.".formatted(nodeId))));
  }

  /** Table 0 is the catalog, which the DDL that frees space must be able to write. */
  private static boolean addsUserRows(TableWrites table) {
    return table.getTableId() != 0
        && table.getLayers().stream()
            .anyMatch(
                layer ->
                    layer instanceof WriteLayer.BufferedRows rows
                        && rows.writes().values().stream()
                            .anyMatch(write -> write.values() != null));
  }
}

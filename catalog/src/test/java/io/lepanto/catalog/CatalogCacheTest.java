package io.lepanto.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.catalog.CatalogRequest.Rows;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.NodeEnvironment;
import io.lepanto.replication.FragmentPlacement;
import io.lepanto.replication.Placement;
import io.lepanto.replication.PlacementMap;
import io.lepanto.rpc.NetworkRpc;
import io.lepanto.simulation.Simulation;
import io.lepanto.transaction.Cancellation;
import io.lepanto.transaction.ProcedureCall;
import io.lepanto.transaction.ProcedureResult;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.TransactionManager;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CatalogCacheTest {
  private final EmptyCatalog catalog = new EmptyCatalog();

  @Test
  void keepsServingVersionCheckedStatementsWhileDdlIsInDoubt() {
    NodeEnvironment environment = new Simulation(1, 2).getNode(0).start(_ -> {});
    CatalogCache cache =
        new CatalogCache(
            environment, new NetworkRpc(environment), catalog, new CopySelector(catalog, 0));

    assertThat(cache.refreshCatalog().exceptionNow()).hasMessage("in doubt");
    assertThat(cache.findCatalog()).isNotNull();
    assertThat(cache.getCatalog()).isCompleted();
    assertThat(catalog.appliedReadCount).isEqualTo(1);

    catalog.isDdlInDoubt = false;
    assertThat(cache.refreshCatalog()).isCompleted();
    assertThat(catalog.appliedReadCount).isEqualTo(1);
  }

  /** One serving fragment whose catalog has no rows. */
  private static final class EmptyCatalog implements TransactionManager, PlacementMap {
    boolean isDdlInDoubt = true;
    int appliedReadCount;

    @Override
    public CompletableFuture<ProcedureResult> readLatest(ProcedureCall call) {
      return isDdlInDoubt
          ? CompletableFuture.failedFuture(
              new DatabaseException(SqlState.CANNOT_CONNECT_NOW, "in doubt"))
          : createAnswer();
    }

    @Override
    public CompletableFuture<ProcedureResult> readApplied(ProcedureCall call) {
      appliedReadCount++;
      return createAnswer();
    }

    @Override
    public Placement getPlacement() {
      return new Placement(List.of(new FragmentPlacement(1, 0, 1, true, true)), List.of(0, 1));
    }

    @Override
    public boolean isSilent(int nodeId, Duration threshold) {
      return false;
    }

    @Override
    public boolean isSlowerThanPeers() {
      return false;
    }

    @Override
    public void addListener(Consumer<Placement> listener) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Transaction beginTransaction() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Transaction beginRetry(Transaction aborted) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<ProcedureResult>> executeAndCommit(
        List<ProcedureCall> calls, long priority, Cancellation cancellation) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> flushCommits() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long generatePriority() {
      throw new UnsupportedOperationException();
    }

    private static CompletableFuture<ProcedureResult> createAnswer() {
      byte[] rows = RecordCodec.of(Rows.class).encode(new Rows(List.of()));
      return CompletableFuture.completedFuture(new ProcedureResult(rows, false));
    }
  }
}

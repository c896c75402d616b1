package io.lepanto.session;

import io.lepanto.catalog.SessionFence;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.session.backup.BackupProcedure;
import io.lepanto.session.response.Response;
import io.lepanto.sql.ast.AccessStatement;
import io.lepanto.sql.ast.CursorStatement;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.SessionStatement;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.ast.TransactionStatement;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Serves Execute requests. A keyed statement joins the {@link KeyedPipeline}, a control statement
 * runs on the event loop, and everything else runs on a worker.
 */
final class PortalRunner {
  private final SessionState state;
  private final KeyedPipeline keyedPipeline;

  PortalRunner(SessionState state, KeyedPipeline keyedPipeline) {
    this.state = state;
    this.keyedPipeline = keyedPipeline;
  }

  /** Returns whether {@code execute} would only add a statement to the pipeline. */
  boolean isKeyed(Request.Execute execute) {
    Portal portal = state.portals.findPortal(execute.portalName());
    return portal != null && isKeyed(portal);
  }

  /** Returns whether {@code execute} would run COMMIT. */
  boolean isCommit(Request.Execute execute) {
    Portal portal = state.portals.findPortal(execute.portalName());
    return portal != null
        && portal.prepared().statement().getSyntax() instanceof TransactionStatement.Commit;
  }

  CompletableFuture<Void> executePortal(Request.Execute execute) {
    Portal portal = state.portals.getPortal(execute.portalName());
    state.activity.setStatement(portal.prepared().statement());
    Statement syntax = portal.prepared().statement().getSyntax();
    if (syntax == null) {
      state.responses.addResponse(Response.Signal.EMPTY_QUERY);
      return Session.DONE;
    }
    state.getTransaction().checkAllowed(syntax);
    boolean isKeyed = isKeyed(portal);
    if (!portal.output().beginFetch(execute.rowLimit())) {
      return deliverOutput(portal);
    }
    CompletableFuture<Void> logging = state.audit.logStatement(portal);
    return logging.isDone()
        ? startPortal(portal, syntax, isKeyed)
        : state.registerCancellable(logging).thenCompose(_ -> startPortal(portal, syntax, isKeyed));
  }

  private CompletableFuture<Void> startPortal(Portal portal, Statement syntax, boolean isKeyed) {
    if (isKeyed) {
      portal.getQuery().beginStatement(state.getTransaction());
      CompletableFuture<Void> ready = portal.getQuery().isWrite() ? prepareWrite() : Session.DONE;
      return ready.thenCompose(_ -> keyedPipeline.addStatement(portal));
    }
    return startStatement(portal, syntax).thenCompose(_ -> deliverOutput(portal));
  }

  CompletableFuture<Void> runAsDataflow(Portal portal) {
    return startQuery(portal).thenCompose(_ -> deliverOutput(portal));
  }

  /** Passes on the portal's available output, and queues another step if more is to come. */
  CompletableFuture<Void> deliverOutput(Portal portal) {
    if (portal.output().transferResponses(state.responses)) {
      return Session.DONE;
    }
    state.steps.addFirst(new Step.Deliver(portal));
    return portal.output().awaitResponse();
  }

  private static boolean isKeyed(Portal portal) {
    return portal.prepared().statement().getSyntax() instanceof DataStatement
        && portal.getQuery().keyed() != null
        && portal.getQuery().actions().isEmpty()
        && !portal.output().isStarted();
  }

  CompletableFuture<Void> startQuery(Portal portal) {
    CompiledQuery query = portal.getQuery();
    query.beginStatement(state.getTransaction());
    CompletableFuture<Void> start =
        startWorker(portal, query.isWrite(), statement -> statement.runQuery(query));
    // A write takes effect as a whole, however few of its rows the client fetches.
    return query.isWrite() && portal.output().hasRowLimit()
        ? start.thenCompose(_ -> portal.output().materializeRows())
        : start;
  }

  private CompletableFuture<Void> startStatement(Portal portal, Statement syntax) {
    PortalOutput output = portal.output();
    return switch (syntax) {
      case TransactionStatement statement ->
          new ControlStatements(state).runStatement(statement).thenAccept(output::finishOutput);
      case CursorStatement statement ->
          new CursorStatements(state, this).runStatement(statement, portal);
      case SessionStatement statement ->
          new ControlStatements(state)
              .runStatement(statement, portal)
              .thenAccept(output::finishOutput);
      case Statement.Prepare prepare ->
          new StatementBinder(state)
              .runPrepare(prepare, portal.prepared().statement())
              .thenRun(() -> output.finishOutput("PREPARE"));
      case Statement.Execute _ ->
          throw DatabaseException.createUnsupported("EXECUTE of a prepared EXECUTE");
      case Statement.LockTables lock -> {
        if (state.getTransaction().getState() == SessionTransaction.State.IMPLICIT
            && !(state.steps.peek() instanceof Step.BindSimple)) {
          throw ControlStatements.createNoBlockError("LOCK TABLE");
        }
        state.getTransaction().beginStatement("LOCK TABLE", !lock.isAccessShare());
        yield startWorker(portal, lock.excludesWriters(), statement -> statement.lockTables(lock));
      }
      case DataStatement _ -> startQuery(portal);
      case Statement.Explain explain -> {
        CompiledQuery query = portal.getQuery();
        if (explain.isAnalyze()) {
          query.beginStatement(state.getTransaction());
        }
        yield startWorker(
            portal, query.isWrite(), statement -> statement.explainQuery(explain, query));
      }
      case Statement.Copy copy when copy.isFrom() -> {
        state.getTransaction().beginStatement("COPY FROM", true);
        CopyInput input = state.openCopyInput();
        yield startWorker(portal, true, statement -> statement.copyFromClient(copy, input));
      }
      case Statement.Copy copy -> {
        boolean isWrite = copy.query() != null && !(copy.query() instanceof Query);
        state.getTransaction().beginStatement("COPY", isWrite);
        yield startWorker(portal, isWrite, statement -> statement.copyToClient(copy));
      }
      case DefinitionStatement definition -> {
        state.openTemporarySchema();
        boolean isOnlyStatement =
            state.getTransaction().getState() == SessionTransaction.State.IMPLICIT
                && !state.getTransaction().hasStatement()
                && !(state.steps.peek() instanceof Step.BindSimple);
        boolean isFirstWrite =
            !state.getTransaction().exposesLaterWrites()
                && state.getTransaction().getSavepointCount() == 0;
        state.getTransaction().beginStatement("DDL", true);
        yield startWorker(
            portal,
            true,
            statement -> statement.runDefinition(definition, isOnlyStatement, isFirstWrite));
      }
      case AccessStatement access -> {
        state.getTransaction().beginStatement("DDL", true);
        yield startWorker(portal, true, statement -> statement.runAccessChange(access));
      }
      case Statement.Call call when ControlStatements.isFence(call) ->
          new ControlStatements(state).runFence(call).thenAccept(output::finishOutput);
      case Statement.Call call -> {
        boolean isWrite = BackupProcedure.resolveCall(call).isWrite();
        state.getTransaction().beginStatement("CALL", isWrite);
        yield startWorker(portal, isWrite, statement -> statement.runCall(call));
      }
      case Statement.Maintenance maintenance ->
          startWorker(portal, false, statement -> statement.runMaintenance(maintenance));
    };
  }

  private CompletableFuture<Void> startWorker(
      Portal portal, boolean isWrite, Function<WorkerStatement, String> task) {
    return (isWrite ? prepareWrite().thenCompose(_ -> lockFence()) : Session.DONE)
        .thenRun(
            () -> {
              WorkerStatement.Inputs inputs = WorkerStatement.captureInputs(state, portal);
              state.getTransaction().markWorkerUsed();
              if (state.getTransaction().exposesLaterWrites()) {
                portal.output().markReadsOwnWrites();
              }
              startProducer(portal, sink -> task.apply(new WorkerStatement(inputs, sink)));
            });
  }

  /** Runs {@code task} on a worker. It emits the portal's responses, and returns the tag. */
  void startProducer(Portal portal, Function<Consumer<Response>, String> task) {
    portal.output().startWorker(state.services, portal.prepared().statement().getMemory(), task);
    state.portals.addWorker(portal);
  }

  /**
   * Keeps suspended portals from seeing the next write. One that began before the transaction's
   * first write reads the snapshot only, and can stay suspended.
   */
  private CompletableFuture<Void> prepareWrite() {
    state.getTransaction().markWritten();
    if (state.getTransaction().hasCommitAction()) {
      state.getTransaction().openTransaction(); // It cannot commit in one exchange.
    }
    return state.registerCancellable(state.portals.materializePortals());
  }

  private CompletableFuture<?> lockFence() {
    SessionFence fence = state.findFence();
    return fence == null
        ? Session.DONE
        : state.services.catalogWriter().lockFence(state.getTransaction().openTransaction(), fence);
  }
}

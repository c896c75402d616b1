package io.lepanto.session;

import io.lepanto.catalog.monitor.CursorStatus;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.SessionZone;
import io.lepanto.operator.function.DeferredError;
import io.lepanto.session.response.Response;
import io.lepanto.session.response.RowChunk;
import io.lepanto.sql.ast.CursorStatement;
import io.lepanto.sql.ast.CursorStatement.Direction;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.Statement;
import io.lepanto.transaction.protocol.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs DECLARE, FETCH, MOVE and CLOSE. A cursor is a suspended portal. The worker of a FETCH passes
 * the cursor's rows to the FETCH's own portal.
 */
record CursorStatements(SessionState state, PortalRunner runner) {
  /** What a cursor may retain without another reservation: its plan and a small result. */
  private static final long CURSOR_BYTES = 64 << 10;

  CompletableFuture<Void> runStatement(CursorStatement statement, Portal portal) {
    return switch (statement) {
      case CursorStatement.Declare declare -> declareCursor(declare, portal);
      case CursorStatement.Fetch fetch -> startFetch(fetch, portal);
      case CursorStatement.Close close -> {
        String name = close.name();
        if (name == null) {
          state.portals.closeAllPortals();
        } else {
          getCursor(name);
          state.portals.closePortal(name);
        }
        portal.output().finishOutput(name == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR");
        yield Session.DONE;
      }
    };
  }

  /** Waits for the query's first rows, by when it has fixed its snapshot and visible writes. */
  private CompletableFuture<Void> declareCursor(CursorStatement.Declare declare, Portal portal) {
    CompiledQuery query = portal.getQuery();
    if (declare.isHoldable() && query.locksRows()) {
      throw DatabaseException.createUnsupported("DECLARE CURSOR WITH HOLD ... FOR UPDATE");
    }
    if (!declare.isHoldable()
        && state.getTransaction().getState() == SessionTransaction.State.IMPLICIT
        && !(state.steps.peek() instanceof Step.BindSimple)) {
      throw ControlStatements.createNoBlockError("DECLARE CURSOR");
    }
    ParsedStatement statement = portal.prepared().statement();
    PortalOutput output = new PortalOutput(true, true);
    Portal cursor =
        new Portal(
            new PreparedStatement(statement, query.shape()),
            query,
            portal.parameters(),
            portal.parameterBytes(),
            new Formats(new boolean[] {declare.isBinary()}),
            output);
    state.reserveMemory(
        cursor, CURSOR_BYTES + statement.getMemory().getByteCount() + portal.parameterBytes());
    state.portals.addCursor(
        new CursorStatus(
            declare.name(),
            statement.getText(),
            declare.isHoldable(),
            declare.isBinary(),
            state.createContext(portal).statementTimestamp()),
        cursor);
    output.beginFetch(0);
    return runner
        .startQuery(cursor)
        .thenCompose(_ -> output.awaitResponse())
        .thenRun(
            () -> {
              DatabaseException failure = output.getFailure();
              // As in PostgreSQL, FETCH reports the errors of rows.
              if (failure != null && !DeferredError.isDeferrable(failure)) {
                throw failure;
              }
              output.endFetch();
              portal.output().finishOutput("DECLARE CURSOR");
            });
  }

  private CompletableFuture<Void> startFetch(CursorStatement.Fetch fetch, Portal portal) {
    Portal cursor = getCursor(fetch.name());
    PortalOutput source = cursor.output();
    StatementShape shape = cursor.prepared().shape();
    Statement syntax = cursor.prepared().statement().getSyntax();
    if (source.isFetching()) {
      throw new DatabaseException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "portal \"%s\" cannot be run".formatted(fetch.name()));
    } else if (!(syntax instanceof Query || syntax instanceof CursorStatement.Declare)
        || !shape.returnsRows()) {
      throw DatabaseException.createUnsupported("FETCH or MOVE in a portal that is not a query");
    } else if (!fetch.isMove()
        && !shape.columnTypes().equals(portal.prepared().shape().columnTypes())) {
      throw DatabaseException.createUnsupported("FETCH from a cursor that was declared after Bind");
    }
    boolean isAbsolute = fetch.direction() == Direction.ABSOLUTE;
    long distance = fetch.count() - (isAbsolute ? source.getPosition() : 0);
    boolean repeatsRow =
        distance == 0 && (isAbsolute ? fetch.count() > 0 : source.isOnRow() && !fetch.isMove());
    if (distance < 0 || repeatsRow) {
      throw syntax instanceof CursorStatement.Declare declare && !declare.isNoScroll()
          ? DatabaseException.createUnsupported("moving a cursor backward")
          : new DatabaseException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward");
    }
    String tagPrefix = fetch.isMove() ? "MOVE " : "FETCH ";
    if (distance == 0) {
      portal.output().finishOutput(tagPrefix + (source.isOnRow() ? 1 : 0));
      return Session.DONE;
    }
    long skippedCount = fetch.direction() == Direction.FORWARD ? 0 : distance - 1;
    SessionZone timeZone = state.getSettings().getTimeZone();
    Function<Consumer<Response>, String> task =
        sink -> {
          takeRows(source, skippedCount, _ -> {});
          long rowCount =
              takeRows(
                  source,
                  distance - skippedCount,
                  fetch.isMove()
                      ? _ -> {}
                      : shape.createTranscoder(
                          cursor.resultFormats(), portal.resultFormats(), timeZone, sink));
          state.getEventLoop().execute(source::endFetch);
          return tagPrefix + rowCount;
        };
    return (source.beginFetch(0) ? runner.startQuery(cursor) : Session.DONE)
        .thenCompose(
            _ -> {
              runner.startProducer(portal, task);
              // The cursor moves by the whole count, however few rows this Execute asks for.
              return portal.output().hasRowLimit()
                  ? portal.output().materializeRows()
                  : Session.DONE;
            });
  }

  /**
   * Passes on up to {@code maxRowCount} rows of {@code source}, and returns their count. Blocks.
   */
  private long takeRows(PortalOutput source, long maxRowCount, Consumer<RowChunk> consumer) {
    long rowCount = 0;
    while (rowCount < maxRowCount) {
      long remainingCount = maxRowCount - rowCount;
      Optional<RowChunk> rows =
          Futures.awaitResult(
              Session.DONE.thenComposeAsync(
                  _ -> source.takeRows(remainingCount), state.getEventLoop()));
      if (rows.isEmpty()) {
        break;
      }
      consumer.accept(rows.get());
      rowCount += rows.get().getRowCount();
    }
    return rowCount;
  }

  private Portal getCursor(String name) {
    if (state.portals.findPortal(name) == null) {
      throw new DatabaseException(
          SqlState.INVALID_CURSOR_NAME, "cursor \"%s\" does not exist".formatted(name));
    }
    return state.portals.getPortal(name);
  }
}

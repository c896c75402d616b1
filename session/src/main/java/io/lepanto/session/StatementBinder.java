package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.SessionZone;
import io.lepanto.session.backup.BackupProcedure;
import io.lepanto.session.response.Response;
import io.lepanto.session.setting.Setting;
import io.lepanto.sql.ast.CursorStatement;
import io.lepanto.sql.ast.SessionStatement;
import io.lepanto.sql.ast.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves the requests that create, describe and close prepared statements and portals. */
final class StatementBinder {
  private static final String UNNAMED = "";
  private static final Request EXECUTE_UNNAMED = new Request.Execute(UNNAMED, 0);

  private final SessionState state;
  private final StatementCompiler compiler;

  StatementBinder(SessionState state) {
    this.state = state;
    compiler = state.services.compiler();
  }

  /** Replaces a simple query with the steps of its statements, followed by a Sync. */
  CompletableFuture<Void> divideQuery(String sql) {
    state.steps.addFirst(new Request.Sync());
    state.statements.removeStatement(UNNAMED);
    return state
        .registerCancellable(compiler.parseText(sql, new int[0]))
        .thenAccept(
            statements -> {
              for (ParsedStatement statement : statements.reversed()) {
                state.steps.addFirst(EXECUTE_UNNAMED);
                state.steps.addFirst(new Step.BindSimple(statement));
              }
            });
  }

  CompletableFuture<Void> bindSimple(ParsedStatement statement) {
    return compileStatement(statement)
        .thenAccept(
            query -> {
              state.checkAdmission(query);
              StatementShape shape = describeShape(statement, query);
              if (!shape.parameterTypes().isEmpty()) {
                throw new DatabaseException(
                    SqlState.UNDEFINED_PARAMETER, "there is no parameter $1");
              }
              PreparedStatement prepared = resolveFetch(new PreparedStatement(statement, shape));
              Portal cursor = findFetchedCursor(statement);
              Formats formats =
                  cursor != null
                          && cursor.prepared().statement().getSyntax() instanceof CursorStatement
                      ? cursor.resultFormats()
                      : Formats.TEXT;
              state.portals.addPortal(
                  UNNAMED,
                  new Portal(prepared, query, List.of(), 0, formats, prepared.createOutput()));
              if (prepared.shape().returnsRows()) {
                state.responses.addResponse(prepared.shape().describeRows(formats));
              }
            });
  }

  CompletableFuture<Void> prepareStatement(Request.Parse parse) {
    if (parse.statementName().isEmpty()) {
      state.statements.removeStatement(UNNAMED);
    }
    return state
        .registerCancellable(compiler.parseText(parse.sql(), parse.parameterTypeOids()))
        .thenCompose(
            statements -> {
              if (statements.size() > 1) {
                throw new DatabaseException(
                    SqlState.SYNTAX_ERROR,
                    "cannot insert multiple commands into a prepared statement");
              }
              ParsedStatement statement = statements.getFirst();
              return compileStatement(statement)
                  .thenAccept(
                      query -> {
                        state.statements.addStatement(
                            parse.statementName(),
                            new PreparedStatement(
                                query == null ? statement : statement.declareParameterTypes(query),
                                describeShape(statement, query)));
                        state.responses.addResponse(Response.Signal.PARSE_COMPLETE);
                      });
            });
  }

  CompletableFuture<Void> bindPortal(Request.Bind bind) {
    PreparedStatement prepared = resolveFetch(state.statements.getStatement(bind.statementName()));
    return compileStatement(prepared.statement())
        .thenCompose(
            query -> {
              state.checkAdmission(query);
              SessionZone timeZone = state.getSettings().getTimeZone();
              return state.registerCancellable(
                  Worker.runInlineOrStart(
                      state.services.environment(),
                      () -> createPortal(prepared, bind, query, timeZone)));
            })
        .thenAccept(
            portal -> {
              state.portals.addPortal(bind.portalName(), portal);
              state.responses.addResponse(Response.Signal.BIND_COMPLETE);
            });
  }

  private static Portal createPortal(
      PreparedStatement prepared,
      Request.Bind bind,
      @Nullable CompiledQuery query,
      SessionZone timeZone) {
    WorkMeter.addWork(bind.getPayloadBytes());
    return new Portal(
        prepared,
        query,
        prepared.bindParameters(bind, query, timeZone),
        bind.getPayloadBytes(),
        bind.resultFormats(),
        prepared.createOutput());
  }

  CompletableFuture<Void> describeStatement(String name) {
    StatementShape shape = resolveFetch(state.statements.getStatement(name)).shape();
    state.responses.addResponse(shape.describeParameters());
    return addResponse(shape.describeRows(Formats.TEXT));
  }

  CompletableFuture<Void> describePortal(String name) {
    Portal portal = state.portals.getPortal(name);
    return addResponse(portal.prepared().shape().describeRows(portal.resultFormats()));
  }

  CompletableFuture<Void> closeStatement(String name) {
    state.statements.removeStatement(name);
    return addResponse(Response.Signal.CLOSE_COMPLETE);
  }

  CompletableFuture<Void> closePortal(String name) {
    state.portals.closePortal(name);
    return addResponse(Response.Signal.CLOSE_COMPLETE);
  }

  /** Gives a FETCH the columns that its cursor has now. */
  private PreparedStatement resolveFetch(PreparedStatement prepared) {
    Portal cursor = findFetchedCursor(prepared.statement());
    return cursor == null
        ? prepared
        : new PreparedStatement(
            prepared.statement(),
            cursor.prepared().shape().withParameterTypes(prepared.shape().parameterTypes()));
  }

  private @Nullable Portal findFetchedCursor(ParsedStatement statement) {
    return statement.getSyntax() instanceof CursorStatement.Fetch fetch && !fetch.isMove()
        ? state.portals.findPortal(fetch.name())
        : null;
  }

  private CompletableFuture<Void> addResponse(Response response) {
    state.responses.addResponse(response);
    return Session.DONE;
  }

  /** Returns the current plan, or null if the statement has none. */
  private CompletableFuture<@Nullable CompiledQuery> compileStatement(ParsedStatement statement) {
    SessionTransaction transaction = state.getTransaction();
    transaction.checkAllowed(statement.getSyntax());
    CompiledQuery query = compiler.findCurrentQuery(statement, transaction);
    if (query != null || statement.findDataStatement() == null) {
      return CompletableFuture.<@Nullable CompiledQuery>completedFuture(query);
    }
    return state
        .registerCancellable(compiler.compileQuery(statement, transaction))
        .<@Nullable CompiledQuery>thenApply(compiled -> compiled);
  }

  static StatementShape describeShape(ParsedStatement statement, @Nullable CompiledQuery query) {
    if (query != null) {
      return statement.getSyntax() instanceof CursorStatement
          ? StatementShape.createWithoutRows(query.shape().parameterTypes())
          : query.shape();
    }
    List<DataType> parameterTypes = statement.getDeclaredTypes();
    if (statement.getSyntax() instanceof SessionStatement.ShowSetting show) {
      String name = show.name();
      return name == null
          ? StatementShape.createText(parameterTypes, "name", "setting")
          : StatementShape.createText(parameterTypes, Setting.getByName(name).getDisplayName());
    }
    if (statement.getSyntax() instanceof Statement.Call call && !ControlStatements.isFence(call)) {
      return StatementShape.createText(
          parameterTypes, BackupProcedure.resolveCall(call).getColumnNames());
    }
    return StatementShape.createWithoutRows(parameterTypes);
  }
}

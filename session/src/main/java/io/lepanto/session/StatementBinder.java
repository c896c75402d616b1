package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.SessionZone;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.session.backup.BackupProcedure;
import io.lepanto.session.response.Response;
import io.lepanto.session.setting.Setting;
import io.lepanto.sql.analyzer.typing.TypeResolver;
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
    if (statement.getSyntax() instanceof Statement.Execute execute) {
      return bindExecution(execute, UNNAMED, Formats.TEXT)
          .thenCompose(shape -> shape.returnsRows() ? describePortal(UNNAMED) : Session.DONE);
    }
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
              return addStatement(parse.statementName(), statements.getFirst());
            })
        .thenCompose(_ -> addResponse(Response.Signal.PARSE_COMPLETE));
  }

  /** {@code source} is the statement that has the syntax {@code prepare}. */
  CompletableFuture<Void> runPrepare(Statement.Prepare prepare, ParsedStatement source) {
    List<DataType> types =
        prepare.parameterTypes().stream().map(TypeResolver::resolveType).toList();
    return addStatement(
        prepare.name(),
        new ParsedStatement(
            source.getText(), prepare.statement(), source.getSummary(), types, source.getMemory()));
  }

  private CompletableFuture<Void> addStatement(String name, ParsedStatement statement) {
    return compileStatement(statement)
        .thenAccept(
            query ->
                state.statements.addStatement(
                    name,
                    new PreparedStatement(
                        query == null ? statement : statement.declareParameterTypes(query),
                        describeShape(statement, query))));
  }

  /** Binds the statement that {@code execute} names to a portal, and returns its shape. */
  private CompletableFuture<StatementShape> bindExecution(
      Statement.Execute execute, String portalName, Formats formats) {
    SessionTransaction transaction = state.getTransaction();
    transaction.checkAllowed(execute);
    PreparedStatement prepared = resolveFetch(state.statements.getStatement(execute.name()));
    StatementContext context = state.createContext(List.of());
    return compileStatement(prepared.statement())
        .thenCompose(
            query ->
                state.registerCancellable(
                    Worker.startTask(
                        state.services.environment(),
                        () ->
                            prepared
                                .statement()
                                .getMemory()
                                .callWithAccount(
                                    () -> {
                                      prepared.checkShape(query);
                                      if (prepared.shape().returnsRows()
                                          && !formats.appliesTo(
                                              prepared.shape().columnTypes().size())) {
                                        throw new DatabaseException(
                                            SqlState.PROTOCOL_VIOLATION,
                                            "bind message has the wrong number of result formats");
                                      }
                                      List<@Nullable Object> values =
                                          compiler.evaluateArguments(
                                              execute,
                                              prepared.shape().parameterTypes(),
                                              transaction,
                                              context);
                                      int byteCount =
                                          values.stream()
                                              .mapToInt(
                                                  value ->
                                                      value instanceof ByteString bytes
                                                          ? bytes.getLength()
                                                          : Long.BYTES)
                                              .sum();
                                      return new Portal(
                                          prepared,
                                          query,
                                          values,
                                          byteCount,
                                          formats,
                                          prepared.createOutput());
                                    }))))
        .thenApply(
            portal -> {
              state.portals.addPortal(portalName, portal);
              return prepared.shape();
            });
  }

  CompletableFuture<Void> bindPortal(Request.Bind bind) {
    PreparedStatement prepared = resolveFetch(state.statements.getStatement(bind.statementName()));
    if (prepared.statement().getSyntax() instanceof Statement.Execute execute) {
      return bindExecution(execute, bind.portalName(), bind.resultFormats())
          .thenCompose(_ -> addResponse(Response.Signal.BIND_COMPLETE));
    }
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
    PreparedStatement prepared = state.statements.getStatement(name);
    PreparedStatement rowSource =
        prepared.statement().getSyntax() instanceof Statement.Execute execute
            ? state.statements.getStatement(execute.name())
            : prepared;
    state.responses.addResponse(prepared.shape().describeParameters());
    return addResponse(resolveFetch(rowSource).shape().describeRows(Formats.TEXT));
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

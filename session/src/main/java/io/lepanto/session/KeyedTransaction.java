package io.lepanto.session;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.keyed.Invocation;
import io.lepanto.keyed.KeyedOutcome;
import io.lepanto.keyed.KeyedResult;
import io.lepanto.keyed.KeyedStatement;
import io.lepanto.session.SessionMetrics.Event;
import io.lepanto.session.response.Response;
import io.lepanto.sql.ast.DataStatement;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.ast.TransactionStatement;
import io.lepanto.transaction.Cancellation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The requests up to one Sync, as long as they form a whole transaction of keyed statements with
 * cached plans. Such a transaction needs no portals, response marks or replay log, so it is cheaper
 * here than as steps (journal/gateway-cost.md).
 *
 * <pre>
 * [BEGIN] (Parse | Bind | Describe portal | Execute)* [COMMIT] Sync
 * </pre>
 *
 * <p>It never decides an irregular case: at any other request, or one that would fail or wait, the
 * session calls {@link #returnRequests} and runs them all as steps.
 */
final class KeyedTransaction {
  /** Whether BEGIN and COMMIT have been executed. */
  private enum Block {
    NONE,
    OPEN,
    COMMITTED
  }

  /** The unnamed portal. {@code query} is null for BEGIN and COMMIT. */
  private record Binding(
      PreparedStatement prepared,
      @Nullable CompiledQuery query,
      List<@Nullable Object> parameters,
      Formats resultFormats) {}

  /** A keyed statement, and how many responses and statement changes precede its results. */
  private record Execution(Binding binding, int responseCount, int statementChangeCount) {}

  private static final int MAX_REQUEST_COUNT = 4 * KeyedPipeline.MAX_STATEMENT_COUNT;

  private final SessionState state;
  private final SessionActivity activity;
  private final int initialChangeCount;
  private final long timestamp;
  private final List<Request> requests = new ArrayList<>();
  private final List<Response> responses = new ArrayList<>();
  private final List<Execution> executions = new ArrayList<>();
  private final List<Invocation> invocations = new ArrayList<>();
  private @Nullable Binding binding;
  private Block block = Block.NONE;
  private long payloadBytes;
  private boolean hasWrites;

  KeyedTransaction(SessionState state, SessionActivity activity) {
    this.activity = activity;
    this.state = state;
    initialChangeCount = state.statements.getChangeCount();
    timestamp = state.getCurrentTimestamp();
  }

  /** Keeps {@code request}, and returns whether the transaction still has the regular form. */
  boolean addRequest(Request request) {
    requests.add(request);
    payloadBytes += request.getPayloadBytes();
    if (requests.size() > MAX_REQUEST_COUNT || payloadBytes > KeyedPipeline.MAX_PARAMETER_BYTES) {
      return false;
    }
    try {
      return switch (request) {
        case Request.Bind bind -> bindPortal(bind);
        case Request.Execute execute -> executePortal(execute);
        case Request.Sync _ -> !executions.isEmpty() && block != Block.OPEN;
        case Request.DescribePortal describe -> describePortal(describe);
        case Request.Parse parse -> prepareStatement(parse);
        default -> false;
      };
    } catch (DatabaseException _) {
      return false; // The step fails in the same way, in its turn.
    }
  }

  /** Undoes the Parse requests, and puts all requests at the front of the session's steps. */
  void returnRequests() {
    state.statements.undoChanges(initialChangeCount);
    requests.reversed().forEach(state.steps::addFirst);
  }

  /** Runs and commits the statements, after {@link #addRequest} has accepted the Sync. */
  CompletableFuture<KeyedOutcome> runStatements(Cancellation cancellation) {
    state.services.metrics().countEvents(Event.KEYED_STATEMENTS, invocations.size());
    return state.services.keyedExecutor().executeAndCommit(invocations, cancellation);
  }

  /**
   * Queues the responses up to the statement that failed, if one did. The session's transaction is
   * then in the state in which that statement ran.
   */
  void addResponses(KeyedOutcome outcome) {
    List<KeyedResult> results = outcome.results();
    int addedCount = 0;
    for (int index = 0; index < executions.size(); index++) {
      Execution execution = executions.get(index);
      while (addedCount < execution.responseCount()) {
        state.responses.addResponse(responses.get(addedCount++));
      }
      if (index == results.size()) {
        state.statements.undoChanges(execution.statementChangeCount());
        if (block != Block.NONE) {
          state.getTransaction().beginBlock();
        }
        return;
      }
      addResult(execution.binding(), results.get(index));
    }
    while (addedCount < responses.size()) {
      state.responses.addResponse(responses.get(addedCount++));
    }
  }

  boolean hasWrites() {
    return hasWrites;
  }

  private boolean prepareStatement(Request.Parse parse) {
    List<ParsedStatement> statements =
        state.services.compiler().findParsedText(parse.sql(), parse.parameterTypeOids());
    if (statements == null || statements.size() != 1) {
      return false;
    }
    ParsedStatement statement = statements.getFirst();
    CompiledQuery query = findKeyedQuery(statement);
    if (query == null && !(statement.getSyntax() instanceof TransactionStatement)) {
      return false;
    }
    if (parse.statementName().isEmpty()) {
      state.statements.removeStatement("");
    }
    state.statements.addStatement(
        parse.statementName(),
        new PreparedStatement(statement, StatementBinder.describeShape(statement, query)));
    return responses.add(Response.Signal.PARSE_COMPLETE);
  }

  private boolean bindPortal(Request.Bind bind) {
    PreparedStatement prepared = state.statements.getStatement(bind.statementName());
    CompiledQuery query = findKeyedQuery(prepared.statement());
    if (!bind.portalName().isEmpty()
        || (query == null && !(prepared.statement().getSyntax() instanceof TransactionStatement))) {
      return false;
    }
    List<@Nullable Object> parameters =
        prepared.bindParameters(bind, query, state.getSettings().getTimeZone());
    binding = new Binding(prepared, query, parameters, bind.resultFormats());
    return responses.add(Response.Signal.BIND_COMPLETE);
  }

  private boolean describePortal(Request.DescribePortal describe) {
    Binding portal = binding;
    return portal != null
        && describe.portalName().isEmpty()
        && responses.add(portal.prepared().shape().describeRows(portal.resultFormats()));
  }

  private boolean executePortal(Request.Execute execute) {
    Binding portal = binding;
    binding = null;
    if (portal == null || !execute.portalName().isEmpty() || block == Block.COMMITTED) {
      return false;
    }
    CompiledQuery query = portal.query();
    if (query == null) {
      return executeControl(portal.prepared().statement().getSyntax());
    }
    KeyedStatement keyed = requireNonNull(query.keyed());
    if ((execute.rowLimit() > 0 && query.shape().returnsRows())
        || (!keyed.isReadOnly() && state.getTransaction().isReadOnly())
        || executions.size() == KeyedPipeline.MAX_STATEMENT_COUNT) {
      return false;
    }
    hasWrites |= !keyed.isReadOnly();
    activity.setStatement(portal.prepared().statement());
    executions.add(new Execution(portal, responses.size(), state.statements.getChangeCount()));
    return invocations.add(
        new Invocation(keyed, state.createContext(portal.parameters(), timestamp, timestamp)));
  }

  private boolean executeControl(@Nullable Statement syntax) {
    if (syntax instanceof TransactionStatement.Begin begin
        && begin.isReadOnly() == null
        && block == Block.NONE
        && executions.isEmpty()) {
      block = Block.OPEN;
      return responses.add(new Response.CommandComplete(begin.commandTag()));
    } else if (syntax instanceof TransactionStatement.Commit && block == Block.OPEN) {
      block = Block.COMMITTED;
      return responses.add(new Response.CommandComplete("COMMIT"));
    }
    return false;
  }

  private @Nullable CompiledQuery findKeyedQuery(ParsedStatement statement) {
    CompiledQuery query =
        statement.getSyntax() instanceof DataStatement
            ? state.services.compiler().findCurrentQuery(statement, state.getTransaction())
            : null;
    return query == null || query.keyed() == null ? null : query;
  }

  private void addResult(Binding portal, KeyedResult result) {
    CompiledQuery query = requireNonNull(portal.query());
    String tag = query.formatTag(result.rowCount());
    if (query.shape().returnsRows()) {
      query
          .shape()
          .encodeRows(
              result.rows(),
              portal.resultFormats(),
              state.getSettings().getTimeZone(),
              state.responses::addResponse);
      tag = tag + " " + result.rows().size();
    }
    state.responses.addResponse(new Response.CommandComplete(tag));
  }
}

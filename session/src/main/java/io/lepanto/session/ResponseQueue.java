package io.lepanto.session;

import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.error.SqlState;
import io.lepanto.session.response.Response;
import io.lepanto.session.response.RowChunk;
import io.lepanto.session.setting.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The responses that a session has not sent. Until they are sent, the session can return to a
 * {@link Mark}, as if the requests after it had never been processed.
 */
final class ResponseQueue {
  private static final int FULL_BYTES = 64 << 10;

  /** What every response counts toward {@link #FULL_BYTES}, in addition to its rows. */
  private static final int RESPONSE_BYTES = 32;

  /** A position in the queue. It is valid only as long as nothing is sent. */
  record Mark(long sendCount, int responseCount, int statementChangeCount) {}

  /** What the session did after a mark. */
  record Tail(List<Response> responses, List<PreparedStatements.Change> statementChanges) {}

  private final ClientConnection connection;
  private final PreparedStatements statements;
  private final List<Response> responses = new ArrayList<>();
  private long sendCount;
  private long byteCount;

  ResponseQueue(ClientConnection connection, PreparedStatements statements) {
    this.connection = connection;
    this.statements = statements;
  }

  static Response createWarning(SqlState sqlState, String message) {
    return new Response.Diagnostic(
        Response.Severity.WARNING, new ErrorReport(sqlState, message, Map.of()));
  }

  void addResponse(Response response) {
    responses.add(response);
    byteCount += estimateBytes(response);
  }

  /** Returns whether the queue should be sent although the client has not asked for it. */
  boolean isFull() {
    return byteCount >= FULL_BYTES;
  }

  Mark createMark() {
    return new Mark(sendCount, responses.size(), statements.getChangeCount());
  }

  boolean isValid(Mark mark) {
    return mark.sendCount() == sendCount;
  }

  /** Removes the responses after {@code mark}, and undoes their Parse and Close requests. */
  Tail removeTail(Mark mark) {
    List<Response> view = responses.subList(mark.responseCount(), responses.size());
    List<Response> removed = new ArrayList<>(view);
    view.clear();
    removed.forEach(response -> byteCount -= estimateBytes(response));
    return new Tail(removed, statements.undoChanges(mark.statementChangeCount()));
  }

  void restoreTail(Tail tail) {
    tail.responses().forEach(this::addResponse);
    tail.statementChanges().forEach(statements::applyChange);
  }

  /** Withdraws the report of the last statement's success, if it has not been sent. */
  void removeLastCompletion() {
    if (!responses.isEmpty() && responses.getLast() instanceof Response.CommandComplete) {
      byteCount -= estimateBytes(responses.removeLast());
    }
  }

  void sendResponses(Settings settings) {
    for (int index = responses.size() - 1; index >= 0; index--) {
      if (responses.get(index) instanceof Response.Diagnostic diagnostic
          && !settings.showsSeverity(diagnostic.severity())) {
        responses.remove(index);
      }
    }
    if (!responses.isEmpty()) {
      connection.sendResponses(responses);
    }
    responses.clear();
    statements.confirmChanges();
    byteCount = 0;
    sendCount++;
  }

  private static int estimateBytes(Response response) {
    return RESPONSE_BYTES
        + switch (response) {
          case Response.DataRows(RowChunk rows) -> rows.getByteCount() + rows.getRowCount();
          case Response.CopyRows(RowChunk rows) -> rows.getByteCount() + rows.getRowCount();
          case Response.RowDescription(List<Response.Field> fields) ->
              RESPONSE_BYTES * fields.size();
          default -> 0;
        };
  }
}

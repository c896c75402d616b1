package io.lepanto.session;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.EventLoop;
import io.lepanto.session.response.Response;
import io.lepanto.session.response.RowChunk;
import io.lepanto.session.setting.Settings;
import io.lepanto.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins a simulated client, which runs outside every node, to a production {@link Session}. */
final class SimulatedConnection implements ClientConnection {
  /** The SQLSTATE of an exchange that the client stopped waiting for. */
  static final String TIMEOUT = "08006";

  /** The column count and the value's length, which precede the text of a row's only value. */
  private static final int ROW_HEADER_BYTES = Short.BYTES + Integer.BYTES;

  /**
   * The responses of one round trip, as a driver reports them.
   *
   * @param sqlState that of the first error, or empty
   * @param ready null if the connection can no longer be used
   */
  record Answer(String sqlState, List<Long> values, Response.@Nullable Ready ready) {
    boolean isSuccess() {
      return sqlState.isEmpty();
    }
  }

  private final Simulation simulation;
  private final EventLoop eventLoop;
  private final Session session;
  private CompletableFuture<Answer> answer = new CompletableFuture<>();
  private List<Long> values = new ArrayList<>();
  private String sqlState = "";
  private boolean isWritable = true;

  SimulatedConnection(Simulation simulation, SimulatedGateway gateway, Settings settings) {
    this.simulation = simulation;
    eventLoop = gateway.getServices().environment().eventLoop();
    session = gateway.openSession(settings, this);
  }

  /**
   * Sends {@code requests} and a Sync.
   *
   * @param delay how long the network delays a random suffix of them
   */
  CompletableFuture<Answer> sendRequests(List<Request> requests, Duration delay, Duration timeout) {
    CompletableFuture<Answer> result = new CompletableFuture<>();
    answer = result;
    values = new ArrayList<>();
    sqlState = "";
    int promptCount = simulation.getRandom().nextInt(requests.size() + 1);
    runOnSession(
        Duration.ZERO, _ -> requests.subList(0, promptCount).forEach(session::submitRequest));
    runOnSession(
        delay,
        _ -> {
          requests.subList(promptCount, requests.size()).forEach(session::submitRequest);
          session.submitRequest(new Request.Sync());
        });
    simulation.schedule(timeout, () -> result.complete(new Answer(TIMEOUT, List.of(), null)));
    return result;
  }

  void runOnSession(Duration delay, Consumer<Session> action) {
    simulation.schedule(delay, () -> eventLoop.execute(() -> action.accept(session)));
  }

  /** Makes the session wait for {@code duration}, as a full socket buffer does. */
  void blockWrites(Duration duration) {
    isWritable = false;
    runOnSession(
        duration,
        _ -> {
          isWritable = true;
          session.onWritable();
        });
  }

  @Override
  public void sendResponses(List<Response> responses) {
    for (Response response : responses) {
      if (response instanceof Response.DataRows(RowChunk rows)) {
        int offset = rows.offsets()[rows.fromRow()] + ROW_HEADER_BYTES;
        int length = rows.getByteCount() - ROW_HEADER_BYTES;
        values.add(Long.valueOf(new String(rows.bytes(), offset, length, StandardCharsets.UTF_8)));
      } else if (response instanceof Response.Diagnostic diagnostic && sqlState.isEmpty()) {
        sqlState = diagnostic.report().sqlState().getCode();
      } else if (response instanceof Response.Ready ready) {
        deliverAnswer(ready);
      }
    }
  }

  @Override
  public void close() {
    if (sqlState.isEmpty()) {
      sqlState = SqlState.INTERNAL_ERROR.getCode(); // Only a defect closes a session silently.
    }
    deliverAnswer(null);
  }

  @Override
  public boolean isWritable() {
    return isWritable;
  }

  @Override
  public boolean holdsResponses() {
    return !isWritable;
  }

  @Override
  public void allowRefusal(OverloadRefusal refusal) {}

  @Override
  public String getClientAddress() {
    return "";
  }

  @Override
  public void changeQueuedBytes(long change) {}

  private void deliverAnswer(Response.@Nullable Ready ready) {
    CompletableFuture<Answer> recipient = answer;
    Answer content = new Answer(sqlState, List.copyOf(values), ready);
    simulation.schedule(Duration.ofNanos(100_000), () -> recipient.complete(content));
  }
}

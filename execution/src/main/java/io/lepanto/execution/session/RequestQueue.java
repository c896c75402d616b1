package io.lepanto.execution.session;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The requests that a session has not begun. The connection stops reading while it is full. */
final class RequestQueue {
  private static final long FULL_BYTES = 1 << 20;

  /** What every request counts toward {@link #FULL_BYTES}, in addition to its payload. */
  private static final int REQUEST_BYTES = 64;

  private final ClientConnection connection;
  private final Queue<Request> requests = new ArrayDeque<>(4);
  private long byteCount;

  RequestQueue(ClientConnection connection) {
    this.connection = connection;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  void addRequest(Request request) {
    requests.add(request);
    changeByteCount(REQUEST_BYTES + request.getPayloadBytes());
  }

  @Nullable Request pollRequest() {
    Request request = requests.poll();
    if (request != null) {
      changeByteCount(-REQUEST_BYTES - request.getPayloadBytes());
    }
    return request;
  }

  private void changeByteCount(int change) {
    boolean wasFull = byteCount >= FULL_BYTES;
    byteCount += change;
    if (wasFull != byteCount >= FULL_BYTES) {
      connection.setReadEnabled(wasFull);
    }
  }
}

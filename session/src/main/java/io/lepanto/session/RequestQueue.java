package io.lepanto.session;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The requests that a session has not begun. The connection bounds their size. */
final class RequestQueue {
  private final ClientConnection connection;
  private final Queue<Request> requests = new ArrayDeque<>(4);

  RequestQueue(ClientConnection connection) {
    this.connection = connection;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  void addRequest(Request request) {
    requests.add(request);
    connection.changeQueuedBytes(request.estimateHeapBytes());
  }

  @Nullable Request pollRequest() {
    Request request = requests.poll();
    if (request != null) {
      connection.changeQueuedBytes(-request.estimateHeapBytes());
    }
    return request;
  }

  void discardRequests() {
    while (!isEmpty()) {
      pollRequest();
    }
  }
}

package io.lepanto.session;

import io.lepanto.session.response.Response;
import java.util.List;

/** The transport of one {@link Session}. Called on the event loop, and never blocks. */
public interface ClientConnection {
  /** Encodes and sends {@code responses}. The list is not retained. */
  void sendResponses(List<Response> responses);

  /**
   * Returns false while too many sent bytes await the client. The connection calls {@link
   * Session#onWritable} when that ends.
   */
  boolean isWritable();

  /** Returns whether more than a few kilobytes of sent responses await the client. */
  boolean holdsResponses();

  /**
   * Reports that the session has answered all requests, and that the last were a keyed transaction.
   * In an overload, the connection may then answer the next transaction with {@code refusal}.
   */
  void allowRefusal(OverloadRefusal refusal);

  /** Returns the client's IP address as text. Any thread may call it. */
  String getClientAddress();

  /** Reports a change in the size of the session's queued requests, so that reading can pause. */
  void changeQueuedBytes(long change);

  /** Closes the connection, after sending what its socket accepts without waiting. */
  void close();
}

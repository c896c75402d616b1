package io.lepanto.server.pgwire;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.execution.session.ClientConnection;
import io.lepanto.execution.session.Request;
import io.lepanto.execution.session.Response;
import io.lepanto.execution.session.Session;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a channel to its {@link Session}, which runs on the node's event loop. Events reach it
 * in order, and reading pauses while too many bytes are on their way.
 */
final class SessionLink implements ClientConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionLink.class);
  private static final int MAX_CROSSING_BYTES = 256 << 10;

  private final Channel channel;
  private final ClientEventQueue events;
  private final AtomicInteger crossingBytes = new AtomicInteger();
  private volatile boolean acceptsRequests = true;

  /** Confined to the event loop. Null if the node has refused the session. */
  private @Nullable Session session;

  SessionLink(Channel channel, ClientEventQueue events) {
    this.channel = channel;
    this.events = events;
  }

  /** Opens the session with {@code opener}, or sends its error and closes the channel. */
  void openSession(Function<ClientConnection, Session> opener) {
    runOnSessionLoop(
        () -> {
          try {
            session = opener.apply(this);
          } catch (DatabaseException e) {
            MessageWriter.sendFatalError(channel, e);
          }
        });
  }

  void submitRequests(List<Request> requests, int byteCount) {
    if (crossingBytes.addAndGet(byteCount) > MAX_CROSSING_BYTES) {
      updateReading();
    }
    runOnSessionLoop(
        () -> {
          passRequests(requests);
          if (crossingBytes.getAndAdd(-byteCount) > MAX_CROSSING_BYTES) {
            updateReading();
          }
        });
  }

  void reportWritable() {
    runOnSessionLoop(
        () -> {
          if (session != null) {
            session.onWritable();
          }
        });
  }

  /** Closes the channel after the requests submitted so far, with {@code error} if there is one. */
  void endConnection(@Nullable DatabaseException error) {
    runOnSessionLoop(
        () -> {
          closeSession();
          if (error == null) {
            channel.close();
          } else {
            MessageWriter.sendFatalError(channel, error);
          }
        });
  }

  void closeSession() {
    runOnSessionLoop(
        () -> {
          if (session != null) {
            session.close();
            session = null;
          }
        });
  }

  @Override
  public void sendResponses(List<Response> responses) {
    ByteBuf buffer = channel.alloc().ioBuffer();
    MessageWriter writer = new MessageWriter(buffer);
    for (Response response : responses) {
      writer.writeResponse(response);
    }
    channel.writeAndFlush(buffer, channel.voidPromise());
  }

  @Override
  public String getClientAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getAddress().getHostAddress()
        : "";
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public void setReadEnabled(boolean isEnabled) {
    acceptsRequests = isEnabled;
    updateReading();
  }

  @Override
  public void close() {
    channel.close();
  }

  private void passRequests(List<Request> requests) {
    for (int index = 0; index < requests.size() && session != null; index++) {
      session.submitRequest(requests.get(index));
    }
  }

  private void updateReading() {
    if (channel.eventLoop().inEventLoop()) {
      channel.config().setAutoRead(acceptsRequests && crossingBytes.get() <= MAX_CROSSING_BYTES);
    } else {
      channel.eventLoop().execute(this::updateReading);
    }
  }

  private void runOnSessionLoop(Runnable action) {
    try {
      events.submitEvent(
          () -> {
            try {
              action.run();
            } catch (RuntimeException | Error defect) {
              channel.pipeline().fireExceptionCaught(defect);
            }
          });
    } catch (RejectedExecutionException rejection) {
      LOGGER.trace("Dropped a client's event after shutdown", rejection);
    }
  }
}

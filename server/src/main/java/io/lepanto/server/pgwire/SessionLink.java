package io.lepanto.server.pgwire;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.session.ClientConnection;
import io.lepanto.session.OverloadRefusal;
import io.lepanto.session.Request;
import io.lepanto.session.Session;
import io.lepanto.session.response.Response;
import io.lepanto.session.response.RowChunk;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.lang.ref.Reference;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a channel to its {@link Session}, which runs on the node's event loop. Events reach it
 * in order, and reading pauses while too many of its requests, or of the whole node's, are queued.
 */
final class SessionLink implements ClientConnection, ProgressSender.Recipient {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionLink.class);
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final int NEGLIGIBLE_UNSENT_BYTES = 8 << 10;

  /** The protocol allows this message at any time, and drivers only record its value. */
  private static final List<Response> PROGRESS_MESSAGE =
      List.of(new Response.ParameterStatus("lepanto.progress_messages", "on"));

  private final Channel channel;
  private final ClientEventQueue events;
  private final ProgressSender progress;
  private final BooleanSupplier redirector;
  private final SocketOffloader offloader;
  private final ConnectionLimits limits;

  /** The size of the requests in the event queue and in the session's queue. */
  private final AtomicLong queuedBytes = new AtomicLong();

  private volatile boolean isReadingPaused;
  private volatile boolean isOpened;
  private boolean isEnding;
  private long redirectCount;
  private long writeCount;

  /** Whether the socket is about to change its thread. Confined to the event loop. */
  private boolean isMoving;

  private boolean hasSlicer;

  /** The requests that the socket's thread has submitted, and the event loop has passed on. */
  private long submittedCount;

  private long passedCount;

  /** Whether a Parse of the unnamed statement has been refused since the last submission. */
  private boolean hasLostUnnamedStatement;

  /** Equals {@link #submittedCount} while the session is idle after a keyed transaction. */
  private volatile long refusableCount = -1;

  private volatile @Nullable OverloadRefusal refusal;

  /** Confined to the event loop. Null if the node has refused the session. */
  private @Nullable Session session;

  SessionLink(
      Channel channel,
      ClientEventQueue events,
      ProgressSender progress,
      BooleanSupplier redirector,
      SocketOffloader offloader,
      ConnectionLimits limits) {
    this.redirector = redirector;
    this.offloader = offloader;
    this.progress = progress;
    this.channel = channel;
    this.events = events;
    this.limits = limits;
  }

  /** Opens the session with {@code opener}, or sends its error and closes the channel. */
  void openSession(Function<ClientConnection, Session> opener) {
    runOnSessionLoop(
        () -> {
          try {
            session = opener.apply(this);
            isOpened = true;
          } catch (DatabaseException e) {
            MessageWriter.sendFatalError(channel, e);
          }
        });
  }

  void submitRequests(List<Request> requests) {
    if (isEnding) {
      return;
    }
    if (hasLostUnnamedStatement) {
      hasLostUnnamedStatement = false;
      runOnSessionLoop(() -> Optional.ofNullable(session).ifPresent(Session::dropUnnamedStatement));
    }
    submittedCount += requests.size();
    long byteCount = estimateHeapBytes(requests);
    changeQueuedBytes(byteCount);
    submitEvent(
        isLate -> {
          try {
            passRequests(requests, isLate);
          } finally {
            changeQueuedBytes(-byteCount);
          }
        },
        false);
  }

  /**
   * Returns whether the node is overloaded, and the next transaction may be refused without its
   * session. If so, it has sent the error, and the caller discards the messages up to a Sync.
   *
   * @param isUnnamedParse whether the first message would replace the unnamed statement
   */
  boolean tryRefuseTransaction(boolean isUnnamedParse) {
    OverloadRefusal current = refusal;
    if (current == null
        || refusableCount != submittedCount
        || holdsResponses()
        || !events.shouldRefuseArrival()) {
      return false;
    }
    hasLostUnnamedStatement |= isUnnamedParse;
    sendRefusalResponse(new Response.Diagnostic(Response.Severity.ERROR, current.recordRefusal()));
    return true;
  }

  /** Answers the Sync of a refused transaction. */
  void finishRefusal() {
    sendRefusalResponse(Response.Ready.IDLE);
  }

  @Override
  public void allowRefusal(OverloadRefusal nodeRefusal) {
    refusal = nodeRefusal;
    refusableCount = passedCount;
  }

  void reportWritable() {
    runOnSessionLoop(
        () -> {
          if (session != null) {
            session.onWritable();
          }
        });
  }

  /**
   * Closes the session and the channel after the requests submitted so far, with {@code error} if
   * there is one. Only the first call has an effect.
   */
  void endConnection(@Nullable DatabaseException error) {
    if (isEnding) {
      return;
    }
    isEnding = true;
    // Thousands of idle clients that leave at once must not take the turns of the others.
    submitEvent(_ -> closeSession(error), isOpened && queuedBytes.get() == 0);
  }

  @Override
  public void sendResponses(List<Response> responses) {
    MessageWriter writer = new MessageWriter(channel.alloc().ioBuffer());
    for (Response response : responses) {
      if (response instanceof Response.Ready
          && progress.endWait(this)
          && redirector.getAsBoolean()) {
        writer.writeResponse(
            new Response.ParameterStatus("lepanto.redirect_count", Long.toString(++redirectCount)));
      }
      writer.writeResponse(response);
    }
    ByteBuf messages = writer.finishMessages();
    // Most connections never have a large result, and so pay nothing for the handler.
    if (messages.readableBytes() > WriteSlicer.SLICE_BYTES && !hasSlicer) {
      hasSlicer = true;
      channel.pipeline().addLast(new WriteSlicer(channel));
    }
    channel.write(messages, createPromise(responses));
    long expectedWriteCount = ++writeCount;
    if (isMoving) {
      return;
    }
    events.scheduleFlush(channel);
    EventLoop loop = channel.eventLoop();
    EventLoopGroup target =
        loop.inEventLoop() ? offloader.findTarget(loop.ticker().nanoTime()) : null;
    if (target != null) {
      loop.execute(() -> moveSocket(target, expectedWriteCount));
    }
  }

  /** Requires an empty send buffer, so that no task of the old thread continues a flush. */
  private void moveSocket(EventLoopGroup target, long expectedWriteCount) {
    if (writeCount != expectedWriteCount
        || channel.bytesBeforeUnwritable() < channel.config().getWriteBufferHighWaterMark()) {
      return;
    }
    isMoving = true;
    channel
        .deregister()
        .addListener(
            _ -> {
              isMoving = false;
              if (channel.isOpen()) {
                target.register(channel);
                channel.flush();
              }
            });
  }

  @Override
  public void sendProgress() {
    if (session != null && channel.isWritable()) {
      sendResponses(PROGRESS_MESSAGE);
    }
  }

  @Override
  public String getClientAddress() {
    return getClientAddress(channel);
  }

  static String getClientAddress(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? address.getAddress().getHostAddress()
        : "";
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public boolean holdsResponses() {
    return channel.config().getWriteBufferHighWaterMark() - channel.bytesBeforeUnwritable()
        > NEGLIGIBLE_UNSENT_BYTES;
  }

  @Override
  public void changeQueuedBytes(long change) {
    queuedBytes.addAndGet(change);
    limits.changeQueuedBytes(change);
    if (isReadingPaused != mustPauseReading()) {
      updateReading();
    }
  }

  @Override
  public void close() {
    channel.flush().close();
  }

  /** Follows the session's last response, which may still be among the socket thread's tasks. */
  private void sendRefusalResponse(Response response) {
    ByteBuf buffer = channel.alloc().ioBuffer();
    new MessageWriter(buffer).writeResponse(response);
    if (events.isInEventLoop()) {
      channel.write(buffer, channel.voidPromise());
      events.scheduleFlush(channel);
    } else {
      channel
          .eventLoop()
          .execute(
              () -> {
                channel.write(buffer, channel.voidPromise());
                channel.eventLoop().execute(channel::flush);
              });
    }
  }

  /** Keeps large chunks reachable, and so charged, while their copy waits for the socket. */
  @SuppressWarnings("ReachabilityFenceUsage") // The listener only has to capture the responses.
  private ChannelPromise createPromise(List<Response> responses) {
    for (Response response : responses) {
      if ((response instanceof Response.DataRows(RowChunk rows) && rows.isLarge())
          || response instanceof Response.CopyRows) {
        List<Response> unsent = List.copyOf(responses);
        return channel
            .newPromise()
            .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE)
            .addListener(_ -> Reference.reachabilityFence(unsent));
      }
    }
    return channel.voidPromise();
  }

  private static long estimateHeapBytes(List<Request> requests) {
    long byteCount = 0;
    for (Request request : requests) {
      byteCount += request.estimateHeapBytes();
    }
    return byteCount;
  }

  private void closeSession(@Nullable DatabaseException error) {
    Session endedSession = session;
    session = null;
    if (error == null) {
      Optional.ofNullable(endedSession).ifPresent(Session::close);
      events.scheduleClose(channel);
    } else if (endedSession == null) {
      MessageWriter.sendFatalError(channel, error);
    } else {
      endedSession.terminateSession(error);
    }
  }

  private void passRequests(List<Request> requests, boolean isLate) {
    if (session != null) {
      session.setOverloaded(isLate);
      if (requests.getLast() instanceof Request.Sync && session.expectsProgressMessages()) {
        progress.startWait(this);
      }
    }
    for (int index = 0; index < requests.size() && session != null; index++) {
      passedCount++;
      session.submitRequest(requests.get(index));
    }
  }

  /** A connection without queued requests always reads, so no other one has to resume it. */
  private boolean mustPauseReading() {
    long byteCount = queuedBytes.get();
    return byteCount > MAX_QUEUED_BYTES || (byteCount > 0 && limits.isQueueFull());
  }

  private void updateReading() {
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(this::updateReading);
      return;
    }
    // The event loop may have changed the count, and compared it with the previous flag.
    while (isReadingPaused != mustPauseReading()) {
      isReadingPaused = !isReadingPaused;
    }
    channel.config().setAutoRead(!isReadingPaused);
  }

  private void runOnSessionLoop(Runnable action) {
    submitEvent(_ -> action.run(), false);
  }

  private void submitEvent(ClientEventQueue.Event event, boolean skipsQueue) {
    ClientEventQueue.Event guarded =
        isLate -> {
          try {
            event.runEvent(isLate);
          } catch (RuntimeException | Error defect) {
            channel.pipeline().fireExceptionCaught(defect);
          }
        };
    try {
      if (skipsQueue) {
        events.submitUrgentEvent(guarded);
      } else {
        events.submitEvent(guarded);
      }
    } catch (RejectedExecutionException rejection) {
      LOGGER.trace("Dropped a client's event after shutdown", rejection);
    }
  }
}

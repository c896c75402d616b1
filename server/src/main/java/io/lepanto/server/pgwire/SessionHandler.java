package io.lepanto.server.pgwire;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.execution.session.ClientConnection;
import io.lepanto.execution.session.Response;
import io.lepanto.execution.session.Session;
import io.lepanto.execution.session.SessionManager;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Connects an authenticated channel to its {@link Session}. A message with invalid content is an
 * ordinary error. An invalid type or length is fatal, since the next message cannot be found.
 */
final class SessionHandler extends ByteToMessageDecoder implements ClientConnection {
  static final int MAX_MESSAGE_BYTES = 32 << 20;

  /** A message up to this size needs no share of the node's buffer budget. */
  private static final int SMALL_MESSAGE_BYTES = 128 << 10;

  private static final long LARGE_MESSAGE_SECONDS = 60;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final Channel channel;
  private final ConnectionLimits limits;
  private final Session session;
  private int reservedBytes;
  private @Nullable Future<?> stallCheck;

  /** Opens the session, or throws {@link DatabaseException} if the node refuses it. */
  SessionHandler(
      Channel channel,
      SessionManager sessionManager,
      Map<String, String> startupParameters,
      ConnectionLimits limits) {
    this.channel = channel;
    this.limits = limits;
    session = sessionManager.openSession(startupParameters, this);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    try {
      while (channel.isActive() && input.readableBytes() >= HEADER_BYTES) {
        if (!decodeMessage(input)) {
          break;
        }
      }
    } catch (DatabaseException e) {
      MessageWriter.sendFatalError(channel, e);
    }
    if (!channel.isActive()) {
      input.skipBytes(input.readableBytes());
    }
  }

  /** Passes the next message to the session, or returns false if it is incomplete. */
  private boolean decodeMessage(ByteBuf input) {
    byte type = input.getByte(input.readerIndex());
    int length = input.getInt(input.readerIndex() + 1);
    if (type == 'X') {
      channel.close();
      input.skipBytes(input.readableBytes());
      return false;
    }
    checkHeader(type, length);
    if (input.readableBytes() < 1 + length) {
      reserveBuffer(length);
      return false;
    }
    releaseBuffer();
    ByteBuf payload = input.skipBytes(HEADER_BYTES).readSlice(length - Integer.BYTES);
    session.submitRequest(new MessageReader(payload).readRequest(type));
    return true;
  }

  private static void checkHeader(byte type, int length) {
    if (!MessageReader.isRequestType(type)) {
      throw MessageReader.createViolation("invalid frontend message type " + (type & 0xFF));
    }
    if (length < Integer.BYTES) {
      throw MessageReader.createViolation("invalid message length " + length);
    }
    if (length > MAX_MESSAGE_BYTES) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message has %d bytes; the limit is %d".formatted(length, MAX_MESSAGE_BYTES));
    }
  }

  private void reserveBuffer(int length) {
    if (length <= SMALL_MESSAGE_BYTES || reservedBytes > 0) {
      return;
    }
    if (!limits.tryReserveBuffer(length)) {
      throw new DatabaseException(
          SqlState.OUT_OF_MEMORY,
          "no memory for a message of %d bytes: other connections are sending large messages"
              .formatted(length));
    }
    reservedBytes = length;
    stallCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::checkLargeMessage, LARGE_MESSAGE_SECONDS, LARGE_MESSAGE_SECONDS, SECONDS);
  }

  /** Keeps a stalled client from holding the node's buffers, unless the session paused reading. */
  private void checkLargeMessage() {
    if (channel.config().isAutoRead()) {
      MessageWriter.sendFatalError(
          channel,
          new DatabaseException(
              SqlState.CONNECTION_FAILURE,
              "message of %d bytes did not arrive within %d seconds"
                  .formatted(reservedBytes, LARGE_MESSAGE_SECONDS)));
    }
  }

  private void releaseBuffer() {
    if (stallCheck != null) {
      stallCheck.cancel(false);
      stallCheck = null;
      limits.releaseBuffer(reservedBytes);
      reservedBytes = 0;
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // The superclass would request another read while reading is disabled.
    discardSomeReadBytes();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      session.onWritable();
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    releaseBuffer();
    session.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    PgWireServer.closeAfterFailure(context, cause);
  }

  @Override
  public void sendResponses(List<Response> responses) {
    ByteBuf buffer = channel.alloc().ioBuffer();
    MessageWriter writer = new MessageWriter(buffer);
    responses.forEach(writer::writeResponse);
    channel.writeAndFlush(buffer, channel.voidPromise());
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public void setReadEnabled(boolean isEnabled) {
    channel.config().setAutoRead(isEnabled);
  }

  @Override
  public void close() {
    channel.close();
  }
}

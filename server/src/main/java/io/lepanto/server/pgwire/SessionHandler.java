package io.lepanto.server.pgwire;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.session.Request;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the messages of an authenticated channel, on the channel's thread, and passes them to its
 * {@link SessionLink}. A message with invalid content is an ordinary error. An invalid type or
 * length is fatal, since the next message cannot be found.
 */
final class SessionHandler extends ByteToMessageDecoder {
  static final int MAX_MESSAGE_BYTES = 32 << 20;

  /** A message up to this size needs no share of the node's buffer budget. */
  private static final int SMALL_MESSAGE_BYTES = 128 << 10;

  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** Also matches a leading comment, which could hide BEGIN or START TRANSACTION. */
  private static final Pattern POSSIBLE_BEGIN =
      Pattern.compile("\\s*+(?:begin|start|[^a-z])", Pattern.CASE_INSENSITIVE);

  private final Channel channel;
  private final SessionLink link;
  private final ConnectionLimits limits;
  private boolean isRefusing;
  private boolean mayBeginBlock;
  private int reservedBytes;
  private long messageCount;
  private @Nullable Future<?> stallCheck;

  SessionHandler(Channel channel, SessionLink link, ConnectionLimits limits) {
    this.channel = channel;
    this.link = link;
    this.limits = limits;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    List<Request> requests = new ArrayList<>();
    DatabaseException violation = null;
    try {
      while (channel.isActive() && hasRequest(input)) {
        byte type = input.readByte();
        ByteBuf payload = input.readSlice(input.readInt() - Integer.BYTES);
        messageCount++;
        if (!isRefusing) {
          readOrRefuseRequest(type, payload, requests);
        } else if (type == 'S') {
          isRefusing = false;
          link.finishRefusal();
        }
      }
    } catch (DatabaseException e) {
      violation = e;
    }
    if (!requests.isEmpty()) {
      link.submitRequests(requests);
    }
    if (!input.isReadable()) {
      return;
    }
    if (violation != null || input.getByte(input.readerIndex()) == 'X' || !channel.isActive()) {
      input.skipBytes(input.readableBytes());
      link.endConnection(violation);
    } else if (stallCheck == null) {
      scheduleStallCheck();
    }
  }

  /**
   * Adds a message to {@code requests}, or starts to refuse its transaction. A client that may send
   * BEGIN is left to its session: a refusal here would leave no failed block, so the statements
   * that it has pipelined behind the Sync would commit alone.
   */
  private void readOrRefuseRequest(byte type, ByteBuf payload, List<Request> requests) {
    if (type == 'B' && requests.isEmpty() && !mayBeginBlock && link.tryRefuseTransaction(false)) {
      isRefusing = true;
      return;
    }
    Request request = new MessageReader(payload).readRequest(type);
    if (request instanceof Request.Parse parse && !mayBeginBlock) {
      mayBeginBlock = POSSIBLE_BEGIN.matcher(parse.sql()).lookingAt();
      isRefusing =
          !mayBeginBlock
              && requests.isEmpty()
              && link.tryRefuseTransaction(parse.statementName().isEmpty());
    }
    if (!isRefusing) {
      requests.add(request);
    }
  }

  /** Returns whether the next message is complete, and is not Terminate. */
  private boolean hasRequest(ByteBuf input) {
    if (input.readableBytes() < HEADER_BYTES || input.getByte(input.readerIndex()) == 'X') {
      return false;
    }
    int length = input.getInt(input.readerIndex() + 1);
    checkHeader(input.getByte(input.readerIndex()), length);
    if (input.readableBytes() < 1 + length) {
      reserveBuffer(length);
      return false;
    }
    releaseBuffer();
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
  }

  private void releaseBuffer() {
    if (reservedBytes > 0) {
      limits.releaseBuffer(reservedBytes);
      reservedBytes = 0;
    }
  }

  /** The check outlives the partial message, since most of them are completed by the next read. */
  private void scheduleStallCheck() {
    long expectedCount = messageCount;
    stallCheck =
        channel
            .eventLoop()
            .schedule(() -> checkStall(expectedCount), limits.getMessageSeconds(), SECONDS);
  }

  /** Keeps a stalled client from holding the node's buffers, unless the session paused reading. */
  private void checkStall(long previousMessageCount) {
    if (!channel.eventLoop().inEventLoop()) { // The socket has moved since.
      channel.eventLoop().execute(() -> checkStall(previousMessageCount));
      return;
    }
    stallCheck = null;
    if (actualReadableBytes() == 0) {
      return;
    }
    if (messageCount != previousMessageCount || !channel.config().isAutoRead()) {
      scheduleStallCheck();
      return;
    }
    link.endConnection(
        new DatabaseException(
            SqlState.CONNECTION_FAILURE,
            "a message that began with %d bytes did not end within %d seconds"
                .formatted(actualReadableBytes(), limits.getMessageSeconds())));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // The superclass would request another read while reading is disabled.
    discardSomeReadBytes();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      link.endConnection(null);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      link.reportWritable();
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (stallCheck != null) {
      stallCheck.cancel(false);
    }
    releaseBuffer();
    link.endConnection(null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    PgWireServer.closeAfterFailure(context, cause);
  }
}

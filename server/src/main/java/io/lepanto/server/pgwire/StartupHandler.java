package io.lepanto.server.pgwire;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.execution.session.CancelKey;
import io.lepanto.execution.session.SessionManager;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a connection until it is authenticated, then replaces itself with a {@link
 * SessionHandler}. Every error in this phase is fatal to the connection.
 *
 * <pre>
 * client: [GSSENCRequest] [SSLRequest] StartupMessage  SASLInitialResponse   SASLResponse
 * server:             'N'          'N'            SASL          SASLContinue    SASLFinal, Ok
 * </pre>
 */
final class StartupHandler extends ByteToMessageDecoder {
  private static final int MAX_MESSAGE_BYTES = 10_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_ENCRYPTION_REQUESTS = 2;

  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int CANCEL_REQUEST = 1234 << 16 | 5678;
  private static final int SSL_REQUEST = 1234 << 16 | 5679;
  private static final int GSS_ENCRYPTION_REQUEST = 1234 << 16 | 5680;

  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;

  private final ScramAuthenticator authenticator;
  private final SessionManager sessionManager;
  private final ConnectionLimits limits;
  private final Map<String, String> parameters = new LinkedHashMap<>();
  private int encryptionRequestCount;
  private @Nullable String userName;
  private ScramAuthenticator.@Nullable Challenge challenge;
  private @Nullable Future<?> timeoutTask;

  StartupHandler(
      ScramAuthenticator authenticator, SessionManager sessionManager, ConnectionLimits limits) {
    this.authenticator = authenticator;
    this.sessionManager = sessionManager;
    this.limits = limits;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (!limits.tryAddUnauthenticated()) {
      MessageWriter.sendFatalError(
          context.channel(),
          new DatabaseException(
              SqlState.TOO_MANY_CONNECTIONS,
              "too many connections await authentication; the limit is "
                  + ConnectionLimits.MAX_UNAUTHENTICATED));
      return;
    }
    Runnable closeConnection = context::close;
    timeoutTask =
        context.executor().schedule(closeConnection, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (timeoutTask != null) {
      timeoutTask.cancel(false);
      limits.removeUnauthenticated();
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (!context.channel().isActive()) {
      input.skipBytes(input.readableBytes());
      return;
    }
    try {
      decodeMessage(context, input);
    } catch (DatabaseException e) {
      MessageWriter.sendFatalError(context.channel(), e);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    PgWireServer.closeAfterFailure(context, cause);
  }

  private void decodeMessage(ChannelHandlerContext context, ByteBuf input) {
    // Only the messages after the StartupMessage begin with a type byte.
    int typeBytes = userName == null ? 0 : 1;
    if (input.readableBytes() < typeBytes + Integer.BYTES) {
      return;
    }
    int length = input.getInt(input.readerIndex() + typeBytes);
    if (length < Integer.BYTES || length > MAX_MESSAGE_BYTES) {
      throw MessageReader.createViolation(
          "invalid length of startup packet: %d bytes; the limit is %d"
              .formatted(length, MAX_MESSAGE_BYTES));
    }
    if (input.readableBytes() < typeBytes + length) {
      return;
    }
    byte type = input.getByte(input.readerIndex());
    input.skipBytes(typeBytes + Integer.BYTES);
    MessageReader reader = new MessageReader(input.readSlice(length - Integer.BYTES));
    if (userName == null) {
      handleStartupPacket(context, reader);
    } else if (type != 'p') {
      throw MessageReader.createViolation("expected SASL response, got message type " + type);
    } else if (challenge == null) {
      handleClientFirst(context, reader);
    } else {
      String clientFinal = reader.readText(reader.getRemainingBytes());
      startSession(context, authenticator.verifyProof(userName, challenge, clientFinal));
    }
  }

  private void handleStartupPacket(ChannelHandlerContext context, MessageReader reader) {
    int code = reader.readInt();
    boolean isEncryptionRequest = code == SSL_REQUEST || code == GSS_ENCRYPTION_REQUEST;
    if (isEncryptionRequest && encryptionRequestCount++ < MAX_ENCRYPTION_REQUESTS) {
      context.writeAndFlush(context.alloc().ioBuffer(1).writeByte('N'));
    } else if (code == CANCEL_REQUEST) {
      // The client takes the end of the connection as the sign that the request was delivered.
      sessionManager
          .cancelStatement(new CancelKey(reader.readInt(), reader.readInt()))
          .whenComplete((_, _) -> context.close());
    } else if (code >>> 16 == PROTOCOL_VERSION >>> 16) {
      handleStartupMessage(context, code, reader);
    } else {
      throw new DatabaseException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported frontend protocol %d.%d: server supports 3.0 to 3.0"
              .formatted(code >>> 16, code & 0xFFFF));
    }
  }

  private void handleStartupMessage(
      ChannelHandlerContext context, int version, MessageReader reader) {
    List<String> protocolOptions = new ArrayList<>();
    for (String name = reader.readString(); !name.isEmpty(); name = reader.readString()) {
      String value = reader.readString();
      if (name.startsWith("_pq_.")) {
        protocolOptions.add(name);
      } else {
        parameters.put(name, value);
      }
    }
    reader.checkFullyRead();
    userName = parameters.get("user");
    if (userName == null) {
      throw new DatabaseException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
    }
    sendMessages(
        context,
        writer -> {
          if (version != PROTOCOL_VERSION || !protocolOptions.isEmpty()) {
            writer.writeProtocolNegotiation(PROTOCOL_VERSION, protocolOptions);
          }
          String mechanismList = ScramAuthenticator.MECHANISM.getName() + "\0\0";
          writer.writeAuthentication(AUTHENTICATION_SASL, mechanismList);
        });
  }

  private void handleClientFirst(ChannelHandlerContext context, MessageReader reader) {
    String mechanismName = reader.readString();
    if (!mechanismName.equals(ScramAuthenticator.MECHANISM.getName())) {
      throw MessageReader.createViolation(
          "client selected an invalid SASL authentication mechanism: " + mechanismName);
    }
    challenge = authenticator.createChallenge(reader.readText(reader.readInt()));
    reader.checkFullyRead();
    String serverFirst = challenge.serverFirst();
    sendMessages(
        context, writer -> writer.writeAuthentication(AUTHENTICATION_SASL_CONTINUE, serverFirst));
  }

  private void startSession(ChannelHandlerContext context, String serverFinal) {
    sendMessages(
        context,
        writer -> {
          writer.writeAuthentication(AUTHENTICATION_SASL_FINAL, serverFinal);
          writer.writeAuthentication(AUTHENTICATION_OK, "");
        });
    SessionHandler handler =
        new SessionHandler(context.channel(), sessionManager, parameters, limits);
    context.pipeline().addLast(handler).remove(this);
  }

  private static void sendMessages(ChannelHandlerContext context, Consumer<MessageWriter> action) {
    ByteBuf buffer = context.alloc().ioBuffer();
    action.accept(new MessageWriter(buffer));
    context.writeAndFlush(buffer);
  }
}

package io.lepanto.server.pgwire;

import io.lepanto.catalog.security.ScramVerifier;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.rpc.security.LoginGate;
import io.lepanto.rpc.security.TlsContexts;
import io.lepanto.server.security.Authenticator;
import io.lepanto.session.StartupParameters;
import io.lepanto.session.response.CancelKey;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a connection on the login thread until it is authenticated. Then it moves the channel to
 * the event loop, and replaces itself with a {@link SessionHandler}. Every error in this phase is
 * fatal to the connection.
 *
 * <pre>
 * client: [GSSENCRequest] [SSLRequest] StartupMessage  SASLInitialResponse   SASLResponse
 * server:             'N'   'N' or 'S'            SASL          SASLContinue    SASLFinal, Ok
 * </pre>
 *
 * <p>A node with certificates requires TLS, except for a CancelRequest, which most clients send in
 * plaintext.
 */
final class StartupHandler extends ByteToMessageDecoder {
  private static final int MAX_MESSAGE_BYTES = 10_000;
  private static final int MAX_ENCRYPTION_REQUESTS = 2;

  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int CANCEL_REQUEST = 1234 << 16 | 5678;
  private static final int SSL_REQUEST = 1234 << 16 | 5679;
  private static final int GSS_ENCRYPTION_REQUEST = 1234 << 16 | 5680;

  private static final int AUTHENTICATION_OK = 0;
  private static final int AUTHENTICATION_SASL = 10;
  private static final int AUTHENTICATION_SASL_CONTINUE = 11;
  private static final int AUTHENTICATION_SASL_FINAL = 12;

  private final LoginServices services;
  private final Map<String, String> parameters = new LinkedHashMap<>();
  private int encryptionRequestCount;
  private boolean isEncrypted;
  private boolean isSuspended;
  private @Nullable String userName;
  private @Nullable ScramExchange exchange;

  StartupHandler(LoginServices services) {
    this.services = services;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (!context.channel().isActive()) {
      input.skipBytes(input.readableBytes());
    } else if (!isSuspended) {
      runStep(context, () -> decodeMessage(context, input));
    } else if (input.readableBytes() > MAX_MESSAGE_BYTES) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    PgWireServer.closeAfterFailure(context, cause);
  }

  private void runStep(ChannelHandlerContext context, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      isSuspended = true;
      DatabaseException error = DatabaseException.fromThrowable(e);
      services
          .sessionManager()
          .logFailedLogin(
              Objects.requireNonNullElse(userName, ""),
              SessionLink.getClientAddress(context.channel()),
              error);
      MessageWriter.sendFatalError(context.channel(), error);
    }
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
      handleStartupPacket(context, reader, input.isReadable());
    } else if (type != 'p') {
      throw MessageReader.createViolation("expected SASL response, got message type " + type);
    } else if (exchange == null) {
      handleClientFirst(context, reader, userName);
    } else {
      String clientFinal = reader.readText(reader.getRemainingBytes());
      moveToEventLoop(context, exchange.verifyProof(userName, clientFinal));
    }
  }

  private void handleStartupPacket(
      ChannelHandlerContext context, MessageReader reader, boolean hasMoreInput) {
    int code = reader.readInt();
    boolean isEncryptionRequest = code == SSL_REQUEST || code == GSS_ENCRYPTION_REQUEST;
    if (isEncryptionRequest && !isEncrypted && encryptionRequestCount++ < MAX_ENCRYPTION_REQUESTS) {
      negotiateEncryption(context, code == SSL_REQUEST ? services.tls() : null, hasMoreInput);
    } else if (code == CANCEL_REQUEST) {
      // The client takes the end of the connection as the sign that the request was delivered.
      isSuspended = true;
      CancelKey key = new CancelKey(reader.readInt(), reader.readInt());
      CompletableFuture.completedFuture(key)
          .thenComposeAsync(services.sessionManager()::cancelStatement, services.sessionLoop())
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

  private void negotiateEncryption(
      ChannelHandlerContext context, @Nullable TlsContexts tls, boolean hasMoreInput) {
    if (tls != null && hasMoreInput) {
      // Those bytes would otherwise pass for the first encrypted ones.
      throw MessageReader.createViolation("received unencrypted data after SSL request");
    }
    context.writeAndFlush(context.alloc().ioBuffer(1).writeByte(tls == null ? 'N' : 'S'));
    if (tls != null) {
      context.pipeline().addFirst(tls.createServerHandler(context.alloc()));
      isEncrypted = true;
    }
  }

  private void handleStartupMessage(
      ChannelHandlerContext context, int version, MessageReader reader) {
    if (services.tls() != null && !isEncrypted) {
      throw new DatabaseException(
              SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
              "this node requires TLS, but the connection is not encrypted")
          .withField(
              ErrorField.HINT,
              "Connect with sslmode=verify-full, and the cluster's ca.crt as sslrootcert.");
    }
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
          String mechanismList = ScramVerifier.MECHANISM.getName() + "\0\0";
          writer.writeAuthentication(AUTHENTICATION_SASL, mechanismList);
        });
  }

  private void handleClientFirst(ChannelHandlerContext context, MessageReader reader, String user) {
    String mechanismName = reader.readString();
    if (!mechanismName.equals(ScramVerifier.MECHANISM.getName())) {
      throw MessageReader.createViolation(
          "client selected an invalid SASL authentication mechanism: " + mechanismName);
    }
    String clientFirst = reader.readText(reader.readInt());
    reader.checkFullyRead();
    isSuspended = true;
    CompletableFuture<Authenticator.Account> account = services.authenticator().findAccount(user);
    account.whenCompleteAsync(
        (_, _) ->
            runStep(
                context,
                () -> sendChallenge(context, new ScramExchange(account.join(), clientFirst))),
        context.executor());
  }

  private void sendChallenge(ChannelHandlerContext context, ScramExchange newExchange) {
    exchange = newExchange;
    isSuspended = false;
    sendMessages(
        context,
        writer ->
            writer.writeAuthentication(AUTHENTICATION_SASL_CONTINUE, newExchange.getServerFirst()));
  }

  private void moveToEventLoop(ChannelHandlerContext context, ScramExchange.Login login) {
    isSuspended = true;
    sendMessages(
        context,
        writer -> {
          writer.writeAuthentication(AUTHENTICATION_SASL_FINAL, login.serverFinal());
          writer.writeAuthentication(AUTHENTICATION_OK, "");
        });
    StartupParameters startup = StartupParameters.parseParameters(login.role(), parameters);
    Channel channel = context.channel();
    LoginGate.markAuthenticated(channel);
    ChannelFutureListener startSession =
        registration -> {
          if (registration.isSuccess()) {
            runStep(context, () -> startSession(context, startup));
          }
        };
    EventLoopGroup socketLoop = services.socketLoops().get();
    channel
        .deregister()
        .addListener(
            _ -> socketLoop.execute(() -> socketLoop.register(channel).addListener(startSession)));
  }

  private void startSession(ChannelHandlerContext context, StartupParameters startup) {
    SessionLink link =
        new SessionLink(
            context.channel(),
            services.events(),
            services.progress(),
            services.redirector(),
            services.offloader(),
            services.limits());
    link.openSession(connection -> services.sessionManager().openSession(startup, connection));
    // The link then chooses when to close the socket of a client that has left.
    context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    SessionHandler handler = new SessionHandler(context.channel(), link, services.limits());
    context.pipeline().addLast(handler).remove(this);
  }

  private static void sendMessages(ChannelHandlerContext context, Consumer<MessageWriter> action) {
    ByteBuf buffer = context.alloc().ioBuffer();
    action.accept(new MessageWriter(buffer));
    context.writeAndFlush(buffer);
  }
}

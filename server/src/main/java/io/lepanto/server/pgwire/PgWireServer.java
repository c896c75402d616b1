package io.lepanto.server.pgwire;

import io.lepanto.common.io.ThreadPriority;
import io.lepanto.rpc.netty.NettyRuntime;
import io.lepanto.rpc.security.LoginGate;
import io.lepanto.rpc.security.TlsContexts;
import io.lepanto.server.security.Authenticator;
import io.lepanto.session.SessionManager;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts clients of the PostgreSQL protocol, version 3.0. Their sessions share the node's event
 * loop with transactions and replication, and so do their sockets on a node with few cores.
 * Accepts, TLS handshakes and authentication run on a thread of their own with a low priority, so a
 * burst of them delays no commit.
 */
public final class PgWireServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PgWireServer.class);

  /** The kernel lowers it to {@code net.core.somaxconn}. */
  private static final int ACCEPT_BACKLOG = 65_535;

  private static final WriteBufferWaterMark UNSENT_BYTES =
      new WriteBufferWaterMark(64 << 10, 256 << 10);

  /**
   * Bounds a result's bytes in flight, which would otherwise fill the queues of a link that commits
   * share. Linux caps it at {@code net.core.wmem_max}, and doubles it.
   */
  private static final int SEND_BUFFER_BYTES = 256 << 10;

  private static final long MESSAGE_SECONDS = 60;
  private static final int MAX_UNAUTHENTICATED_CONNECTIONS = 4096;
  private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(60);

  private final EventLoopGroup loginGroup =
      NettyRuntime.createGroup(
          ThreadPriority.AUXILIARY.wrapFactory(new DefaultThreadFactory("login", true)));
  private final Channel listener;

  /** Starts listening. {@code bufferBytes} bounds the large messages in transit to this node. */
  public PgWireServer(
      NettyRuntime runtime,
      InetSocketAddress address,
      @Nullable TlsContexts tls,
      Authenticator authenticator,
      SessionManager sessionManager,
      BooleanSupplier redirector,
      long bufferBytes)
      throws IOException {
    ConnectionLimits limits =
        new ConnectionLimits(
            Math.max(bufferBytes, SessionHandler.MAX_MESSAGE_BYTES), MESSAGE_SECONDS);
    LoginServices services =
        new LoginServices(
            tls,
            authenticator,
            runtime.getEventLoopGroup(),
            new ClientEventQueue(runtime.getEventLoopGroup().next()),
            new ProgressSender(runtime.getEventLoopGroup().next()),
            redirector,
            new SocketOffloader(runtime.getEventLoop()::getCpuNanos, runtime::chooseSocketGroup),
            () ->
                runtime.chooseClientGroup(
                    sessionManager.getSessionCount(), sessionManager.getMaxSessionCount()),
            sessionManager,
            limits);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loginGroup)
            .channel(NettyRuntime.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNSENT_BYTES)
            .handler(new LoginGate(MAX_UNAUTHENTICATED_CONNECTIONS, LOGIN_TIMEOUT))
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new StartupHandler(services));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      NettyRuntime.shutDownGroup(loginGroup);
      throw new IOException(
          "cannot listen for clients on %s: %s".formatted(address, binding.cause().getMessage()),
          binding.cause());
    }
    listener = binding.channel();
  }

  /** Stops accepting connections, and closes those that have no session yet. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    NettyRuntime.shutDownGroup(loginGroup);
  }

  static void closeAfterFailure(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause.getCause() instanceof SSLException)) {
      LOGGER.error("Closing the connection of {}", context.channel().remoteAddress(), cause);
    }
    context.close();
  }
}

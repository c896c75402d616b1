package io.lepanto.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.rpc.netty.NettyRuntime;
import io.lepanto.rpc.security.LoginGate;
import io.lepanto.rpc.security.TlsContexts;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.WriteTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Terminates TLS in front of an HTTP server. The JDK's own HTTPS server could neither explain its
 * refusal of plaintext nor adopt a renewed certificate.
 */
final class TlsProxy implements AutoCloseable {
  private static final int MAX_HANDSHAKE_COUNT = 256;
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);
  private static final int WRITE_TIMEOUT_SECONDS = 60;
  private static final int ADDRESS_RETENTION_SECONDS = 10;
  private static final byte TLS_HANDSHAKE_RECORD = 22;
  private static final String PLAINTEXT_REFUSAL =
      """
      HTTP/1.1 400 Bad Request\r
      Connection: close\r
      Content-Type: text/plain\r
      \r
      This port requires TLS. Use https://, and trust the cluster's ca.crt.
      """;

  private final EventLoopGroup group =
      NettyRuntime.createGroup(new DefaultThreadFactory("https", true));
  private final InetSocketAddress serverAddress;
  private final TlsContexts tls;
  private final Map<SocketAddress, SocketAddress> clientsByRelayAddress = new ConcurrentHashMap<>();

  TlsProxy(InetSocketAddress address, InetSocketAddress serverAddress, TlsContexts tls)
      throws IOException {
    this.serverAddress = serverAddress;
    this.tls = tls;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(NettyRuntime.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new LoginGate(MAX_HANDSHAKE_COUNT, HANDSHAKE_TIMEOUT))
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new ProtocolDetector());
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      NettyRuntime.shutDownGroup(group);
      throw new IOException(
          "cannot listen for HTTP on %s: %s".formatted(address, binding.cause().getMessage()),
          binding.cause());
    }
  }

  /** Returns the client whose connection the server sees as coming from {@code peer}. */
  InetSocketAddress getClientAddress(InetSocketAddress peer) {
    return (InetSocketAddress) clientsByRelayAddress.getOrDefault(peer, peer);
  }

  @Override
  public void close() {
    NettyRuntime.shutDownGroup(group);
  }

  private abstract static class ClosingHandler extends ChannelInboundHandlerAdapter {
    /** Only a client's misbehaviour or departure causes errors here. */
    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  /** Tells TLS from plaintext by the first byte, and connects to the server after the handshake. */
  private final class ProtocolDetector extends ClosingHandler {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      if (input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD) {
        context
            .pipeline()
            .addFirst(
                new WriteTimeoutHandler(WRITE_TIMEOUT_SECONDS),
                tls.createServerHandler(context.alloc()))
            .fireChannelRead(input);
      } else {
        input.release();
        context
            .writeAndFlush(Unpooled.copiedBuffer(PLAINTEXT_REFUSAL, UTF_8))
            .addListener(ChannelFutureListener.CLOSE);
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        Channel client = context.channel();
        LoginGate.markAuthenticated(client);
        ChannelFuture server =
            new Bootstrap()
                .group(group)
                .channel(NettyRuntime.getChannelClass())
                .handler(new Relay(client.newSucceededFuture()))
                .connect(serverAddress);
        SocketAddress clientAddress = client.remoteAddress();
        server.addListener(
            connection -> {
              if (!connection.isSuccess()) {
                client.close();
                return;
              }
              SocketAddress relayAddress = server.channel().localAddress();
              clientsByRelayAddress.put(relayAddress, clientAddress);
              // The server may handle a request after its client has left.
              Runnable removal = () -> clientsByRelayAddress.remove(relayAddress, clientAddress);
              server
                  .channel()
                  .closeFuture()
                  .addListener(
                      _ -> group.schedule(removal, ADDRESS_RETENTION_SECONDS, TimeUnit.SECONDS));
            });
        context.pipeline().replace(this, null, new Relay(server));
      }
    }
  }

  /** Copies a channel's bytes to another, and reads no more until they are written. */
  private static final class Relay extends ClosingHandler {
    private final ChannelFuture destination;

    Relay(ChannelFuture destination) {
      this.destination = destination;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      context.channel().config().setAutoRead(false);
      forwardMessage(message, _ -> context.channel().config().setAutoRead(true));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      forwardMessage(Unpooled.EMPTY_BUFFER, ChannelFutureListener.CLOSE);
    }

    private void forwardMessage(Object message, ChannelFutureListener onWritten) {
      destination.addListener(
          _ -> destination.channel().writeAndFlush(message).addListener(onWritten));
    }
  }
}

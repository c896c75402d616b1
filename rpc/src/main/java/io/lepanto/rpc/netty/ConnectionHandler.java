package io.lepanto.rpc.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What both ends of a connection share: the handshake deadline, and closing on any error. */
abstract class ConnectionHandler extends ByteToMessageDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionHandler.class);

  /** Bounds the log output that a misconfigured peer or a stranger can cause. */
  private static final AtomicLong LAST_WARNING_SECONDS = new AtomicLong();

  private volatile boolean isAuthenticated;

  final boolean isAuthenticated() {
    return isAuthenticated;
  }

  final void markAuthenticated() {
    isAuthenticated = true;
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    Channel channel = context.channel();
    Runnable closeUnlessAuthenticated =
        () -> {
          if (!isAuthenticated) {
            channel.close();
          }
        };
    context
        .executor()
        .schedule(closeUnlessAuthenticated, Handshake.TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    long nowSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    // A failed TLS handshake closes the channel before it reports the cause.
    boolean isTlsFailure = cause.getCause() instanceof SSLException;
    if ((isTlsFailure || (!(cause instanceof IOException) && context.channel().isOpen()))
        && LAST_WARNING_SECONDS.getAndSet(nowSeconds) != nowSeconds) {
      LOGGER.warn(
          "Closing a connection between nodes: remoteAddress={}, reason={}",
          context.channel().remoteAddress(),
          cause.toString());
    }
    context.close();
  }
}

package io.lepanto.rpc.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What both ends of a connection share: the handshake deadline, and closing on any error. */
abstract class ConnectionHandler extends ByteToMessageDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionHandler.class);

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
    if (!(cause instanceof IOException) && context.channel().isOpen()) {
      LOGGER.warn(
          "Closing a connection between nodes: remoteAddress={}, reason={}",
          context.channel().remoteAddress(),
          cause.toString());
    }
    context.close();
  }
}

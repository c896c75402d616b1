package io.lepanto.rpc.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.time.Duration;

/**
 * Makes a request and its response on a seldom used connection cost three packets instead of four.
 * Linux would delay the acknowledgement of the response in vain, conclude that delays do not pay,
 * and acknowledge the peer's next request in a packet of its own. So this handler acknowledges such
 * a response at once. It needs an epoll channel. See journal/failure-detection.md.
 */
final class ResponseAcknowledger extends ChannelDuplexHandler {
  /** Twice Linux's delay. On a busier connection, the next message carries the acknowledgement. */
  private static final long SELDOM_USED_NANOS = Duration.ofMillis(80).toNanos();

  private static final int IPPROTO_TCP = 6;
  private static final IntegerUnixChannelOption TCP_QUICKACK =
      new IntegerUnixChannelOption("lepanto.TCP_QUICKACK", IPPROTO_TCP, 12);

  /** An even value sends a pending acknowledgement, and then delays the later ones. */
  private static final int ACKNOWLEDGE_AND_RESUME_DELAYS = 2;

  private long lastActivityNanos = System.nanoTime();
  private boolean awaitsResponse;

  @Override
  public void flush(ChannelHandlerContext context) {
    long nowNanos = System.nanoTime();
    awaitsResponse |= nowNanos - lastActivityNanos > SELDOM_USED_NANOS;
    lastActivityNanos = nowNanos;
    context.flush();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    lastActivityNanos = System.nanoTime();
    Channel channel = context.channel();
    if (awaitsResponse && channel.isActive()) {
      channel.config().setOption(TCP_QUICKACK, ACKNOWLEDGE_AND_RESUME_DELAYS);
    }
    awaitsResponse = false;
    context.fireChannelReadComplete();
  }
}

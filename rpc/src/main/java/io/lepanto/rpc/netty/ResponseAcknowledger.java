package io.lepanto.rpc.netty;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;

/**
 * Makes a request and its response on a seldom used connection cost three packets instead of four.
 * Linux would delay the acknowledgement of the response in vain, conclude that delays do not pay,
 * and acknowledge the peer's next request in a packet of its own. So this handler acknowledges such
 * a response itself. See journal/failure-detection.md.
 */
final class ResponseAcknowledger extends ChannelDuplexHandler {
  /** Linux's delay. On a busier connection, the next message carries the acknowledgement. */
  private static final long ACKNOWLEDGEMENT_DELAY_NANOS = Duration.ofMillis(40).toNanos();

  private static final long MAX_INTERVAL_NANOS = 4 * ACKNOWLEDGEMENT_DELAY_NANOS;
  private static final int SMOOTHING_DIVISOR = 8;

  private final Runnable acknowledgement;
  private long meanFlushIntervalNanos = MAX_INTERVAL_NANOS;
  private long lastFlushNanos;
  private long lastReadNanos;
  private boolean hasUnansweredRequest;
  private boolean awaitsResponse;

  ResponseAcknowledger(Runnable acknowledgement) {
    this.acknowledgement = acknowledgement;
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    long nowNanos = context.executor().ticker().nanoTime();
    long intervalNanos = Math.clamp(nowNanos - lastFlushNanos, 0, MAX_INTERVAL_NANOS);
    meanFlushIntervalNanos += (intervalNanos - meanFlushIntervalNanos) / SMOOTHING_DIVISOR;
    lastFlushNanos = nowNanos;
    boolean isResponse =
        hasUnansweredRequest && nowNanos - lastReadNanos < ACKNOWLEDGEMENT_DELAY_NANOS;
    awaitsResponse = !isResponse && meanFlushIntervalNanos > ACKNOWLEDGEMENT_DELAY_NANOS;
    hasUnansweredRequest = false;
    context.flush();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    lastReadNanos = context.executor().ticker().nanoTime();
    if (awaitsResponse) {
      // The task follows those that send what the response has caused, for which a client waits.
      context.executor().execute(acknowledgement);
    }
    hasUnansweredRequest = !awaitsResponse;
    awaitsResponse = false;
    context.fireChannelReadComplete();
  }
}

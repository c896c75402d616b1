package io.lepanto.rpc.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerAdapter;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the number and the age of the unauthenticated connections of one listening channel, whose
 * handler it is. Thread-safe.
 *
 * <p>At the limit it stops accepting, so that a burst of logins waits in the kernel's backlog and
 * none fails. It then also closes connections after a tenth of the timeout, so that idle ones
 * cannot keep others out for long.
 */
public final class LoginGate extends ChannelInboundHandlerAdapter {
  private static final int TIMEOUT_DIVISOR_AT_LIMIT = 10;

  private final int maxConnectionCount;
  private final long timeoutNanos;
  private final Map<Channel, Long> acceptNanosByChannel = new LinkedHashMap<>();
  private @Nullable Channel listener;

  public LoginGate(int maxConnectionCount, Duration timeout) {
    this.maxConnectionCount = maxConnectionCount;
    timeoutNanos = timeout.toNanos();
  }

  /** Exempts {@code channel} from the limits of the gate that accepted it. Call it once. */
  public static void markAuthenticated(Channel channel) {
    channel.pipeline().remove(Registration.class);
  }

  @Override
  public synchronized void channelActive(ChannelHandlerContext context) {
    listener = context.channel();
    long periodNanos = timeoutNanos / TIMEOUT_DIVISOR_AT_LIMIT / 4;
    ScheduledFuture<?> timer =
        context
            .executor()
            .scheduleWithFixedDelay(
                this::closeExpiredChannels, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
    listener.closeFuture().addListener(_ -> timer.cancel(false));
    context.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    addChannel(channel);
    channel.pipeline().addLast(new Registration());
    context.fireChannelRead(channel);
  }

  private synchronized void addChannel(Channel channel) {
    acceptNanosByChannel.put(channel, System.nanoTime());
    updateAccepting();
  }

  private synchronized void removeChannel(Channel channel) {
    acceptNanosByChannel.remove(channel);
    updateAccepting();
  }

  private void updateAccepting() {
    if (listener != null && listener.isOpen()) {
      listener.config().setAutoRead(acceptNanosByChannel.size() < maxConnectionCount);
    }
  }

  private void closeExpiredChannels() {
    for (Channel channel : listExpiredChannels()) {
      channel.close();
      removeChannel(channel);
    }
  }

  private synchronized List<Channel> listExpiredChannels() {
    boolean isAtLimit = acceptNanosByChannel.size() >= maxConnectionCount;
    long cutoffNanos =
        System.nanoTime() - timeoutNanos / (isAtLimit ? TIMEOUT_DIVISOR_AT_LIMIT : 1);
    return acceptNanosByChannel.entrySet().stream()
        .takeWhile(entry -> entry.getValue() - cutoffNanos <= 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Is in a channel's pipeline for as long as the channel counts. Closing empties a pipeline. */
  private final class Registration extends ChannelHandlerAdapter {
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      removeChannel(context.channel());
    }
  }
}

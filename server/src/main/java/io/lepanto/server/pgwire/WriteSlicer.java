package io.lepanto.server.pgwire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;

/**
 * Passes a large write on in slices, one for each turn of the channel's thread and only as fast as
 * the socket takes them. TLS would otherwise encrypt all of it in one task, into buffers that no
 * budget counts, on a thread that also serves commits. Queued bytes make the channel unwritable.
 */
final class WriteSlicer extends ChannelOutboundHandlerAdapter {
  static final int SLICE_BYTES = 128 << 10;

  private final CoalescingBufferQueue queue;
  private boolean isSliceInFlight;

  WriteSlicer(Channel channel) {
    queue = new CoalescingBufferQueue(channel, 1, true);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf buffer = (ByteBuf) message;
    if (queue.isEmpty() && buffer.readableBytes() <= SLICE_BYTES) {
      context.write(buffer, promise);
    } else {
      queue.add(buffer, promise);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (!isSliceInFlight && !queue.isEmpty()) {
      isSliceInFlight = true;
      writeSlice(context).addListener(_ -> scheduleNextSlice(context));
    }
    context.flush();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (!queue.isEmpty()) {
      queue.releaseAndFailAll(new ClosedChannelException());
    }
  }

  private ChannelPromise writeSlice(ChannelHandlerContext context) {
    ChannelPromise promise = context.newPromise();
    context.write(queue.remove(SLICE_BYTES, promise), promise);
    return promise;
  }

  /** Unlike a submitted task, a scheduled one cannot run before the sockets are polled. */
  private void scheduleNextSlice(ChannelHandlerContext context) {
    Runnable nextSlice =
        () -> {
          isSliceInFlight = false;
          flush(context);
        };
    context.executor().schedule(nextSlice, 0, TimeUnit.NANOSECONDS);
  }
}

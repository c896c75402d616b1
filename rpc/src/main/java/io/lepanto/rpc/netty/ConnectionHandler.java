package io.lepanto.rpc.netty;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.netty.Handshake.Origin;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What both ends of a connection share: the handshake deadline, receiving frames within the node's
 * limit, and closing on any error.
 */
abstract class ConnectionHandler extends ByteToMessageDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionHandler.class);

  /** Bounds the log output that a misconfigured peer or a stranger can cause. */
  private static final AtomicLong LAST_WARNING_SECONDS = new AtomicLong();

  /** Reusing one buffer for each thread keeps it in the processor's cache. */
  private static final FastThreadLocal<BinaryWriter> MESSAGE_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected BinaryWriter initialValue() {
          return new BinaryWriter();
        }
      };

  /** Large enough that one system call reads a group of commits, even after small messages. */
  private static final int MIN_READ_BYTES = 64 << 10;

  private static final int MAX_READ_BYTES = 256 << 10;

  final NettyNetwork network;
  private volatile boolean isAuthenticated;
  private @Nullable Origin source;

  ConnectionHandler(NettyNetwork network) {
    this.network = network;
  }

  final boolean isReceiving() {
    return source != null;
  }

  /** Makes {@code channel} the one on which {@code peer} sends, and closes any earlier one. */
  final void startReceiving(Channel channel, Origin peer) {
    source = peer;
    if (peer.trafficClass() == TrafficClass.COMMIT) {
      channel
          .pipeline()
          .addFirst(new ResponseAcknowledger(() -> TcpTuning.sendPendingAcknowledgement(channel)));
    }

    network.replaceInboundChannel(peer.nodeId(), peer.trafficClass(), channel);
    channel
        .closeFuture()
        .addListener(
            _ -> network.removeInboundChannel(peer.nodeId(), peer.trafficClass(), channel));
  }

  /** Delivers the next message, if {@code input} holds all of it. */
  final void receiveFrame(ByteBuf input) {
    Origin peer = requireNonNull(source);
    BinaryWriter message = MESSAGE_BUFFER.get();
    if (Frames.readFrame(input, message)) {
      network.deliverBorrowedMessage(peer.nodeId(), peer.trafficClass(), message);
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    if (source != null) {
      int byteCount = ((ByteBuf) bytes).readableBytes();
      long waitNanos = network.reserveReceivedBytes(byteCount, source.trafficClass());
      if (waitNanos > 0) {
        context.channel().config().setAutoRead(false);
        Runnable resumeReading = () -> context.channel().config().setAutoRead(true);
        context.executor().schedule(resumeReading, waitNanos, TimeUnit.NANOSECONDS);
      }
    }
    if (source != null && source.trafficClass() == TrafficClass.CONTROL) {
      // Linux otherwise answers every heartbeat with a packet.
      TcpTuning.delayAcknowledgements(context.channel());
    }
    super.channelRead(context, bytes);
  }

  final boolean isAuthenticated() {
    return isAuthenticated;
  }

  final void markAuthenticated(Channel channel, TrafficClass trafficClass) {
    isAuthenticated = true;
    if (trafficClass.isUrgent()) {
      TcpTuning.shortenRetransmissionTimeout(channel);
    }
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    Channel channel = context.channel();
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
    Runnable closeUnlessAuthenticated =
        () -> {
          if (!isAuthenticated) {
            channel.close();
          }
        };
    context
        .executor()
        .schedule(
            closeUnlessAuthenticated,
            network.getHandshake().getTimeout().toNanos(),
            TimeUnit.NANOSECONDS);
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

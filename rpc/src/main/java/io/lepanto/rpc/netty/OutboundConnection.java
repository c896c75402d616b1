package io.lepanto.rpc.netty;

import io.lepanto.common.io.Network;
import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.netty.Handshake.Side;
import io.lepanto.rpc.security.TlsContexts;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of one peer and traffic class, across reconnections. Any thread adds messages.
 * One task on the connection's thread then writes all that are queued with one system call.
 */
final class OutboundConnection {
  private static final long MAX_QUEUED_BYTES = 2L * Network.MAX_MESSAGE_BYTES;
  private static final int BATCH_BYTES = 64 << 10;
  private static final int MIN_OPEN_BATCH_BYTES = 16 << 10;
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(2 * BATCH_BYTES, 4 * BATCH_BYTES);
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS = 10_000;

  /**
   * TCP doubles its retransmission delay throughout a partition, and would stay silent for about as
   * long again after it. Heartbeats never fill a window, so their connection can give up early.
   */
  private static final int CONTROL_DATA_TIMEOUT_MILLIS = 1_000;

  private static final int CONTROL_CONNECT_TIMEOUT_MILLIS = 500;
  private static final int TIMEOUT_MILLIS_PER_NODE = 20;
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final NettyNetwork network;
  private final int peerNodeId;
  private final TrafficClass trafficClass;
  private final EventLoopGroup group;
  private final Queue<byte[]> messages = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();

  private volatile boolean isConnecting;

  // Confined to the connection's thread.
  private @Nullable Channel channel;
  private boolean isReady;
  private boolean isDelayed;
  private long acceptedCount;

  /** Frames that precede all queued messages, and have not been passed to the channel. */
  private @Nullable ByteBuf openBatch;

  OutboundConnection(NettyNetwork network, int peerNodeId, TrafficClass trafficClass) {
    this.network = network;
    this.peerNodeId = peerNodeId;
    this.trafficClass = trafficClass;
    group =
        trafficClass == TrafficClass.CONTROL
            ? network.getRuntime().getWatchdogGroup()
            : network.getGroup(peerNodeId, trafficClass);
  }

  void addMessage(byte[] message) {
    queuedBytes.addAndGet(message.length);
    messages.add(message);
    scheduleFlush();
  }

  /** Returns whether the last {@link #openChannel} has neither succeeded nor failed. */
  boolean isConnecting() {
    return isConnecting;
  }

  /** Connects without waiting for a message, unless there is a connection. */
  void openChannel() {
    Runnable connectIfClosed =
        () -> {
          isConnecting = !isReady;
          if (channel == null) {
            connect();
          }
        };
    isConnecting = true;
    network.getRuntime().submitTask(group, connectIfClosed);
  }

  void closeChannel() {
    network
        .getRuntime()
        .submitTask(group, () -> Optional.ofNullable(channel).ifPresent(Channel::close));
  }

  /**
   * Frames {@code buffer[0, length)} without a copy on the heap. Returns false if the message must
   * be queued instead: on another thread, or behind messages that wait.
   */
  boolean tryWriteMessage(byte[] buffer, int length) {
    if (!group.next().inEventLoop()) {
      return false;
    }
    Channel target = channel;
    if (target == null || !isReady || isDelayed || !target.isWritable() || !messages.isEmpty()) {
      return false;
    }
    int frameBytes = Frames.HEADER_BYTES + length;
    ByteBuf batch = openBatch;
    if (batch == null || batch.writableBytes() < frameBytes) {
      writeOpenBatch(target);
      batch = target.alloc().ioBuffer(Math.max(MIN_OPEN_BATCH_BYTES, frameBytes));
      openBatch = batch;
    }
    Frames.writeFrame(batch, buffer, length);
    scheduleFlush();
    return true;
  }

  /**
   * Learns of an authenticated connection from the peer, on the connection's thread, and sends on
   * it unless there is one already. Returns whether it does.
   */
  boolean offerAcceptedChannel(Channel accepted) {
    acceptedCount++;
    if (channel != null) {
      return false;
    }
    accepted.config().setOptions(createSenderOptions());
    channel = accepted;
    isReady = true;
    accepted.closeFuture().addListener(_ -> handleClose());
    scheduleFlush();
    return true;
  }

  void scheduleFlush() {
    if (!isFlushScheduled.get() && isFlushScheduled.compareAndSet(false, true)) {
      network.getRuntime().submitTask(group, this::flushMessages);
    }
  }

  private void flushMessages() {
    isFlushScheduled.set(false);
    Channel target = channel;
    if (target != null && queuedBytes.get() > MAX_QUEUED_BYTES) {
      target.close();
    } else if (target == null) {
      if (!isDelayed && !messages.isEmpty()) {
        connect();
      }
    } else if (isReady) {
      writeOpenBatch(target);
      while (!isDelayed && target.isWritable() && !messages.isEmpty()) {
        writeBatch(target);
      }
      target.flush();
    }
  }

  private void writeBatch(Channel target) {
    long expectedBytes = Math.min(queuedBytes.get(), BATCH_BYTES) + 8 * Frames.HEADER_BYTES;
    ByteBuf batch = target.alloc().ioBuffer((int) expectedBytes);
    while (batch.readableBytes() < BATCH_BYTES && !messages.isEmpty()) {
      byte[] message = removeMessage();
      Frames.writeFrame(batch, message, message.length);
    }
    writeFrames(target, batch);
  }

  private void writeOpenBatch(Channel target) {
    ByteBuf batch = openBatch;
    openBatch = null;
    if (batch != null) {
      writeFrames(target, batch);
    }
  }

  private void writeFrames(Channel target, ByteBuf batch) {
    long waitNanos = network.reserveSentBytes(batch.readableBytes(), trafficClass);
    target.write(batch, target.voidPromise());
    if (waitNanos > 0) {
      delayFlush(waitNanos);
    }
  }

  private byte[] removeMessage() {
    byte[] message = messages.remove();
    queuedBytes.addAndGet(-message.length);
    return message;
  }

  private void delayFlush(long delayNanos) {
    isDelayed = true;
    Runnable endDelay =
        () -> {
          isDelayed = false;
          scheduleFlush();
        };
    if (!group.isShuttingDown()) {
      group.schedule(endDelay, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void connect() {
    InetSocketAddress address = network.getAddress(peerNodeId);
    boolean isControl = trafficClass == TrafficClass.CONTROL;
    Bootstrap bootstrap =
        new Bootstrap()
            .group(group)
            .channel(NettyRuntime.getChannelClass())

            // Keeps an ephemeral port from blocking a local node that later listens on it.
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                scaleTimeout(isControl ? CONTROL_CONNECT_TIMEOUT_MILLIS : CONNECT_TIMEOUT_MILLIS))
            .resolver(BackgroundResolver.GROUP)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel newChannel) {
                    newChannel.config().setOptions(createSenderOptions());
                    TlsContexts tls = network.getTls();
                    if (tls != null) {
                      newChannel
                          .pipeline()
                          .addLast(tls.createDialerHandler(newChannel.alloc(), address));
                    }
                    newChannel.pipeline().addLast(new DialerHandler());
                  }
                });

    Channel newChannel =
        bootstrap.connect(address).addListener(ChannelFutureListener.CLOSE_ON_FAILURE).channel();
    channel = newChannel;
    newChannel.closeFuture().addListener(_ -> handleClose());
  }

  private Map<ChannelOption<?>, Object> createSenderOptions() {
    Map<ChannelOption<?>, Object> options = new HashMap<>();
    options.put(ChannelOption.TCP_NODELAY, true);
    options.put(ChannelOption.SO_KEEPALIVE, true);
    options.put(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK);
    if (Epoll.isAvailable()) {
      options.put(
          EpollChannelOption.TCP_USER_TIMEOUT,
          trafficClass == TrafficClass.CONTROL
              ? scaleTimeout(CONTROL_DATA_TIMEOUT_MILLIS)
              : UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS);
    }
    return options;
  }

  /** The more pairs of nodes, the likelier that one is slow, and closing it aborts every query. */
  private int scaleTimeout(int timeoutMillis) {
    return Math.clamp(
        Math.max(
            network.getMinimumTimeout().toMillis(),
            (long) TIMEOUT_MILLIS_PER_NODE * network.getNodeCount()),
        timeoutMillis,
        UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS);
  }

  private void handleClose() {
    if (trafficClass == TrafficClass.CONTROL) {
      network.closeDataConnections(peerNodeId);
    }
    channel = null;
    isConnecting = false;
    isReady = false;
    if (openBatch != null) {
      openBatch.release();
      openBatch = null;
    }
    while (!messages.isEmpty()) {
      removeMessage();
    }
    delayFlush(RECONNECT_DELAY_NANOS);
    network
        .getRuntime()
        .submitTask(
            network.getGroup(peerNodeId, trafficClass),
            () -> network.reportConnectionLost(peerNodeId, trafficClass));
  }

  private final class DialerHandler extends ConnectionHandler {
    private final byte[] hello = network.getHandshake().createHello(peerNodeId, trafficClass);
    private final long initialAcceptedCount = acceptedCount;

    DialerHandler() {
      super(OutboundConnection.this.network);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(Unpooled.wrappedBuffer(hello));
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        scheduleFlush();
      }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (!context.channel().isOpen()) {
        input.skipBytes(input.readableBytes());
      } else if (isReceiving()) {
        receiveFrame(input);
      } else if (isAuthenticated()) {
        receiveFirstFrame(context.channel(), input);
      } else if (input.readableBytes() >= Handshake.NONCE_BYTES + Handshake.PROOF_BYTES) {
        Handshake handshake = network.getHandshake();
        byte[] nonce = Frames.readBytes(input, Handshake.NONCE_BYTES);
        handshake.verifyProof(
            Side.ACCEPTOR, hello, nonce, Frames.readBytes(input, Handshake.PROOF_BYTES));
        markAuthenticated(context.channel(), trafficClass);
        context.write(Unpooled.wrappedBuffer(handshake.computeProof(Side.DIALER, hello, nonce)));
        isReady = true;
        isConnecting = false;
        scheduleFlush();
        if (trafficClass == TrafficClass.CONTROL) {
          network.getOpener().addPeer(peerNodeId);
        }
      }
    }

    private void receiveFirstFrame(Channel dialed, ByteBuf input) {
      if (ConnectionOpener.isShared(trafficClass) && acceptedCount == initialAcceptedCount) {
        startReceiving(dialed, new Handshake.Origin(peerNodeId, trafficClass));
        receiveFrame(input);
      } else {
        // The peer has dialed since, so these frames may be older than those delivered from it.
        input.skipBytes(input.readableBytes());
        dialed.close();
      }
    }
  }
}

package io.lepanto.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.rpc.netty.NettyRuntime;
import io.lepanto.session.response.Response;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class SocketOffloaderTest {
  private static final long INTERVAL_NANOS = SocketOffloader.SAMPLE_INTERVAL.toNanos();
  private static final int READY_BYTES = 6;

  private final EventLoopGroup eventLoop = NettyRuntime.createGroup(Thread::new);
  private final EventLoopGroup socketLoop = NettyRuntime.createGroup(Thread::new);
  private final AtomicLong cpuNanos = new AtomicLong();
  private final SocketOffloader offloader = new SocketOffloader(cpuNanos::get, () -> socketLoop);

  @AfterEach
  void stopThreads() {
    NettyRuntime.shutDownGroup(eventLoop);
    NettyRuntime.shutDownGroup(socketLoop);
  }

  @Test
  void offloadsOnlyWhileEventLoopIsSaturated() {
    assertThat(offloader.findTarget(0)).isNull();
    cpuNanos.addAndGet(INTERVAL_NANOS);
    assertThat(offloader.findTarget(INTERVAL_NANOS)).isSameAs(socketLoop);
    cpuNanos.addAndGet(INTERVAL_NANOS / 2);
    assertThat(offloader.findTarget(2 * INTERVAL_NANOS)).isNull();
  }

  @Test
  void deliversResponsesInOrderWhileSocketMoves() throws Exception {
    long futureNanos = System.nanoTime() + 1_000 * INTERVAL_NANOS; // No further sample is due.
    offloader.findTarget(futureNanos - INTERVAL_NANOS);
    cpuNanos.addAndGet(INTERVAL_NANOS);
    offloader.findTarget(futureNanos);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          new Bootstrap()
              .group(eventLoop)
              .channel(NettyRuntime.getChannelClass())
              .handler(new ChannelInboundHandlerAdapter())
              .connect(listener.getLocalSocketAddress())
              .sync()
              .channel();
      SessionLink link =
          new SessionLink(
              channel,
              new ClientEventQueue(eventLoop.next()),
              new ProgressSender(eventLoop.next()),
              () -> false,
              offloader,
              new ConnectionLimits(1 << 20, 60));
      try (Socket client = listener.accept()) {
        for (int roundIndex = 0; roundIndex < 100; roundIndex++) {
          eventLoop.execute(() -> link.sendResponses(List.of(Response.Ready.IN_TRANSACTION)));
          eventLoop.execute(() -> link.sendResponses(List.of(Response.Ready.IDLE)));
          assertThat(client.getInputStream().readNBytes(READY_BYTES)).endsWith('T');
          assertThat(client.getInputStream().readNBytes(READY_BYTES)).endsWith('I');
        }
        assertThat(channel.eventLoop().parent()).isSameAs(socketLoop);
      }
      channel.closeFuture().sync(); // The new thread reads the end of the stream.
    }
  }
}

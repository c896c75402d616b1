package io.lepanto.rpc.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.rpc.netty.NettyRuntime;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class LoginGateTest {
  private final NettyRuntime runtime = new NettyRuntime(0, _ -> {});
  private final BlockingQueue<Channel> acceptedChannels = new LinkedBlockingQueue<>();

  @AfterEach
  void closeRuntime() {
    runtime.close();
  }

  @Test
  void acceptsNoMoreThanTheLimitUntilOneIsAuthenticated() throws Exception {
    Channel listener = startListener(new LoginGate(2, Duration.ofHours(1)));
    try (Socket _ = connect(listener);
        Socket _ = connect(listener);
        Socket _ = connect(listener)) {
      Channel first = acceptedChannels.take();
      acceptedChannels.take();
      assertThat(listener.config().isAutoRead()).isFalse();
      assertThat(acceptedChannels).isEmpty();
      LoginGate.markAuthenticated(first);
      assertThat(acceptedChannels.take().isOpen()).isTrue();
    }
  }

  @Test
  void closesSilentConnectionsToAdmitOthers() throws Exception {
    Channel listener = startListener(new LoginGate(1, Duration.ofMillis(200)));
    try (Socket first = connect(listener);
        Socket second = connect(listener)) {
      assertThat(first.getInputStream().read()).isEqualTo(-1);
      assertThat(second.getInputStream().read()).isEqualTo(-1);
    }
  }

  private Channel startListener(LoginGate gate) throws InterruptedException {
    return new ServerBootstrap()
        .group(runtime.getEventLoopGroup())
        .channel(NettyRuntime.getServerChannelClass())
        .handler(gate)
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                acceptedChannels.add(channel);
              }
            })
        .bind(InetAddress.getLoopbackAddress(), 0)
        .sync()
        .channel();
  }

  private static Socket connect(Channel listener) throws IOException {
    return new Socket(
        InetAddress.getLoopbackAddress(), ((InetSocketAddress) listener.localAddress()).getPort());
  }
}

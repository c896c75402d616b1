package io.lepanto.server.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class SessionHandlerTest {
  private static final int MESSAGE_SECONDS = 60;
  private static final int BUFFER_BYTES = 1 << 20;

  private final ConnectionLimits limits = new ConnectionLimits(BUFFER_BYTES, MESSAGE_SECONDS);
  private final EmbeddedChannel channel = new EmbeddedChannel();

  SessionHandlerTest() {
    channel.freezeTime();
    SessionLink link =
        new SessionLink(
            channel,
            new ClientEventQueue(channel.eventLoop()),
            new ProgressSender(channel.eventLoop()),
            limits);
    channel.pipeline().addLast(new SessionHandler(channel, link, limits));
  }

  @Test
  void closesConnectionThatTricklesOneMessageAndReturnsItsBuffer() {
    channel.writeInbound(Unpooled.buffer().writeByte('d').writeInt(BUFFER_BYTES));
    assertThat(limits.tryReserveBuffer(1)).isFalse();
    advanceSeconds(MESSAGE_SECONDS - 1);
    channel.writeInbound(Unpooled.buffer().writeByte(0));
    assertThat(channel.isOpen()).isTrue();

    advanceSeconds(1);

    assertThat(channel.isOpen()).isFalse();
    assertThat(channel.<ByteBuf>readOutbound().toString(ISO_8859_1)).contains("FATAL", "08006");
    assertThat(limits.tryReserveBuffer(BUFFER_BYTES)).isTrue();
  }

  @Test
  void keepsConnectionThatCompletesItsMessagesOrIsIdle() {
    for (int round = 0; round < 10; round++) {
      channel.writeInbound(Unpooled.buffer().writeByte('S'));
      advanceSeconds(MESSAGE_SECONDS - 1);
      channel.writeInbound(Unpooled.buffer().writeInt(Integer.BYTES));
    }
    advanceSeconds(10 * MESSAGE_SECONDS);
    assertThat(channel.isOpen()).isTrue();
  }

  private void advanceSeconds(int seconds) {
    channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
    channel.runPendingTasks();
  }
}

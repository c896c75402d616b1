package io.lepanto.server.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.session.OverloadRefusal;
import io.lepanto.session.SessionMetrics;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SessionHandlerTest {
  private static final int MESSAGE_SECONDS = 60;
  private static final int BUFFER_BYTES = 1 << 20;

  private final ConnectionLimits limits = new ConnectionLimits(BUFFER_BYTES, MESSAGE_SECONDS);
  private final EmbeddedChannel channel = new EmbeddedChannel();

  private final SessionMetrics metrics = new SessionMetrics();
  private final ClientEventQueue events;
  private final SessionLink link;
  private String parsedSql = "DELETE FROM entries WHERE id = 1";

  SessionHandlerTest() {
    channel.freezeTime();
    events = new ClientEventQueue(channel.eventLoop());
    link =
        new SessionLink(
            channel,
            events,
            new ProgressSender(channel.eventLoop()),
            () -> false,
            new SocketOffloader(() -> 0, channel::eventLoop),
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

  @Test
  void refusesTransactionUnreadInOverload() {
    link.allowRefusal(new OverloadRefusal(7, metrics));

    receiveInOverload("BE", "BES");

    assertThat(channel.<ByteBuf>readOutbound().toString(ISO_8859_1))
        .contains("57P03", "node 7 is overloaded");
    assertThat(channel.<ByteBuf>readOutbound().toString(ISO_8859_1)).isEqualTo("Z\0\0\0\5I");
    assertThat(channel.outboundMessages()).isEmpty();
  }

  @Test
  void refusesNothingBehindUnansweredRequests() {
    link.allowRefusal(new OverloadRefusal(7, metrics));

    receiveInOverload("CBES", "BES");

    assertThat(metrics.getCount(SessionMetrics.Event.OVERLOAD_REFUSALS)).isZero();
  }

  /** Statements that are pipelined behind a refused BEGIN would commit outside their block. */
  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", " start transaction", "/* comment */ BEGIN"})
  void neverRefusesUnreadWhatMayBeginABlock(String sql) {
    parsedSql = sql;
    link.allowRefusal(new OverloadRefusal(7, metrics));

    receiveInOverload("PBEBES");

    assertThat(metrics.getCount(SessionMetrics.Event.OVERLOAD_REFUSALS)).isZero();
  }

  @Test
  void refusesTransactionThatStartsWithAParse() {
    link.allowRefusal(new OverloadRefusal(7, metrics));

    receiveInOverload("PBES");

    assertThat(metrics.getCount(SessionMetrics.Event.OVERLOAD_REFUSALS)).isOne();
  }

  /** Each string lists the types of the messages in one read. All but Parse are empty. */
  private void receiveInOverload(String... reads) {
    for (int index = 0; index < 2000; index++) {
      events.submitEvent(_ -> channel.advanceTimeBy(1, TimeUnit.MILLISECONDS));
      if (index == 1000) {
        events.submitEvent(_ -> Stream.of(reads).forEach(this::receiveMessages));
      }
    }
    while (channel.runScheduledPendingTasks() >= 0 || channel.hasPendingTasks()) {
      channel.runPendingTasks();
    }
  }

  private void receiveMessages(String types) {
    ByteBuf buffer = Unpooled.buffer();
    for (char type : types.toCharArray()) {
      byte[] payload = (type == 'P' ? "\0" + parsedSql + "\0\0\0" : "").getBytes(ISO_8859_1);
      buffer.writeByte(type).writeInt(Integer.BYTES + payload.length).writeBytes(payload);
    }
    channel.pipeline().fireChannelRead(buffer);
  }

  private void advanceSeconds(int seconds) {
    channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
    channel.runPendingTasks();
  }
}

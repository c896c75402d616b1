package io.lepanto.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.session.response.Response;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SessionLinkTest {
  private static final int NODE_BYTES = 3 << 20;

  private final ConnectionLimits limits = new ConnectionLimits(NODE_BYTES, 60);
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final SessionLink link =
      new SessionLink(
          channel,
          new ClientEventQueue(channel.eventLoop()),
          new ProgressSender(channel.eventLoop()),
          () -> false,
          new SocketOffloader(() -> 0, channel::eventLoop),
          limits);

  @Test
  void pausesReadingWhileItsOwnQueueIsFull() {
    link.changeQueuedBytes(2 << 20);
    assertThat(channel.config().isAutoRead()).isFalse();

    link.changeQueuedBytes(-(1 << 20));
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void holdsResponsesUntilTheyAreWritten() {
    link.sendResponses(List.of(new Response.CommandComplete("x".repeat(20_000))));
    assertThat(link.holdsResponses()).isTrue();

    channel.runPendingTasks();
    assertThat(link.holdsResponses()).isFalse();
    channel.releaseOutbound();
  }

  @Test
  void queuesOneReadAtATimeWhileTheNodesQueuesAreFull() {
    limits.changeQueuedBytes(NODE_BYTES);
    link.changeQueuedBytes(100);
    assertThat(channel.config().isAutoRead()).isFalse();

    limits.changeQueuedBytes(NODE_BYTES);
    link.changeQueuedBytes(-100);
    assertThat(channel.config().isAutoRead()).isTrue();
  }
}

package io.lepanto.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClientEventQueueTest {
  @Test
  void defersEventsBeyondOneTurnAndKeepsTheirOrder() {
    EmbeddedChannel channel = new EmbeddedChannel();
    ClientEventQueue queue = new ClientEventQueue(channel.eventLoop());
    List<Integer> expected = IntStream.range(0, 100).boxed().toList();
    List<Integer> actual = new ArrayList<>();

    expected.forEach(index -> queue.submitEvent(_ -> actual.add(index)));
    assertThat(actual).hasSize(ClientEventQueue.EVENTS_PER_TURN);
    expected.forEach(_ -> channel.runPendingTasks());

    assertThat(actual).isEqualTo(expected);
  }
}

package io.lepanto.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ClientEventQueueTest {
  @Test
  void closesOneChannelAtOnceAndABurstAtAFixedRate() {
    EmbeddedChannel loop = new EmbeddedChannel();
    loop.freezeTime();
    ClientEventQueue queue = new ClientEventQueue(loop.eventLoop());
    List<EmbeddedChannel> channels = Stream.generate(EmbeddedChannel::new).limit(100).toList();

    channels.forEach(queue::scheduleClose);

    for (int openCount = 99; openCount > 0; openCount -= ClientEventQueue.CLOSES_PER_MILLISECOND) {
      assertThat(channels).filteredOn(EmbeddedChannel::isOpen).hasSize(openCount);
      loop.advanceTimeBy(1, TimeUnit.MILLISECONDS);
      loop.runPendingTasks();
    }
    assertThat(channels).noneMatch(EmbeddedChannel::isOpen);
  }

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

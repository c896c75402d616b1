package io.lepanto.server.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ProgressSenderTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ProgressSender sender = new ProgressSender(channel.eventLoop());
  private final List<String> recipientNames = new ArrayList<>();
  private final ProgressSender.Recipient slowRecipient = () -> recipientNames.add("slow");
  private final ProgressSender.Recipient fastRecipient = () -> recipientNames.add("fast");

  @BeforeEach
  void freezeTime() {
    channel.freezeTime();
  }

  @Test
  void sendsOnlyToRecipientsThatStillWait() {
    sender.startWait(fastRecipient);
    sender.startWait(slowRecipient);
    sender.endWait(fastRecipient);
    advanceIntervals(2);
    sender.endWait(slowRecipient);
    advanceIntervals(2);
    assertThat(recipientNames).containsExactly("slow", "slow");
  }

  @Test
  void limitsTheMessagesOfOneWait() {
    sender.startWait(slowRecipient);
    advanceIntervals(2 * ProgressSender.MAX_MESSAGE_COUNT);
    assertThat(recipientNames).hasSize(ProgressSender.MAX_MESSAGE_COUNT);
  }

  private void advanceIntervals(int intervalCount) {
    for (int index = 0; index < intervalCount; index++) {
      channel.advanceTimeBy(ProgressSender.INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      channel.runPendingTasks();
    }
  }
}

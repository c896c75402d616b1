package io.lepanto.rpc.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResponseAcknowledgerTest {
  private final MockTicker ticker = Ticker.newMockTicker();
  private int acknowledgementCount;
  private final EmbeddedChannel channel =
      EmbeddedChannel.builder()
          .ticker(ticker)
          .handlers(new ResponseAcknowledger(() -> acknowledgementCount++))
          .build();

  @ParameterizedTest
  @CsvSource({"200, true, 20", "200, false, 0", "10, true, 0"})
  void acknowledgesOnlyResponsesOnSeldomUsedConnection(
      int intervalMillis, boolean isRequester, int expectedCount) {
    runExchanges(intervalMillis, isRequester);
    acknowledgementCount = 0;

    runExchanges(intervalMillis, isRequester);

    assertThat(acknowledgementCount).isEqualTo(expectedCount);
  }

  private void runExchanges(int intervalMillis, boolean isRequester) {
    Runnable send = channel::flush;
    Runnable receive = channel::flushInbound;
    for (int index = 0; index < 20; index++) {
      ticker.advance(intervalMillis, MILLISECONDS);
      (isRequester ? send : receive).run();
      ticker.advance(5, MILLISECONDS);
      (isRequester ? receive : send).run();
    }
  }
}

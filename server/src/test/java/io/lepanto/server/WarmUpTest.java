package io.lepanto.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @Test
  void commitsTransactionsAndRemovesItsFiles(@TempDir Path directory) throws IOException {
    assertThat(WarmUp.runTransactions(directory, Duration.ofMillis(1), Duration.ofMillis(500)))
        .isPositive();
    assertThat(directory).isEmptyDirectory();
  }
}

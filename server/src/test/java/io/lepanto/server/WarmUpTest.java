package io.lepanto.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpTest {
  @TempDir Path directory;

  @Test
  void commitsTransactionsAndRemovesItsFiles() throws IOException {
    assertThat(WarmUpTransactions.runTransactions(directory)).isPositive();
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void runsEveryTemplateOnEveryColumn(int scaleFactor) throws IOException {
    assertThat(WarmUpQueries.runQueries(directory, scaleFactor, Duration.ofHours(1)))
        .isEqualTo(13 * 11 * scaleFactor);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void limitsScopeToHeap() {
    assertThat(WarmUpScope.ALL.limitToHeap(499)).isEqualTo(WarmUpScope.NONE);
    assertThat(WarmUpScope.ALL.limitToHeap(599)).isEqualTo(WarmUpScope.TRANSACTIONS);
    assertThat(WarmUpScope.ALL.limitToHeap(600)).isEqualTo(WarmUpScope.ALL);
    assertThat(WarmUpScope.NONE.limitToHeap(599)).isEqualTo(WarmUpScope.NONE);
  }
}

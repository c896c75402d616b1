package io.lepanto.common.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OldGenerationMonitorTest {
  private final AtomicLong oldBytes = new AtomicLong(750);
  private final List<CompletableFuture<Void>> collections = new ArrayList<>();
  private final OldGenerationMonitor monitor =
      new OldGenerationMonitor(1000, oldBytes::get, this::startCollection);

  @Test
  void collectsOnceStatementsHaveReleasedTheirMemory() {
    monitor.collectIfNeeded(400);
    assertThat(collections).isEmpty();

    monitor.collectIfNeeded(0);
    assertThat(collections).hasSize(1);
    assertThat(monitor.isHeapNearlyFull()).isFalse();

    oldBytes.set(850);
    assertThat(monitor.isHeapNearlyFull()).isTrue();
    collections.getFirst().complete(null);
    assertThat(monitor.isHeapNearlyFull()).isFalse();
  }

  @Test
  void repeatsCollectionOnlyAfterFurtherGrowth() {
    monitor.collectIfNeeded(0);
    collections.getFirst().complete(null);

    monitor.collectIfNeeded(0);
    assertThat(collections).hasSize(1);

    oldBytes.set(900);
    monitor.collectIfNeeded(0);
    assertThat(collections).hasSize(2);
  }

  private CompletableFuture<Void> startCollection() {
    collections.add(new CompletableFuture<>());
    return collections.getLast();
  }
}

package io.lepanto.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class KernelThreadStateTest {
  @Test
  void distinguishesRunningFromWaiting() throws InterruptedException {
    KernelThreadState state = new KernelThreadState();
    state.observeCurrentThread();
    assertThat(state.isWaiting()).isFalse();

    Runnable spinUntilJoinWaits =
        () -> {
          while (!state.isWaiting()) {
            Thread.onSpinWait();
          }
        };
    Thread.ofPlatform().daemon().start(spinUntilJoinWaits).join();
  }
}

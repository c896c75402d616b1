package io.lepanto.workload.load;

import java.io.Console;
import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/** Progress bars on standard error: redrawn on a terminal, and a line every 5 s elsewhere. */
public final class Progress {
  private static final int WIDTH = 79;

  private Progress() {}

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
  public static boolean isTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  public static ProgressBar startBar(String taskName, long total) {
    boolean isTerminal = isTerminal();
    return new ProgressBarBuilder()
        .setTaskName(taskName)
        .setInitialMax(total)
        .setStyle(ProgressBarStyle.ASCII)
        .setUpdateIntervalMillis(isTerminal ? 200 : 5000)
        .setConsumer(
            isTerminal
                ? new ConsoleProgressBarConsumer(System.err, WIDTH)
                : new DelegatingProgressBarConsumer(System.err::println, WIDTH))
        .build();
  }
}

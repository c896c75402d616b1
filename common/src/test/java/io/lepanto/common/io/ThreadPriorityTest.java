package io.lepanto.common.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ThreadPriorityTest {
  /** The index of {@code nice} among the fields after the command name; see proc_pid_stat(5). */
  private static final int NICE_FIELD_INDEX = 16;

  @Test
  void lowersOnlyBackgroundThreadsRelativeToTheProcess() throws Exception {
    int processNice = readNice("self");
    int backgroundNice = readNiceOfNewThread(ThreadPriority.BACKGROUND);
    assertThat(readNiceOfNewThread(ThreadPriority.FOREGROUND)).isEqualTo(processNice);
    assertThat(readNice("self")).isEqualTo(processNice);
    // Under SCHED_IDLE the kernel keeps the old value.
    assertThat(backgroundNice)
        .isEqualTo(isIdlePolicy() ? processNice : Math.min(19, processNice + 10));
  }

  private static int readNiceOfNewThread(ThreadPriority priority) throws Exception {
    FutureTask<Integer> task = new FutureTask<>(() -> readNice("thread-self"));
    priority.wrapFactory(Thread::new).newThread(task).start();
    return task.get();
  }

  private static boolean isIdlePolicy() throws IOException {
    return readField("self", NICE_FIELD_INDEX + 22) == 5;
  }

  private static int readNice(String directoryName) throws IOException {
    return readField(directoryName, NICE_FIELD_INDEX);
  }

  private static int readField(String directoryName, int index) throws IOException {
    String status = Files.readString(Path.of("/proc", directoryName, "stat"));
    return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ")[index]);
  }
}

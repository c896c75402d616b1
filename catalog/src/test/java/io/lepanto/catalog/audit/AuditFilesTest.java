package io.lepanto.catalog.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.io.LocalDisk;
import io.lepanto.common.io.RateLimiter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AuditFilesTest {
  /** Two lines of three characters. */
  private static final int MAX_FILE_BYTES = 8;

  @TempDir Path directory;

  @Test
  void keepsTheNewestLinesWithinItsLimitAcrossRestarts() {
    for (int number = 100; number < 200; number++) {
      appendAfterRestart(number + "\n");
    }
    assertThat(readLines())
        .isEqualTo(
            IntStream.range(200 - 2 * AuditFiles.FILE_COUNT, 200)
                .mapToObj(Integer::toString)
                .toList());
  }

  @Test
  void separatesATornLineFromTheNextOne() {
    appendAfterRestart("a\nto");
    appendAfterRestart("b\n");
    assertThat(readLines()).containsExactly("a", "to", "b");
  }

  private void appendAfterRestart(String text) {
    AuditFiles files = openFiles();
    files.appendLines(text.getBytes(UTF_8), MAX_FILE_BYTES);
    files.closeFile();
  }

  private List<String> readLines() {
    List<String> lines = new ArrayList<>();
    for (AuditFiles.Page page = openFiles().readPage(AuditFiles.Cursor.START);
        page.lines().length > 0;
        page = openFiles().readPage(page.next())) {
      new String(page.lines(), UTF_8).lines().forEach(lines::add);
    }
    return lines;
  }

  private AuditFiles openFiles() {
    return new AuditFiles(new LocalDisk(directory, RateLimiter.UNLIMITED), 0, AuditCategory.DDL);
  }
}

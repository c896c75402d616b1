package io.lepanto.workload.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SummaryFileTest {
  private static final DatasetParameters PARAMETERS = new DatasetParameters(4000, 1, 0.11, 0);

  @TempDir Path directory;

  @Test
  void ignoresOtherFiles() throws IOException {
    Files.writeString(directory.resolve("history-0-of-1.summary.tmp"), "incomplete");

    assertThat(SummaryFile.findFiles(directory, PARAMETERS)).isEmpty();
  }

  @Test
  void namesMissingParts() throws IOException {
    writePart(PARAMETERS, 1, 3);

    assertRefused("lacks history-0-of-3.summary, history-2-of-3.summary");
  }

  @Test
  void refusesPartOfOtherData() throws IOException {
    writePart(PARAMETERS, 0, 2);
    writePart(new DatasetParameters(4000, 2, 0.11, 0), 1, 2);

    assertRefused("history-1-of-2.summary", "--seed 2", "--seed 1");
  }

  @Test
  void refusesDifferentPartCounts() throws IOException {
    writePart(PARAMETERS, 0, 1);
    writePart(PARAMETERS, 1, 2);

    assertRefused("history-0-of-1.summary is one of 1", "history-1-of-2.summary is one of 2");
  }

  @Test
  void refusesCopyOfOnePartUnderTheNameOfAnother() throws IOException {
    Files.copy(writePart(PARAMETERS, 0, 2), directory.resolve("history-1-of-2.summary"));

    assertRefused("history-1-of-2.summary", "both hold part 0");
  }

  @Test
  void refusesTruncatedOrDamagedFile() throws IOException {
    Path file = writePart(PARAMETERS, 0, 1);
    byte[] bytes = Files.readAllBytes(file);
    for (int length : new int[] {0, 3, 4, bytes.length / 2, bytes.length - 1}) {
      Files.write(file, Arrays.copyOf(bytes, length));
      assertRefused("history-0-of-1.summary is truncated or damaged");
    }
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertRefused("history-0-of-1.summary is truncated or damaged");
  }

  private Path writePart(DatasetParameters parameters, int partIndex, int partCount)
      throws IOException {
    return GeneratorOracle.writeSummary(
        new Dataset(parameters), new Part(partIndex, partCount), directory);
  }

  private void assertRefused(String... expectedTexts) {
    assertThatIOException()
        .isThrownBy(() -> SummaryFile.findFiles(directory, PARAMETERS))
        .withMessageContainingAll(expectedTexts);
  }
}

package io.lepanto.integration.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.LepantoCommand;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.Clusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the nights of {@code benchmarks/nights} at a small scale, and requires exact answers. */
class ScriptedNightCommandTest {
  private static final Path NIGHTS_DIRECTORY = Path.of("../benchmarks/nights");

  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = Clusters.startStableCluster(directory, 3, 512);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pick-four", "raffle", "syndicates", "web-shop"})
  void givesExactAnswers(String nightName) {
    assertThat(runNight(NIGHTS_DIRECTORY.resolve(nightName))).isZero();
  }

  @Test
  void detectsWrongSettlement(@TempDir Path directory) throws IOException {
    for (String name : List.of("schema", "sales", "settlement", "report", "checks")) {
      String text = Files.readString(NIGHTS_DIRECTORY.resolve("raffle", name + ".sql"));
      Files.writeString(
          directory.resolve(name + ".sql"),
          text.replace("d.ticket_number + 5", "d.ticket_number + 4"));
    }

    assertThat(runNight(directory)).isOne();
  }

  private static int runNight(Path directory) {
    String arguments =
        "bench scripted-night %s --dir %s --scale 10000 --rate 40 --connections 6 --warm-up-seconds 2 --seconds 1"
            .formatted(directory, cluster.getPasswordFile().getParent());
    return LepantoCommand.createCommandLine().execute(arguments.split(" ", 0));
  }
}

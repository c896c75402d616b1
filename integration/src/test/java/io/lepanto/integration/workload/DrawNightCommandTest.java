package io.lepanto.integration.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.lepanto.cli.LepantoCommand;
import io.lepanto.workload.Json;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a small draw night on real node processes, and requires exact answers. */
class DrawNightCommandTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"none", "kill"})
  void verifiesEveryAnswerAndPurchase(String fault) throws IOException {
    Path jsonFile = directory.resolve("result.json");
    String arguments =
        """
        bench draw-night --nodes 3 --memory 512m --tickets 200000 --rate 100 --terminals 8 \
        --warm-up-seconds 2 --no-key-affinity --fault %s --fault-node 0 --work-dir %s --json %s"""
            .formatted(fault, directory, jsonFile);
    assertThat(LepantoCommand.createCommandLine().execute(arguments.split(" ", 0))).isZero();
    JsonObject figures = Json.readFile(jsonFile, JsonObject.class);
    assertThat(figures.get("verified").getAsBoolean()).isTrue();
    assertThat(figures.get("failed_purchases").getAsLong()).isZero();
  }

  @Test
  void keepsSellingAndReportingDuringSoak() {
    String arguments =
        """
      bench draw-night --nodes 3 --memory 512m --tickets 200000 --rate 100 --terminals 8 \
      --warm-up-seconds 1 --soak-seconds 2 --soak-interval-seconds 1 --work-dir %s"""
            .formatted(directory);

    assertThat(LepantoCommand.createCommandLine().execute(arguments.split(" ", 0))).isZero();
  }
}

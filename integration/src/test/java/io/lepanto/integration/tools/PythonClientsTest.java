package io.lepanto.integration.tools;

import static io.lepanto.integration.tools.ClientTools.runTool;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.integration.SharedServers;
import io.lepanto.integration.client.Endpoint;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs programs that use Python libraries, and that check their own results. */
@ExtendWith(SharedServers.class)
final class PythonClientsTest {
  @ParameterizedTest
  @ValueSource(strings = {"asyncpg", "sqlalchemy", "pandas"})
  void pythonProgramPasses(String library, LocalCluster cluster) throws Exception {
    assertThat(
            runTool(
                Endpoint.createForNode(cluster, 0),
                "python",
                "-I",
                "src/test/python/%s_client.py".formatted(library)))
        .isEqualTo("passed\n");
  }
}

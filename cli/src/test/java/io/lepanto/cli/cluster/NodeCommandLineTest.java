package io.lepanto.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.server.NodeConfiguration;
import io.lepanto.server.NodeMain;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCommandLineTest {
  @Test
  void omitsClientLibrariesFromClassPath(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("node.properties");
    NodeConfiguration.createLocal(directory, 0, 2, 6000, ResourceLimits.DEFAULT).writeFile(file);

    List<String> command = NodeCommandLine.buildCommand(NodeMain.class, file, 1);

    assertThat(System.getProperty("java.class.path")).contains("duckdb_jdbc-", "bcprov-");
    assertThat(command.get(command.indexOf("-cp") + 1))
        .contains("netty-handler-")
        .doesNotContain("duckdb_jdbc-", "bcprov-");
  }
}

package io.lepanto.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DataDirectoryLockTest {
  @TempDir Path directory;

  @Test
  void rejectsSecondOwner() throws IOException {
    try (var _ = DataDirectoryLock.acquireLock(directory, 0, 3, "a")) {
      assertThatThrownBy(() -> DataDirectoryLock.acquireLock(directory, 0, 3, "a"))
          .hasMessageContaining("is in use");
    }
  }

  @Test
  void rejectsDirectoryOfAnotherNodeOrCluster() throws IOException {
    DataDirectoryLock.acquireLock(directory, 0, 3, "a").close();
    assertThatThrownBy(() -> DataDirectoryLock.acquireLock(directory, 1, 3, "a"))
        .hasMessageContaining("node_id=0");
    assertThatThrownBy(() -> DataDirectoryLock.acquireLock(directory, 0, 4, "a"))
        .hasMessageContaining("node_count=3");
    assertThatThrownBy(() -> DataDirectoryLock.acquireLock(directory, 0, 3, "b"))
        .hasMessageContaining("cluster=a");
    DataDirectoryLock.acquireLock(directory, 0, 3, "a").close();
  }

  @Test
  void rewritesDamagedIdentity() throws IOException {
    DataDirectoryLock.acquireLock(directory, 0, 3, "a").close();
    Path file = directory.resolve("identity");
    Files.writeString(file, Files.readString(file).replace("node_id=0", "node_id=7"));
    DataDirectoryLock.acquireLock(directory, 0, 3, "a").close();
    assertThatThrownBy(() -> DataDirectoryLock.acquireLock(directory, 7, 3, "a"))
        .hasMessageContaining("node_id=0");
  }
}

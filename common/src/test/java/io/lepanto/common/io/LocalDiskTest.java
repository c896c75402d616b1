package io.lepanto.common.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
  private final Disk disk;

  LocalDiskTest(@TempDir Path root) {
    disk = new LocalDisk(root.resolve("data"), 100_000_000);
  }

  @Test
  void readsUnalignedRangesInOneBatch(@TempDir Path directory) {
    LocalDisk disk = new LocalDisk(directory, RateLimiter.UNLIMITED);
    byte[] content = new byte[300_001];
    new Random(1).nextBytes(content);
    disk.replaceFile("file", content, IoPriority.QUERY);
    byte[] output = new byte[100_000];
    try (DiskFile file = disk.openFile("file");
        ReadBatch batch = disk.tryCreateBatch(0)) {
      int[] positions = {7, 4096, 200_001, 200_002};
      for (int position : positions) {
        batch.addRange(file, position, output.length);
      }
      assertThat(batch.addRange(file, 0, DirectReadBatch.BUFFER_BYTES))
          .isEqualTo(ReadBatch.NOT_ADDED);
      batch.submitRanges();
      for (int index = 0; index < 3; index++) {
        assertThat(batch.tryCopyRange(index, output)).isTrue();
        assertThat(output)
            .isEqualTo(
                Arrays.copyOfRange(content, positions[index], positions[index] + output.length));
      }
      assertThat(batch.tryCopyRange(3, output)).as("a range beyond the end").isFalse();
    }
  }

  @Test
  void writesListsAndDeletesFiles() {
    byte[] content = new byte[1_000_001];
    new Random(1).nextBytes(content);
    disk.createDirectories("a/b");
    disk.replaceFile("a/file", content, IoPriority.BACKGROUND);
    assertThat(disk.readFile("a/file", IoPriority.QUERY)).isEqualTo(content);
    assertThat(disk.listDirectory("a")).containsExactly("b", "file");
    disk.deletePath("a");
    assertThat(disk.listDirectory("")).isEmpty();
  }

  @Test
  void keepsFileOpenWhenReaderIsInterrupted() {
    disk.replaceFile("file", new byte[] {7}, IoPriority.LOG);
    ByteBuffer buffer = ByteBuffer.allocate(2);
    try (DiskFile file = disk.openFile("file")) {
      Thread.currentThread().interrupt();
      file.read(0, buffer.limit(1), IoPriority.QUERY);
      assertThat(Thread.interrupted()).isTrue();
      file.read(0, buffer.limit(2), IoPriority.QUERY);
    }
    assertThat(buffer.array()).containsExactly(7, 7);
  }

  @Test
  void readsWithoutBlockingOnlyWhatTheFileHolds(@TempDir Path root) {
    Disk unthrottled = new LocalDisk(root, RateLimiter.UNLIMITED);
    unthrottled.replaceFile("file", new byte[] {5, 6, 7}, IoPriority.LOG);
    byte[] output = new byte[3];
    DiskFile file = unthrottled.openFile("file");
    assertThat(file.tryReadCached(1, output, 1, 2)).isFalse();
    file.read(0, ByteBuffer.allocate(3), IoPriority.FOREGROUND);
    // Some file systems do not support it.
    boolean isRead = file.tryReadCached(1, output, 1, 2);
    assertThat(output).isEqualTo(isRead ? new byte[] {0, 6, 7} : new byte[3]);
    assertThat(file.tryReadCached(1, output, 0, 3)).isFalse();
    file.close();
    assertThat(file.tryReadCached(1, output, 1, 2)).isFalse();
  }

  @Test
  void detectsHardLinks() {
    disk.replaceFile("file", new byte[] {7}, IoPriority.LOG);
    assertThat(disk.hasOtherLinks("file")).isFalse();
    disk.linkFile("file", "link");
    assertThat(disk.hasOtherLinks("file")).isTrue();
  }

  @Test
  void reportsReadPastEndAsCorruption() {
    try (DiskFile file = disk.createFile("file")) {
      assertThatExceptionOfType(DatabaseException.class)
          .isThrownBy(() -> file.read(0, ByteBuffer.allocate(1), IoPriority.QUERY))
          .returns(SqlState.DATA_CORRUPTED, DatabaseException::getSqlState);
    }
  }
}

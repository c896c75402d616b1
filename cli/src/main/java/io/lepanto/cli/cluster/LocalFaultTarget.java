package io.lepanto.cli.cluster;

import io.lepanto.workload.promise.FaultTarget;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies the faults of a promise check to the processes and directories of a local cluster. */
public record LocalFaultTarget(LocalCluster cluster) implements FaultTarget {
  private static final int MAX_DAMAGED_FILE_COUNT = 4;
  private static final int MAX_OVERWRITTEN_BYTES = 64;
  private static final String CLOCK_LIBRARY = "faketime/libfaketimeMT.so.1";

  /** Returns libfaketime, which offsets the wall clock of one process, if it is installed. */
  public static Optional<Path> findClockLibrary() {
    return Stream.of("lib/x86_64-linux-gnu", "lib/aarch64-linux-gnu", "lib64", "lib", "local/lib")
        .map(directory -> Path.of("/usr", directory, CLOCK_LIBRARY))
        .filter(Files::exists)
        .findFirst();
  }

  @Override
  public boolean isRunning(int nodeId) throws IOException {
    return cluster.findProcess(nodeId).isPresent();
  }

  @Override
  public void killNodes(int... nodeIds) throws IOException, InterruptedException {
    cluster.killNodes(nodeIds);
  }

  @Override
  public void requestStop(int nodeId) throws IOException {
    cluster.findProcess(nodeId).ifPresent(ProcessHandle::destroy);
  }

  @Override
  public void launchNode(int nodeId) throws IOException {
    cluster.launchNode(nodeId);
  }

  @Override
  public void launchNodeWithClockOffset(int nodeId) throws IOException {
    Path library =
        findClockLibrary()
            .orElseThrow(
                () ->
                    new ClusterException(
                        "a clock offset needs libfaketime, which is not installed"));
    cluster.launchNode(
        nodeId,
        Map.of(
            "LD_PRELOAD", library.toString(),
            "FAKETIME_TIMESTAMP_FILE", getClockOffsetFile(nodeId).toString(),
            "FAKETIME_CACHE_DURATION", "1",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
  }

  @Override
  public void setClockOffset(int nodeId, Duration offset) throws IOException {
    Path file = getClockOffsetFile(nodeId);
    Path temporaryFile = file.resolveSibling("clock-offset.tmp");
    Files.writeString(temporaryFile, "%+d\n".formatted(offset.toSeconds()));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void pauseNode(int nodeId) throws IOException, InterruptedException {
    cluster.pauseNode(nodeId);
  }

  @Override
  public void resumeNode(int nodeId) throws IOException, InterruptedException {
    cluster.resumeNode(nodeId);
  }

  @Override
  public void eraseDisk(int nodeId) throws IOException {
    cluster.eraseNodeData(nodeId);
  }

  @Override
  public void saveDisk(int nodeId) throws IOException {
    Path source = cluster.getDataDirectory(nodeId);
    Path copy = getSavedDirectory(nodeId);
    ClusterDirectory.deleteTree(copy);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(source.relativize(path)));
      }
    }
  }

  @Override
  public void restoreDisk(int nodeId) throws IOException {
    cluster.eraseNodeData(nodeId);
    Files.move(getSavedDirectory(nodeId), cluster.getDataDirectory(nodeId));
  }

  @Override
  public String damageDisk(int nodeId, Random random) throws IOException {
    Path directory = cluster.getDataDirectory(nodeId);
    List<Path> files;
    try (Stream<Path> paths = Files.walk(directory)) {
      files =
          paths
              .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
              .sorted()
              .collect(Collectors.toCollection(ArrayList::new));
    }
    Collections.shuffle(files, random);
    List<String> descriptions = new ArrayList<>();
    for (Path file :
        files.subList(0, Math.min(files.size(), 1 + random.nextInt(MAX_DAMAGED_FILE_COUNT)))) {
      descriptions.add(directory.relativize(file) + " " + damageFile(file, random));
    }
    return String.join(", ", descriptions);
  }

  @Override
  public boolean damageLogRecord(int nodeId, int fragmentId, String marker) throws IOException {
    Path directory = cluster.getDataDirectory(nodeId).resolve("fragment-" + fragmentId, "log");
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.log")) {
      for (Path file : files) {
        byte[] bytes = Files.readAllBytes(file);
        int offset = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(marker);
        if (offset >= 0) {
          bytes[offset] ^= 1;
          Files.write(file, bytes);
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public boolean isInSync() throws IOException {
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      if (cluster.fetchStatus(nodeId).filter(LocalCluster::isInSync).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private Path getClockOffsetFile(int nodeId) {
    return cluster.getDataDirectory(nodeId).resolveSibling("clock-offset").toAbsolutePath();
  }

  private Path getSavedDirectory(int nodeId) {
    return cluster.getDataDirectory(nodeId).resolveSibling("old-data");
  }

  private static String damageFile(Path file, Random random) throws IOException {
    int damageKind = random.nextInt(4);
    if (damageKind == 0) {
      Files.delete(file);
      return "deleted";
    }
    byte[] bytes = Files.readAllBytes(file);
    // Damage to the zeros at the end of a preallocated file would have no effect.
    int usedLength = bytes.length;
    while (usedLength > 1 && bytes[usedLength - 1] == 0) {
      usedLength--;
    }
    int offset = random.nextInt(usedLength);
    if (damageKind == 1) {
      Files.write(file, Arrays.copyOf(bytes, offset));
      return "truncated to %d of %d bytes".formatted(offset, usedLength);
    }
    int endOffset = Math.min(usedLength, offset + 1 + random.nextInt(MAX_OVERWRITTEN_BYTES));
    for (int index = offset; index < endOffset; index++) {
      bytes[index] = (byte) (bytes[index] ^ random.nextInt(1, 256));
    }
    Files.write(file, bytes);
    return "overwritten at bytes %d to %d of %d".formatted(offset, endOffset, usedLength);
  }
}

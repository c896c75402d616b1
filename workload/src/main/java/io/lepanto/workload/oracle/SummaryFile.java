package io.lepanto.workload.oracle;

import io.lepanto.workload.data.DatasetParameters;
import io.lepanto.workload.data.Part;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * A file with the {@link HistorySummary} of one part of the history.
 *
 * <pre>
 * file = format:utf dataOptions:utf partIndex:i32 partCount:i32 aggregate* crc32c:i32
 * </pre>
 *
 * @param dataOptions the command-line options that generate the summarized history
 */
record SummaryFile(Path path, String dataOptions, Part part) {
  /** Changes whenever a summary's aggregates, their encoding or the generated rows change. */
  private static final String FORMAT = "lepanto-summary-2";

  private static final int CHECKSUM_BUFFER_BYTES = 1 << 18;

  /** Writes a file that gets its name only once it is complete, and returns its path. */
  static Path writeFile(
      Path directory, DatasetParameters parameters, Part part, HistorySummary summary)
      throws IOException {
    Path path = directory.resolve(formatName(part));
    Path temporaryPath = directory.resolve(formatName(part) + ".tmp");
    CRC32C checksum = new CRC32C();
    try (DataOutputStream output =
        new DataOutputStream(
            new CheckedOutputStream(Files.newOutputStream(temporaryPath), checksum))) {
      output.writeUTF(FORMAT);
      output.writeUTF(parameters.formatOptions());
      output.writeInt(part.index());
      output.writeInt(part.count());
      VarintWriter writer = new VarintWriter(output);
      for (Aggregate aggregate : summary.getAggregates()) {
        aggregate.writeState(writer);
      }
      writer.flushBuffer();
      output.writeInt((int) checksum.getValue());
    }
    return Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Returns the summary files in {@code directory}: none, or one intact file for each part of the
   * history that {@code parameters} generate. Anything else is an error that names the file.
   */
  static List<SummaryFile> findFiles(Path directory, DatasetParameters parameters)
      throws IOException {
    List<SummaryFile> files = new ArrayList<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*.summary")) {
      for (Path path : paths) {
        files.add(openFile(path));
      }
    }
    for (SummaryFile file : files) {
      if (!file.dataOptions().equals(parameters.formatOptions())) {
        throw new IOException(
            "file %s summarizes the history of %s, but this run has %s"
                .formatted(file.path(), file.dataOptions(), parameters.formatOptions()));
      }
    }
    if (!files.isEmpty()) {
      checkParts(directory, files);
    }
    return List.copyOf(files);
  }

  /** Thread-safe, also with other files of the same {@code summary}. */
  void mergeInto(HistorySummary summary) throws IOException {
    try (DataInputStream input = new DataInputStream(Files.newInputStream(path))) {
      if (!readHeader(path, input).equals(this)) {
        throw new IOException("file %s has been replaced since it was checked".formatted(path));
      }
      VarintReader reader = new VarintReader(input);
      for (Aggregate aggregate : summary.getAggregates()) {
        aggregate.mergeState(reader);
      }
    }
  }

  private static void checkParts(Path directory, List<SummaryFile> files) throws IOException {
    SummaryFile first = files.getFirst();
    int partCount = first.part().count();
    Map<Integer, Path> pathsByPart = new TreeMap<>();
    for (SummaryFile file : files) {
      if (file.part().count() != partCount) {
        throw new IOException(
            "file %s is one of %d parts, but file %s is one of %d"
                .formatted(file.path(), file.part().count(), first.path(), partCount));
      }
      Path otherPath = pathsByPart.put(file.part().index(), file.path());
      if (otherPath != null) {
        throw new IOException(
            "files %s and %s both hold part %d"
                .formatted(otherPath, file.path(), file.part().index()));
      }
    }
    List<String> missingNames =
        IntStream.range(0, partCount)
            .filter(index -> !pathsByPart.containsKey(index))
            .mapToObj(index -> formatName(new Part(index, partCount)))
            .toList();
    if (!missingNames.isEmpty()) {
      throw new IOException(
          "directory %s lacks %s".formatted(directory, String.join(", ", missingNames)));
    }
  }

  private static SummaryFile openFile(Path path) throws IOException {
    if (!hasValidChecksum(path)) {
      throw new IOException(
          "file %s is truncated or damaged: its checksum does not match".formatted(path));
    }
    try (DataInputStream input = new DataInputStream(Files.newInputStream(path))) {
      return readHeader(path, input);
    }
  }

  private static boolean hasValidChecksum(Path path) throws IOException {
    long remainingBytes = Files.size(path) - Integer.BYTES;
    if (remainingBytes <= 0) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[CHECKSUM_BUFFER_BYTES];
    try (DataInputStream input = new DataInputStream(Files.newInputStream(path))) {
      while (remainingBytes > 0) {
        int length = (int) Math.min(buffer.length, remainingBytes);
        input.readFully(buffer, 0, length);
        checksum.update(buffer, 0, length);
        remainingBytes -= length;
      }
      return input.readInt() == (int) checksum.getValue();
    }
  }

  private static SummaryFile readHeader(Path path, DataInputStream input) throws IOException {
    String format = input.readUTF();
    if (!format.equals(FORMAT)) {
      throw new IOException(
          "file %s has format %s, but this version reads %s".formatted(path, format, FORMAT));
    }
    return new SummaryFile(path, input.readUTF(), new Part(input.readInt(), input.readInt()));
  }

  private static String formatName(Part part) {
    return "history-%d-of-%d.summary".formatted(part.index(), part.count());
  }
}

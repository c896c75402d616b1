package io.lepanto.cli.cluster;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lists the files of running nodes. Unlike {@code Files.walk}, it tolerates files that a node
 * renames or deletes during the listing.
 */
public final class NodeFiles {
  private NodeFiles() {}

  /** Returns the files at any depth under {@code directory} whose names end with {@code suffix}. */
  public static List<Path> listFiles(Path directory, String suffix) {
    return streamFiles(directory.toFile())
        .filter(file -> file.getName().endsWith(suffix))
        .map(File::toPath)
        .toList();
  }

  /** Returns the size of the data files of all nodes, which excludes their logs. */
  public static long sumDataFileBytes(LocalCluster cluster) {
    return IntStream.range(0, cluster.getNodeCount())
        .mapToObj(nodeId -> listFiles(cluster.getDataDirectory(nodeId), ".dat"))
        .flatMap(List::stream)
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  private static Stream<File> streamFiles(File file) {
    File[] children = file.listFiles();
    return children == null ? Stream.of(file) : Stream.of(children).flatMap(NodeFiles::streamFiles);
  }
}

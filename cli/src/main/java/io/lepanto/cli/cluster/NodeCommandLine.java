package io.lepanto.cli.cluster;

import io.lepanto.common.io.StatementThreads;
import io.lepanto.server.NodeConfiguration;
import io.lepanto.server.ResourceLimits;
import io.lepanto.server.WarmUpScope;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Builds the command that runs a node in a JVM of its own. */
public final class NodeCommandLine {
  /** Extra JVM options, separated by spaces. They follow the defaults and so override them. */
  private static final String OPTIONS_VARIABLE = "LEPANTO_NODE_JAVA_OPTIONS";

  /** Below this heap size, full collections are short and the footprint of G1 matters more. */
  private static final int MIN_G1_HEAP_MEGABYTES = 256;

  private static final Pattern CLIENT_ONLY_JAR =
      Pattern.compile("(bcpkix|bcprov|bcutil|duckdb_jdbc|postgresql|sql-logic-test)-.*\\.jar");

  private NodeCommandLine() {}

  /** Returns the command and its arguments. */
  public static List<String> buildCommand(
      Class<?> mainClass, Path configurationFile, int processorCount) throws IOException {
    ResourceLimits limits = NodeConfiguration.readFile(configurationFile).limits();
    int heapMegabytes = limits.memoryMegabytes();
    WarmUpScope warmUpScope =
        heapMegabytes == 0 ? limits.warmUpScope() : limits.warmUpScope().limitToHeap(heapMegabytes);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(buildIdentityOption(configurationFile));
    command.addAll(buildHeapOptions(heapMegabytes, processorCount));
    command.addAll(CompilerOptions.buildOptions(processorCount, warmUpScope == WarmUpScope.ALL));
    // A node lowers the priority of the compiler threads that exist when it starts to serve.
    command.add("-XX:-UseDynamicNumberOfCompilerThreads");
    command.add("-XX:+UseCompactObjectHeaders");
    command.add("-XX:ActiveProcessorCount=" + processorCount);
    command.add("-Dio.netty.leakDetection.level=disabled");
    command.add("-XX:+ExitOnOutOfMemoryError");
    // Writes to the memory-mapped statistics file can stall a safepoint while the disk is busy.
    command.add("-XX:+PerfDisableSharedMem");
    // Scans decode two to three times as fast with the Vector API, and work without it.
    command.add("--add-modules=jdk.incubator.vector");
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add(StatementThreads.JVM_OPTION);
    command.add("--sun-misc-unsafe-memory-access=allow");
    Pattern.compile("\\s+")
        .splitAsStream(System.getenv().getOrDefault(OPTIONS_VARIABLE, ""))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.addAll(
        List.of("-cp", buildClassPath(), mainClass.getName(), configurationFile.toString()));
    return command;
  }

  /** Returns the option that identifies a node's process, early enough not to be truncated. */
  static String buildIdentityOption(Path configurationFile) {
    return "-Dlepanto.node=" + configurationFile;
  }

  /**
   * A page fault in a virtual machine can cost tens of microseconds, so the heap has huge pages and
   * is touched before it is used. See journal/garbage-collector.md.
   *
   * @param heapMegabytes the maximum heap, or 0 for half of the machine's memory up to 30 GiB
   */
  private static List<String> buildHeapOptions(int heapMegabytes, int processorCount) {
    if (heapMegabytes != 0 && heapMegabytes < MIN_G1_HEAP_MEGABYTES) {
      return List.of("-Xmx" + heapMegabytes + "m", "-XX:+UseSerialGC");
    }
    List<String> options = new ArrayList<>();
    options.addAll(
        heapMegabytes == 0
            ? List.of(
                "-XX:InitialRAMPercentage=50",
                "-XX:MaxRAMPercentage=50",
                "-XX:ErgoHeapSizeLimit=30g")
            : List.of("-Xms" + heapMegabytes + "m", "-Xmx" + heapMegabytes + "m"));
    options.addAll(List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=15"));
    // A statement that lacks memory requests a collection, which must not pause sales.
    options.add("-XX:+ExplicitGCInvokesConcurrent");
    // A heap that has shrunk is touched again when it grows, inside a pause.
    options.add("-XX:MaxHeapFreeRatio=100");
    // What survives one collection is mostly memtables and cached blocks, so it is copied only once
    // more.
    options.add("-XX:MaxTenuringThreshold=1");
    // Unloading classes takes tens of milliseconds of each remark pause, and a node has none to
    // unload.
    options.add("-XX:-ClassUnloadingWithConcurrentMark");
    // Without that unloading, metaspace growing past its threshold would cause a full collection.
    options.add("-XX:MetaspaceSize=512m");
    options.add("-XX:+UseTransparentHugePages");
    // One core would need up to 10 s, so there HeapPopulator does it after the start.
    if (processorCount > 1) {
      options.add("-XX:+AlwaysPreTouch");
    }
    return options;
  }

  private static String buildClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().normalize())
        .filter(entry -> !CLIENT_ONLY_JAR.matcher(entry.getFileName().toString()).matches())
        .map(Path::toString)
        .collect(Collectors.joining(File.pathSeparator));
  }
}

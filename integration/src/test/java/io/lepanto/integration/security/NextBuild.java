package io.lepanto.integration.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.codec.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * Stands in for the next release, as changed copies of a few source files. It has one more cluster
 * version, in which its log segments and catalog definitions have a format that this build refuses.
 * Its transactions, log shipping, heartbeats, plans and tables each have two more components: one
 * that is always set, and one that needs the new cluster version.
 */
final class NextBuild {
  static final int CLUSTER_VERSION = ClusterVersion.getNewest() + 1;
  static final int FORMAT_VERSION = 99;

  private final Path outputDirectory;
  private final List<String> compilerArguments = new ArrayList<>();

  private NextBuild(Path outputDirectory) {
    this.outputDirectory = outputDirectory;
    compilerArguments.addAll(List.of("-proc:none", "-d", outputDirectory.toString()));
  }

  /** Compiles the classes that differ, which must then come first on the class path. */
  static void compileClasses(Path outputDirectory) throws IOException {
    NextBuild build = new NextBuild(outputDirectory);
    build.editSource(
        "common", "codec/ClusterVersion", "NEWEST = \\d+", _ -> "NEWEST = " + CLUSTER_VERSION);
    build.editSource(
        "common",
        "codec/DiskFormat",
        "int getVersion\\(int clusterVersion\\) \\{",
        _ ->
            "$0 if (clusterVersion == %d && (this == LOG_SEGMENT || this == CATALOG)) { return %d; }"
                .formatted(CLUSTER_VERSION, FORMAT_VERSION));
    build.addComponents("transaction", "protocol/Messages", "Execute");
    build.addComponents("replication", "ReplicaProtocol", "Append");
    build.addComponents("replication", "membership/Heartbeat", "Heartbeat");
    build.addComponents("sql", "plan/PlanNode", "Scan");
    build.addComponents("sql", "catalog/TableDescriptor", "TableDescriptor");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, build.compilerArguments.toArray(String[]::new)))
        .isZero();
  }

  private void addComponents(String module, String path, String recordName) throws IOException {
    editSource(
        module,
        path,
        "record %s\\(([^)]*)\\)([^{]*)\\{".formatted(recordName),
        match ->
            """
            record %1$s(java.util.List<String> notes, $1, @io.lepanto.common.codec.Since(%2$d) boolean isNew) $2 {
              public %1$s($1) {
                this(java.util.List.of("a"), %3$s, io.lepanto.common.codec.ClusterVersion.getActive() == %2$d);
              }
            """
                .formatted(recordName, CLUSTER_VERSION, listNames(match.group(1))));
  }

  private static String listNames(String parameters) {
    return Pattern.compile("\\s([a-z]\\w*)(,|$)")
        .matcher(parameters)
        .results()
        .map(name -> name.group(1))
        .collect(Collectors.joining(", "));
  }

  private void editSource(
      String module, String path, String pattern, Function<MatchResult, String> replacer)
      throws IOException {
    Path original = Path.of("..", module, "src/main/java/io/lepanto", module, path + ".java");
    String source = Files.readString(original);
    assertThat(source).containsPattern(pattern);
    Path copy = outputDirectory.resolve(original.getFileName());
    Files.writeString(copy, Pattern.compile(pattern).matcher(source).replaceFirst(replacer));
    compilerArguments.add(copy.toString());
  }
}

package io.lepanto.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompilerOptionsTest {
  /** A one-core node that warms up its queries has every option. */
  private static final List<String> OPTIONS = CompilerOptions.buildOptions(1, true);

  private record MethodPattern(Pattern className, Pattern methodName) {
    static MethodPattern parsePattern(String text) {
      String[] parts = text.replace(".", "/").replace("$", "\\$").replace("*", ".*").split("::", 2);
      return new MethodPattern(Pattern.compile(parts[0] + "\\.class"), Pattern.compile(parts[1]));
    }

    boolean matchesFile(String relativePath, Path file) {
      try {
        return className.matcher(relativePath).matches()
            && ClassFile.of().parse(file).methods().stream()
                .anyMatch(method -> methodName.matcher(method.methodName()).matches());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  @Test
  void everyPatternMatchesAMethod() throws IOException {
    List<MethodPattern> unmatchedPatterns = new ArrayList<>();
    for (String option : OPTIONS) {
      if (option.contains("::")) {
        unmatchedPatterns.add(MethodPattern.parsePattern(option.split(",", -1)[1]));
      }
    }
    MethodPattern renamedMethod = MethodPattern.parsePattern("io.lepanto.operator.*::renamed*");
    unmatchedPatterns.add(renamedMethod);

    for (String module : List.of("java.base", "jdk.incubator.vector")) {
      removeMatches(unmatchedPatterns, Path.of(URI.create("jrt:/" + module)));
    }
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (entry.endsWith(".jar")) {
        try (FileSystem jar = FileSystems.newFileSystem(Path.of(entry))) {
          removeMatches(unmatchedPatterns, jar.getPath("/"));
        }
      } else if (Path.of(entry).endsWith("classes")) {
        removeMatches(unmatchedPatterns, Path.of(entry));
      }
    }

    assertThat(unmatchedPatterns).containsExactly(renamedMethod);
  }

  /** No test cluster has the options of one core. */
  @Test
  void jvmAcceptsEveryOption() throws Exception {
    List<String> command = new ArrayList<>(OPTIONS);
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-version");
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .doesNotContainIgnoringCase("error", "warning");
    assertThat(process.waitFor()).isZero();
  }

  private static void removeMatches(List<MethodPattern> patterns, Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      files.forEach(
          file -> {
            String relativePath = root.relativize(file).toString();
            patterns.removeIf(pattern -> pattern.matchesFile(relativePath, file));
          });
    }
  }
}

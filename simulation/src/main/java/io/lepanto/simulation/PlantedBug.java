package io.lepanto.simulation;

import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * A deliberate defect that a simulation must catch. It is applied to a copy of one source file of
 * the module under test, so production code has no switch for it.
 *
 * @param className a top-level class under {@code src/main/java} of the working directory
 * @param original text that occurs once in that file, in which whitespace matches any whitespace
 */
public record PlantedBug(
    String description, String className, String original, String replacement) {

  /** Returns the source with the defect, or throws if {@code original} is not there once. */
  public String mutateSource() throws IOException {
    String source =
        Files.readString(Path.of("src/main/java", className.replace('.', '/') + ".java"));
    String expression = Pattern.quote(original).replaceAll("\\s+", "\\\\E\\\\s*\\\\Q");
    Matcher matcher = Pattern.compile(expression).matcher(source);
    long matchCount = matcher.results().count();
    if (matchCount != 1) {
      throw new IllegalStateException(
          "cannot plant bug: className=%s, original=%s, matchCount=%d"
              .formatted(className, original, matchCount));
    }
    return matcher.replaceFirst(Matcher.quoteReplacement(replacement));
  }

  /**
   * Runs up to {@code seedCount} seeds on the module with the defect, and describes the first that
   * fails.
   *
   * @param simulationClass a public test class with a public constructor
   */
  public Optional<String> findFailure(
      Class<? extends LongConsumer> simulationClass, long seedCount, Path outputDirectory)
      throws IOException, ReflectiveOperationException {
    compileMutation(outputDirectory);
    URL testClasses = simulationClass.getProtectionDomain().getCodeSource().getLocation();
    URL mainClasses = URI.create(testClasses.toString()).resolve("../classes/").toURL();
    List<URL> urls = List.of(outputDirectory.toUri().toURL(), mainClasses, testClasses);
    try (URLClassLoader loader = new ModuleFirstLoader(urls, simulationClass.getClassLoader())) {
      LongConsumer simulation =
          loader
              .loadClass(simulationClass.getName())
              .asSubclass(LongConsumer.class)
              .getConstructor()
              .newInstance();
      return SeedRunner.findFailures(seedCount, simulation).stream().findFirst();
    }
  }

  @Override
  public String toString() {
    return description;
  }

  private void compileMutation(Path outputDirectory) throws IOException {
    Path source =
        outputDirectory.resolve(className.substring(className.lastIndexOf('.') + 1) + ".java");
    Files.writeString(source, mutateSource());
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-proc:none",
                "-d",
                outputDirectory.toString(),
                source.toString());
    if (exitCode != 0) {
      throw new IllegalStateException("planted bug does not compile: " + description);
    }
  }

  /** Loads the module's classes anew, and shares those of all other modules. */
  private static final class ModuleFirstLoader extends URLClassLoader {
    ModuleFirstLoader(List<URL> urls, ClassLoader parent) {
      super(urls.toArray(URL[]::new), parent);
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      boolean isInModule = findResource(name.replace('.', '/') + ".class") != null;
      return isInModule ? findClass(name) : super.loadClass(name, resolve);
    }
  }
}

package io.lepanto.integration.sql;

import io.lepanto.integration.sql.CorpusSession.Result;
import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs scripts of the public sqllogictest corpus, in its PostgreSQL variant, and classifies each
 * query. The corpus's results come from SQLite, so PostgreSQL itself fails some queries; a
 * reference connection to PostgreSQL tells those apart.
 */
final class CorpusRunner implements AutoCloseable {
  /** The result of one query. */
  enum Verdict {
    PASSED,
    /**
     * Both servers raise an error, or both return the same rows, which differ from the corpus's.
     */
    FAILS_ON_POSTGRESQL,
    ERROR,
    WRONG_ANSWER
  }

  /** The counts of one or more scripts, and a description of each error and wrong answer. */
  record Report(Map<Verdict, Integer> counts, List<String> failures) {
    Report() {
      this(new EnumMap<>(Verdict.class), new ArrayList<>());
    }

    int getCount(Verdict verdict) {
      return counts.getOrDefault(verdict, 0);
    }
  }

  private static final String ENGINE_NAME = "postgresql";

  private final FileSystem corpus;

  CorpusRunner() throws IOException, URISyntaxException {
    URL anyScript = Objects.requireNonNull(CorpusRunner.class.getResource("/test/select1.test"));
    corpus = FileSystems.newFileSystem(anyScript.toURI(), Map.of());
  }

  /** Returns the names of all scripts, such as {@code random/expr/slt_good_0.test}. */
  List<String> listScripts() throws IOException {
    Path root = corpus.getPath("/test");
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .map(path -> root.relativize(path).toString())
          .filter(name -> name.endsWith(".test"))
          .sorted()
          .toList();
    }
  }

  /** Runs every statement of a script, and every {@code queryStride}th query. */
  Report runScript(
      String scriptName, int queryStride, Connection connection, @Nullable Connection reference)
      throws IOException, SQLException {
    List<ScriptRecord> records =
        ScriptRecord.parseScript(Files.readAllLines(corpus.getPath("/test", scriptName))).stream()
            .filter(record -> record.appliesTo(ENGINE_NAME))
            .takeWhile(record -> !record.getKind().equals("halt"))
            .toList();
    String suffix = "_" + Integer.toHexString(scriptName.hashCode());
    Report report = new Report();
    try (CorpusSession session = new CorpusSession(connection, suffix);
        CorpusSession referenceSession =
            reference == null ? null : new CorpusSession(reference, suffix)) {
      int queryCount = 0;
      for (ScriptRecord record : records) {
        if (record.getKind().equals("statement")) {
          runStatement(scriptName, record, session, referenceSession, report);
        } else if (record.getKind().equals("query") && queryCount++ % queryStride == 0) {
          Result actual = session.runRecord(record);
          addVerdict(
              report, classifyResult(record, actual, referenceSession), scriptName, record, actual);
        }
      }
    }
    return report;
  }

  /**
   * A statement counts only if its success or failure differs from the reference's. Secondary
   * indexes change no result.
   */
  private static void runStatement(
      String scriptName,
      ScriptRecord record,
      CorpusSession session,
      @Nullable CorpusSession reference,
      Report report) {
    if (record.sql().matches("(?is)(CREATE (UNIQUE )?|DROP )INDEX.*")) {
      return;
    }
    Result actual = session.runRecord(record);
    boolean shouldSucceed =
        reference == null
            ? record.header().contains("ok")
            : reference.runRecord(record).error() == null;
    if (shouldSucceed && actual.error() != null) {
      addVerdict(report, Verdict.ERROR, scriptName, record, actual);
    } else if (!shouldSucceed && actual.error() == null) {
      addVerdict(report, Verdict.WRONG_ANSWER, scriptName, record, actual);
    }
  }

  private static Verdict classifyResult(
      ScriptRecord record, Result actual, @Nullable CorpusSession reference) {
    Result expected = new Result(record.expectedLines(), null);
    if (actual.equals(expected)) {
      return Verdict.PASSED;
    }
    Result referenceResult = reference == null ? expected : reference.runRecord(record);
    if (actual.error() != null) {
      return referenceResult.error() == null ? Verdict.ERROR : Verdict.FAILS_ON_POSTGRESQL;
    }
    return actual.equals(referenceResult) ? Verdict.FAILS_ON_POSTGRESQL : Verdict.WRONG_ANSWER;
  }

  private static void addVerdict(
      Report report, Verdict verdict, String scriptName, ScriptRecord record, Result actual) {
    report.counts().merge(verdict, 1, Integer::sum);
    if (verdict == Verdict.ERROR || verdict == Verdict.WRONG_ANSWER) {
      report
          .failures()
          .add(
              "%s %s:%d: %s%n  expected: %s%n  actual:   %s"
                  .formatted(
                      verdict,
                      scriptName,
                      record.lineNumber(),
                      record.sql(),
                      record.expectedLines(),
                      actual.error() == null ? actual.lines() : actual.error()));
    }
  }

  @Override
  public void close() throws IOException {
    corpus.close();
  }
}

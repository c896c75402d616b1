package io.lepanto.integration.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * One record of a sqllogictest script.
 *
 * @param prefixLines the comments and the {@code onlyif} or {@code skipif} lines that precede it
 * @param header the words of its first line, such as {@code statement error 23505}
 * @param expectedLines the lines after {@code ----}
 */
record ScriptRecord(
    int lineNumber,
    List<String> prefixLines,
    List<String> header,
    String sql,
    List<String> expectedLines) {
  static final String SEPARATOR = "----";
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  /** Parses the lines of a script. Blank lines separate records. */
  static List<ScriptRecord> parseScript(List<String> lines) {
    List<ScriptRecord> records = new ArrayList<>();
    List<String> prefixLines = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      if (line.startsWith("#") || line.startsWith("onlyif") || line.startsWith("skipif")) {
        prefixLines.add(line);
      } else if (!line.isBlank()) {
        int endIndex = index;
        while (endIndex < lines.size() && !lines.get(endIndex).isEmpty()) {
          endIndex++;
        }
        records.add(
            parseRecord(index + 1, List.copyOf(prefixLines), lines.subList(index, endIndex)));
        prefixLines.clear();
        index = endIndex;
      }
    }
    return records;
  }

  private static ScriptRecord parseRecord(
      int lineNumber, List<String> prefixLines, List<String> lines) {
    int separatorIndex = lines.contains(SEPARATOR) ? lines.indexOf(SEPARATOR) : lines.size();
    return new ScriptRecord(
        lineNumber,
        prefixLines,
        splitWords(lines.getFirst()),
        String.join("\n", lines.subList(1, separatorIndex)),
        List.copyOf(lines.subList(Math.min(separatorIndex + 1, lines.size()), lines.size())));
  }

  private static List<String> splitWords(String line) {
    return WHITESPACE.splitAsStream(line.strip()).toList();
  }

  /** Returns the first word of the header, such as "statement" or "query". */
  String getKind() {
    return header.getFirst();
  }

  boolean appliesTo(String engineName) {
    return prefixLines.stream()
        .filter(line -> !line.startsWith("#"))
        .map(ScriptRecord::splitWords)
        .allMatch(words -> words.get(1).equals(engineName) == words.getFirst().equals("onlyif"));
  }

  ScriptRecord withOutcome(List<String> newHeader, List<String> newLines) {
    return new ScriptRecord(lineNumber, prefixLines, newHeader, sql, newLines);
  }

  /** Returns the record in the syntax of a script. */
  String formatText() {
    List<String> lines = new ArrayList<>(prefixLines);
    lines.add(String.join(" ", header));
    lines.add(sql);
    if (!expectedLines.isEmpty()) {
      lines.add(SEPARATOR);
      lines.addAll(expectedLines);
    }
    return String.join("\n", lines) + "\n";
  }
}

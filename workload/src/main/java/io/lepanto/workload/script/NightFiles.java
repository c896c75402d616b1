package io.lepanto.workload.script;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The SQL files of a night. {@code docs/workload.md} describes their format.
 *
 * @param scale replaces {@code :scale} in every file
 */
public record NightFiles(Path directory, long scale) {
  private static final Pattern COMMENT = Pattern.compile("(?m)^--.*");
  private static final Pattern STATEMENT = Pattern.compile("(\\\\.*)|(\\S[^;]*);");

  /** Returns the file's statements and backslash commands, in order. */
  List<String> readStatements(String fileName) throws IOException {
    String text = Files.readString(directory.resolve(fileName)).replace(":scale", "" + scale);
    return STATEMENT
        .matcher(COMMENT.matcher(text).replaceAll(""))
        .results()
        .map(match -> match.group(match.group(1) == null ? 2 : 1))
        .toList();
  }
}

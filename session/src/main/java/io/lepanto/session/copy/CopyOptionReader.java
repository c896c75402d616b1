package io.lepanto.session.copy;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.session.copy.CopyOptions.Format;
import io.lepanto.session.copy.CopyOptions.Header;
import io.lepanto.sql.ast.Option;
import io.lepanto.sql.ast.Statement;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates the option list of a COPY and converts it to {@link CopyOptions}. */
final class CopyOptionReader {
  private static final Set<String> LINE_OPTIONS = Set.of("delimiter", "null", "header");
  private static final Set<String> CSV_OPTIONS =
      Set.of("quote", "escape", "force_quote", "force_not_null", "force_null");

  /** FREEZE only saves PostgreSQL a later vacuum, so it has nothing to do here. */
  private static final Set<String> COMMON_OPTIONS =
      Set.of("format", "encoding", "freeze", "fragment");

  /** The characters that could follow a backslash with another meaning in the text format. */
  private static final String RESERVED_TEXT_DELIMITERS = "\\.abcdefghijklmnopqrstuvwxyz0123456789";

  private final Map<String, Option> optionsByName = new LinkedHashMap<>();
  private final List<String> columnNames;
  private final boolean isFrom;

  CopyOptionReader(Statement.Copy copy, List<String> columnNames) {
    this.columnNames = columnNames;
    isFrom = copy.isFrom();
    for (Option option : copy.options()) {
      if (optionsByName.put(option.name(), option) != null) {
        throw new DatabaseException(SqlState.SYNTAX_ERROR, "conflicting or redundant options")
            .withPosition(option.position());
      }
    }
  }

  CopyOptions readOptions() {
    Format format = readFormat();
    optionsByName.values().forEach(option -> checkApplicable(option, format));
    String encoding = readText("encoding", "UTF8");
    if (!encoding.replace("-", "").equalsIgnoreCase("UTF8")) {
      throw DatabaseException.createUnsupported("COPY encoding \"%s\"".formatted(encoding));
    }
    boolean isCsv = format == Format.CSV;
    byte quote = readCharacter("quote", '"');
    CopyOptions options =
        new CopyOptions(
            format,
            readCharacter("delimiter", isCsv ? ',' : '\t'),
            readText("null", isCsv ? "" : "\\N"),
            readHeader(),
            quote,
            readCharacter("escape", (char) quote),
            new CopyOptions.ColumnFlags(
                readColumnFlags("force_quote", false),
                readColumnFlags("force_not_null", true),
                readColumnFlags("force_null", true)),
            readFragment());
    checkUnambiguous(options);
    return options;
  }

  private Format readFormat() {
    String name = readText("format", "text");
    return switch (name) {
      case "text" -> Format.TEXT;
      case "csv" -> Format.CSV;
      case "binary" -> Format.BINARY;
      default -> throw createInvalidValue("COPY format \"%s\" not recognized".formatted(name));
    };
  }

  private static void checkApplicable(Option option, Format format) {
    String name = option.name();
    if (CSV_OPTIONS.contains(name)) {
      if (format != Format.CSV) {
        throw DatabaseException.createUnsupported("COPY %s outside CSV mode".formatted(name));
      }
    } else if (LINE_OPTIONS.contains(name)) {
      if (format == Format.BINARY) {
        throw new DatabaseException(
            SqlState.SYNTAX_ERROR,
            "cannot specify %s in BINARY mode".formatted(name.toUpperCase(Locale.ROOT)));
      }
    } else if (!COMMON_OPTIONS.contains(name)) {
      throw DatabaseException.createUnsupported("COPY option \"%s\"".formatted(name))
          .withPosition(option.position());
    }
  }

  private @Nullable Integer readFragment() {
    if (!optionsByName.containsKey("fragment")) {
      return null;
    }
    checkDirection("fragment", true);
    String text = readText("fragment", "");
    if (!text.matches("[0-9]{1,9}")) {
      throw createInvalidValue("COPY fragment \"%s\" is not a fragment number".formatted(text));
    }
    return Integer.valueOf(text);
  }

  private Header readHeader() {
    return switch (readText("header", "false").toLowerCase(Locale.ROOT)) {
      case "", "true", "on", "1" -> Header.PRESENT;
      case "false", "off", "0" -> Header.ABSENT;
      case "match" -> {
        checkDirection("HEADER MATCH", true);
        yield Header.MATCH;
      }
      default ->
          throw new DatabaseException(
              SqlState.SYNTAX_ERROR, "header requires a Boolean value or \"match\"");
    };
  }

  private String readText(String name, String defaultValue) {
    Option option = optionsByName.get(name);
    return option == null ? defaultValue : String.join(",", option.values());
  }

  private byte readCharacter(String name, char defaultValue) {
    String text = readText(name, String.valueOf(defaultValue));
    if (text.length() != 1 || text.charAt(0) > Byte.MAX_VALUE) {
      throw new DatabaseException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY %s must be a single one-byte character".formatted(name));
    }
    checkSingleLine(name, text);
    return (byte) text.charAt(0);
  }

  private boolean[] readColumnFlags(String name, boolean appliesToFrom) {
    boolean[] flags = new boolean[columnNames.size()];
    Option option = optionsByName.get(name);
    if (option == null) {
      return flags;
    }
    checkDirection(name, appliesToFrom);
    if (option.values().equals(List.of("*"))) {
      Arrays.fill(flags, true);
      return flags;
    }
    for (String columnName : option.values()) {
      if (!columnNames.contains(columnName)) {
        throw new DatabaseException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "%s column \"%s\" not referenced by COPY"
                .formatted(name.toUpperCase(Locale.ROOT), columnName));
      }
      flags[columnNames.indexOf(columnName)] = true;
    }
    return flags;
  }

  private void checkDirection(String optionName, boolean appliesToFrom) {
    if (isFrom != appliesToFrom) {
      throw DatabaseException.createUnsupported(
          "%s in COPY %s".formatted(optionName, isFrom ? "FROM" : "TO"));
    }
  }

  private static void checkUnambiguous(CopyOptions options) {
    checkSingleLine("null representation", options.nullText());
    char delimiter = (char) options.delimiter();
    boolean isCsv = options.format() == Format.CSV;
    if (!isCsv && RESERVED_TEXT_DELIMITERS.indexOf(delimiter) >= 0) {
      throw createInvalidValue("COPY delimiter cannot be \"%s\"".formatted(delimiter));
    }
    if (isCsv && delimiter == options.quote()) {
      throw createInvalidValue("COPY delimiter and quote must be different");
    }
    if (options.nullText().indexOf(delimiter) >= 0) {
      throw createInvalidValue("COPY delimiter must not appear in the NULL specification");
    }
    if (isCsv && options.nullText().indexOf(options.quote()) >= 0) {
      throw createInvalidValue("CSV quote character must not appear in the NULL specification");
    }
  }

  private static void checkSingleLine(String name, String value) {
    if (value.contains("\n") || value.contains("\r")) {
      throw createInvalidValue("COPY %s cannot use newline or carriage return".formatted(name));
    }
  }

  private static DatabaseException createInvalidValue(String message) {
    return new DatabaseException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}

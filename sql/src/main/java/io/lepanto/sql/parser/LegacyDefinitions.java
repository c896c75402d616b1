package io.lepanto.sql.parser;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * Corrects the statements of a backup in format 1. Its printer had these defects:
 *
 * <ul>
 *   <li>{@code bpchar} became {@code character}, which means {@code character(1)}.
 *   <li>A column definition held a default that only {@code SET DEFAULT} accepts.
 *   <li>A table was created without columns if all that a view had seen were dropped.
 *   <li>{@code ALTER TABLE} omitted the schema, and so found a system table of the same name.
 * </ul>
 */
public final class LegacyDefinitions {
  private static final int TABLE_NAME_INDEX = 2;
  private static final int VIEW_NAME_INDEX = 4;

  private final List<String> statements = new ArrayList<>();
  private final List<String> defaultStatements = new ArrayList<>();

  /** By table, the index in {@link #statements} of a CREATE TABLE that still lacks a column. */
  private final Map<String, Integer> emptyTableIndexes = new HashMap<>();

  /** By view, the index in {@link #statements} of its latest definition. */
  private final Map<String, Integer> viewIndexes = new HashMap<>();

  private String sql = "";
  private List<Token> tokens = List.of();

  private LegacyDefinitions() {}

  /** Returns statements that create what {@code legacyStatements} were meant to. */
  public static List<String> correctStatements(List<String> legacyStatements) {
    LegacyDefinitions definitions = new LegacyDefinitions();
    legacyStatements.forEach(definitions::addStatement);
    return Stream.concat(definitions.statements.stream(), definitions.defaultStatements.stream())
        .map(sql -> sql.replaceFirst("^ALTER TABLE (?!public\\.)", "ALTER TABLE public."))
        .toList();
  }

  private void addStatement(String statement) {
    sql = statement;
    tokens = Lexer.readTokens(sql);
    if (sql.startsWith("CREATE TABLE ")) {
      addTable();
    } else if (sql.startsWith("CREATE OR REPLACE VIEW ")) {
      addView();
    } else if (sql.startsWith("ALTER TABLE ")
        && sql.startsWith(" ADD COLUMN ", tokens.get(TABLE_NAME_INDEX).endIndex())) {
      addColumn();
    } else {
      statements.add(sql);
    }
  }

  private void addTable() {
    StringJoiner elements = new StringJoiner(", ");
    int index = TABLE_NAME_INDEX + 1;
    while (!tokens.get(index).matchesText(")")) {
      int startIndex = index + 1;
      index = findElementEnd(startIndex);
      if (index == startIndex) {
        emptyTableIndexes.put(getTableName(), statements.size());
      } else if (tokens.get(startIndex).matchesText("constraint")) {
        elements.add(getSource(startIndex, index));
      } else {
        elements.add(correctColumn(startIndex, index));
      }
    }
    statements.add(formatTable(elements.toString()) + sql.substring(tokens.get(index).endIndex()));
  }

  private void addColumn() {
    String column = correctColumn(TABLE_NAME_INDEX + 3, tokens.size() - 1);
    Integer tableIndex = emptyTableIndexes.remove(getTableName());
    if (tableIndex == null) {
      statements.add("ALTER TABLE %s ADD COLUMN %s".formatted(getTableName(), column));
    } else {
      String distribution = statements.get(tableIndex).substring(formatTable("").length());
      statements.set(tableIndex, formatTable(column) + distribution);
    }
  }

  /** A view that is defined again was a placeholder, whose casts declare the column types. */
  private void addView() {
    Integer placeholderIndex =
        viewIndexes.put(tokens.get(VIEW_NAME_INDEX).value(), statements.size());
    if (placeholderIndex != null) {
      statements.set(
          placeholderIndex,
          statements
              .get(placeholderIndex)
              .replaceAll("CAST\\(NULL AS character(?=[)\\[])", "CAST(NULL AS bpchar"));
    }
    statements.add(sql);
  }

  /** Returns a column definition without its default, which a later statement sets. */
  private String correctColumn(int startIndex, int endIndex) {
    int typeIndex = startIndex + 1;
    String name = getSource(startIndex, typeIndex);
    int defaultIndex = typeIndex;
    while (defaultIndex < endIndex && !tokens.get(defaultIndex).matchesText("default")) {
      defaultIndex++;
    }
    if (defaultIndex < endIndex) {
      defaultStatements.add(
          "ALTER TABLE %s ALTER COLUMN %s SET %s"
              .formatted(getTableName(), name, getSource(defaultIndex, endIndex)));
    }
    String declaration = getSource(typeIndex, defaultIndex);
    return name + " " + declaration.replaceFirst("^character(?!\\(| varying)", "bpchar");
  }

  /** Returns the index of the comma or parenthesis that ends an element of CREATE TABLE. */
  private int findElementEnd(int startIndex) {
    int depth = 0;
    for (int index = startIndex; ; index++) {
      String text = tokens.get(index).getBareText();
      if (depth == 0 && (text.equals(",") || text.equals(")"))) {
        return index;
      }
      depth +=
          switch (text) {
            case "(", "[" -> 1;
            case ")", "]" -> -1;
            default -> 0;
          };
    }
  }

  private String formatTable(String elements) {
    return "CREATE TABLE %s (%s)".formatted(getTableName(), elements);
  }

  private String getTableName() {
    return getSource(TABLE_NAME_INDEX, TABLE_NAME_INDEX + 1);
  }

  private String getSource(int startIndex, int endIndex) {
    return sql.substring(tokens.get(startIndex).startIndex(), tokens.get(endIndex - 1).endIndex());
  }
}

package io.lepanto.integration.query;

import io.lepanto.integration.query.RandomTables.Table;
import io.lepanto.integration.query.RandomTables.Type;
import io.lepanto.integration.query.RandomTables.Value;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Generates a sequence of writes, queries, DDL and transaction commands on the tables {@code
 * target} and {@code other}. Most statements name their keys, and many have guarded expressions:
 * ones that would fail for a row that SQL keeps away from them.
 *
 * <p>Statements come from {@link #RULES}, in which {@code <name>} stands for one of the
 * alternatives of that rule, {@code <t:TYPE>} for a random expression over the alias t, and {@code
 * <id>} for a key. No outcome depends on the order in which rows are processed.
 */
final class ScenarioGenerator {
  /**
   * Stands for a true value in each data statement, by which the runner selects an execution path.
   */
  static final String PATH_MARKER = "{path}";

  private static final int STATEMENT_COUNT = 14;
  private static final int ROW_COUNT = 8;
  private static final Pattern PLACEHOLDER = Pattern.compile("<(\\w+)(?::(\\w+))?>");

  private static final List<Table> LAYOUTS =
      List.of(
          new Table("", ROW_COUNT, ", PRIMARY KEY (id)", ""),
          new Table("", ROW_COUNT, ", PRIMARY KEY (id)", ""),
          new Table("", ROW_COUNT, ", PRIMARY KEY (id)", "DISTRIBUTED REPLICATED"),
          new Table("", ROW_COUNT, ", PRIMARY KEY (id), UNIQUE (k, id)", ""),
          new Table(
              "", ROW_COUNT, ", part integer DEFAULT 0, PRIMARY KEY (id, part), UNIQUE (id)", ""),
          new Table("", ROW_COUNT, ", UNIQUE (id)", ""));

  private static final Map<String, List<String>> RULES = readRules();

  private final Random random;
  private final List<Table> tables;
  private final List<String> statements = new ArrayList<>();
  private int moveCount;

  ScenarioGenerator(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    tables = Stream.of("target", "other").map(this::chooseLayout).toList();
    String rule = random.nextInt(3) == 0 ? "<migration>" : "<statement>";
    addStatements(rule, STATEMENT_COUNT);
    tables.forEach(table -> statements.add("TABLE " + table.name()));
    if (random.nextBoolean()) {
      addStatements("<indexes>", statements.size() + 1);
      addStatements("<indexed>", statements.size() + STATEMENT_COUNT);
      tables.forEach(table -> statements.add("TABLE " + table.name()));
    }
  }

  private void addStatements(String rule, int totalCount) {
    while (statements.size() < totalCount) {
      statements.addAll(List.of(expandTemplate(rule).split("; ", -1)));
    }
  }

  List<Table> getTables() {
    return tables;
  }

  List<String> getStatements() {
    return statements;
  }

  private Table chooseLayout(String name) {
    Table layout = ExpressionGenerator.chooseElement(random, LAYOUTS);
    return new Table(name, layout.rowCount(), layout.keyClause(), layout.distributionClause());
  }

  private String expandTemplate(String template) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group(2) == null
                        ? expandRule(match.group(1))
                        : generateExpression(match.group(1), Type.valueOf(match.group(2)))));
  }

  private String expandRule(String name) {
    return switch (name) {
      case "id" -> Integer.toString(random.nextInt(ROW_COUNT + 3));
      // PostgreSQL checks keys row by row, so a moved row must not meet one that has yet to move.
      case "distance" -> Integer.toString(32 << moveCount++);
      default ->
          expandTemplate(
              ExpressionGenerator.chooseElement(
                  random, Objects.requireNonNull(RULES.get(name), name)));
    };
  }

  private String generateExpression(String alias, Type type) {
    List<Value> columns =
        RandomTables.COLUMNS.stream()
            .map(column -> new Value(alias + "." + column.sql(), column.type()))
            .toList();
    return new ExpressionGenerator(random, columns).generateExpression(type, 1);
  }

  /** Reads a file in which each rule's name is followed by its indented alternatives. */
  private static Map<String, List<String>> readRules() {
    Map<String, List<String>> rules = new HashMap<>();
    try (InputStream input =
        Objects.requireNonNull(
            ScenarioGenerator.class.getResourceAsStream("/scenario-rules.txt"))) {
      for (String rule :
          new String(input.readAllBytes(), StandardCharsets.UTF_8).split("\n\n", -1)) {
        List<String> lines =
            rule.lines().filter(line -> !line.startsWith("#")).map(String::strip).toList();
        rules.put(lines.getFirst(), lines.subList(1, lines.size()));
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return rules;
  }
}

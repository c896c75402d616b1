package io.lepanto.integration.query;

import static io.lepanto.integration.query.ExpressionGenerator.chooseElement;

import io.lepanto.integration.query.RandomTables.Table;
import io.lepanto.integration.query.RandomTables.Type;
import io.lepanto.integration.query.RandomTables.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates one random query over {@link RandomTables}, whose result does not depend on its plan.
 */
final class QueryGenerator {
  private static final long MAX_ROW_COUNT = 60_000;
  private static final List<String> JOIN_TYPES =
      List.of("JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
  private static final List<String> SET_OPERATORS =
      List.of("UNION", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL");
  private static final List<String> PEER_FRAMES =
      List.of(
          "",
          "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
          "GROUPS BETWEEN 2 PRECEDING AND 1 FOLLOWING",
          "RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING",
          "RANGE BETWEEN CURRENT ROW AND 2 FOLLOWING");

  private final Random random;
  private final List<CommonTable> commonTables = new ArrayList<>();
  private int aliasCount;

  /** A query, and whether it determines the order of its rows. */
  record Query(String sql, boolean isOrdered) {}

  /** A FROM item or a query, with an upper bound of its rows. A query's columns are c0, c1, ... */
  private record Relation(String sql, List<Value> columns, long maxRowCount) {}

  private record CommonTable(String name, Relation definition) {}

  /**
   * The columns of enclosing queries, the remaining nesting depth, and the rows that it may have.
   */
  private record Limits(List<Value> outerColumns, int depth, long rowBudget) {
    Limits descend(long newRowBudget) {
      return new Limits(outerColumns, depth - 1, newRowBudget);
    }
  }

  private QueryGenerator(long seed) {
    // The first values of Random are correlated for consecutive seeds.
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  static Query generateQuery(long seed) {
    return new QueryGenerator(seed).generateStatement();
  }

  private Query generateStatement() {
    String prefix = "";
    if (random.nextInt(6) == 0) {
      Relation definition = generateQuery(chooseTypes(), new Limits(List.of(), 1, 300));
      commonTables.add(new CommonTable("common", definition));
      prefix = "WITH common AS (" + definition.sql() + ") ";
    }
    List<Type> types = chooseTypes();
    String body =
        generateQuery(types, new Limits(List.of(), 1 + random.nextInt(3), MAX_ROW_COUNT)).sql();
    boolean isOrdered = random.nextInt(3) == 0;
    return new Query(
        prefix
            + (isOrdered
                ? "SELECT * FROM (" + body + ") result" + generateOrdering(types.size())
                : body),
        isOrdered);
  }

  private Relation generateQuery(List<Type> types, Limits limits) {
    Relation query;
    if (limits.depth() > 0 && random.nextInt(7) == 0) {
      Relation left = generateQuery(types, limits.descend(limits.rowBudget() / 2));
      Relation right = generateQuery(types, limits.descend(limits.rowBudget() / 2));
      String sql =
          "(%s) %s (%s)".formatted(left.sql(), chooseElement(random, SET_OPERATORS), right.sql());
      query = new Relation(sql, left.columns(), left.maxRowCount() + right.maxRowCount());
    } else {
      query = generateSelect(types, limits);
    }
    if (random.nextInt(8) > 0) {
      return query;
    }
    int limit = random.nextInt(30);
    String offset = random.nextInt(3) == 0 ? " OFFSET " + random.nextInt(4) : "";
    return new Relation(
        query.sql() + generateOrdering(types.size()) + " LIMIT " + limit + offset,
        query.columns(),
        limit);
  }

  private Relation generateSelect(List<Type> types, Limits limits) {
    Relation from = generateJoins(limits);
    ExpressionGenerator local = new ExpressionGenerator(random, from.columns());
    List<Value> visibleColumns = concatenateColumns(from.columns(), limits.outerColumns());
    ExpressionGenerator general = createGenerator(visibleColumns, limits, from.maxRowCount());
    List<String> conjuncts = new ArrayList<>();
    if (!limits.outerColumns().isEmpty() && random.nextInt(5) > 0) {
      conjuncts.add(
          generateComparison(from.columns(), limits.outerColumns(), random.nextInt(4) > 0));
    }
    for (int count = random.nextInt(9) / 4; count > 0; count--) {
      conjuncts.add(general.generateExpression(Type.BOOLEAN, 1 + random.nextInt(2)));
    }
    String clauses =
        " FROM "
            + from.sql()
            + (conjuncts.isEmpty() ? "" : " WHERE " + String.join(" AND ", conjuncts));
    Function<Type, String> outputs =
        type ->
            random.nextBoolean() ? local.chooseColumn(type) : general.generateExpression(type, 2);
    int shape = random.nextInt(10);
    if (shape < 3) {
      List<Value> keys =
          Stream.generate(() -> chooseElement(random, from.columns()))
              .limit(random.nextInt(3))
              .toList();
      ExpressionGenerator grouped = new ExpressionGenerator(random, keys);
      outputs =
          type ->
              random.nextInt(3) == 0
                  ? grouped.generateOperand(type)
                  : local.generateAggregate(type, true);
      clauses += generateGrouping(keys);
      if (random.nextInt(4) == 0) {
        clauses +=
            " HAVING %s %s %d"
                .formatted(
                    local.generateAggregate(Type.INTEGER, true),
                    local.chooseComparison(),
                    random.nextInt(4));
      }
    } else if (shape == 3 && from.maxRowCount() <= 3000) {
      outputs =
          type -> random.nextBoolean() ? local.chooseColumn(type) : generateWindowCall(local, type);
    }
    List<Value> columns = new ArrayList<>();
    List<String> items = new ArrayList<>();
    for (Type type : types) {
      columns.add(new Value("c" + columns.size(), type));
      items.add(outputs.apply(type) + " AS " + columns.getLast().sql());
    }
    String sql =
        (random.nextInt(7) == 0 ? "SELECT DISTINCT " : "SELECT ")
            + String.join(", ", items)
            + clauses;
    return new Relation(sql, columns, Math.max(1, from.maxRowCount()));
  }

  private String generateGrouping(List<Value> keys) {
    String list = keys.stream().map(Value::sql).collect(Collectors.joining(", "));
    return keys.isEmpty()
        ? ""
        : chooseElement(
                random,
                List.of(
                    " GROUP BY %s",
                    " GROUP BY %s", " GROUP BY %s", " GROUP BY ROLLUP (%s)", " GROUP BY CUBE (%s)"))
            .formatted(list);
  }

  /** Only functions and frames that treat peers alike are deterministic. */
  private String generateWindowCall(ExpressionGenerator expressions, Type type) {
    String function =
        type == Type.INTEGER && random.nextBoolean()
            ? chooseElement(random, List.of("rank()", "dense_rank()"))
            : expressions.generateAggregate(type, false);
    String partition =
        random.nextBoolean()
            ? "PARTITION BY " + expressions.generateOperand(expressions.chooseType())
            : "";
    String order =
        random.nextInt(4) == 0
            ? ""
            : " ORDER BY "
                + expressions.generateOperand(Type.INTEGER)
                + generateDirection()
                + " "
                + chooseElement(random, PEER_FRAMES);
    return function + " OVER (" + partition + order + ")";
  }

  private Relation generateJoins(Limits limits) {
    Relation result = generateFromItem(limits);
    for (int count = random.nextInt(7) / 2 - (limits.depth() == 0 ? 1 : 0); count > 0; count--) {
      result = generateJoin(result, limits);
    }
    return result;
  }

  private Relation generateJoin(Relation left, Limits limits) {
    long rightBudget = limits.rowBudget() / (left.maxRowCount() + 1);
    String joinType = chooseElement(random, JOIN_TYPES);
    int shape = random.nextInt(16);
    Relation right;
    String condition;
    long maxRowCount;
    if (shape < 5) {
      right = scanTable(limits.rowBudget());
      condition =
          new ExpressionGenerator(random, left.columns()).chooseColumn(Type.INTEGER)
              + " = "
              + right.columns().getFirst().sql();
      maxRowCount = left.maxRowCount() + right.maxRowCount();
    } else {
      if (shape == 5 && limits.depth() > 0) {
        Relation query =
            generateQuery(
                chooseTypes(), new Limits(left.columns(), limits.depth() - 1, rightBudget));
        right = addAlias("LATERAL (" + query.sql() + ")", query.columns(), query.maxRowCount());
        joinType = random.nextBoolean() ? "JOIN" : "LEFT JOIN";
      } else {
        right = generateFromItem(new Limits(limits.outerColumns(), limits.depth(), rightBudget));
      }
      // PostgreSQL runs a FULL JOIN only on an equality.
      condition =
          generateComparison(
              left.columns(),
              right.columns(),
              joinType.equals("FULL JOIN") || random.nextInt(6) > 0);
      maxRowCount = (left.maxRowCount() + 1) * (right.maxRowCount() + 1);
    }
    List<Value> columns = concatenateColumns(left.columns(), right.columns());
    if (random.nextInt(8) == 0) {
      condition += " AND " + generateComparison(left.columns(), right.columns(), true);
    }
    if (random.nextInt(6) == 0) {
      condition +=
          " AND " + new ExpressionGenerator(random, columns).generateExpression(Type.BOOLEAN, 1);
    }
    return new Relation(
        "%s %s %s ON %s".formatted(left.sql(), joinType, right.sql(), condition),
        columns,
        maxRowCount);
  }

  private String generateComparison(
      List<Value> leftColumns, List<Value> rightColumns, boolean isEquality) {
    ExpressionGenerator left = new ExpressionGenerator(random, leftColumns);
    ExpressionGenerator right = new ExpressionGenerator(random, rightColumns);
    Type type = (leftColumns.size() < rightColumns.size() ? left : right).chooseType();
    String operator =
        isEquality ? "=" : chooseElement(random, List.of("<", ">=", "<>", "IS NOT DISTINCT FROM"));
    return "(%s %s %s)"
        .formatted(left.generateOperand(type), operator, right.generateOperand(type));
  }

  private Relation generateFromItem(Limits limits) {
    if (!commonTables.isEmpty() && random.nextBoolean()) {
      CommonTable table = commonTables.getFirst();
      return addAlias(table.name(), table.definition().columns(), table.definition().maxRowCount());
    } else if (limits.depth() > 0 && random.nextInt(3) == 0) {
      Relation query = generateQuery(chooseTypes(), limits.descend(limits.rowBudget()));
      return addAlias("(" + query.sql() + ")", query.columns(), query.maxRowCount());
    }
    return scanTable(limits.rowBudget());
  }

  /** The empty table is chosen less often than the others, since it empties most queries. */
  private Relation scanTable(long rowBudget) {
    List<Table> candidates =
        RandomTables.TABLES.stream()
            .filter(table -> table.rowCount() <= Math.max(rowBudget, 9))
            .skip(random.nextInt(16) == 0 ? 0 : 1)
            .toList();
    Table table = chooseElement(random, candidates);
    return addAlias(table.name(), RandomTables.COLUMNS, table.rowCount());
  }

  private Relation addAlias(String sql, List<Value> columns, long maxRowCount) {
    String alias = "t" + aliasCount++;
    return new Relation(
        sql + " " + alias,
        columns.stream()
            .map(column -> new Value(alias + "." + column.sql(), column.type()))
            .toList(),
        maxRowCount);
  }

  private ExpressionGenerator createGenerator(List<Value> columns, Limits limits, long rowCount) {
    ExpressionGenerator plain = new ExpressionGenerator(random, columns);
    if (limits.depth() == 0) {
      return plain;
    }
    return new ExpressionGenerator(
        random,
        columns,
        type ->
            generateSubquery(
                plain,
                type,
                new Limits(
                    random.nextInt(4) == 0 ? List.of() : columns,
                    limits.depth() - 1,
                    4 * limits.rowBudget() / (rowCount + 1))));
  }

  private String generateSubquery(ExpressionGenerator outer, Type type, Limits limits) {
    if (type != Type.BOOLEAN) {
      Relation query = generateQuery(List.of(type), limits);
      Relation item = addAlias("(" + query.sql() + ")", query.columns(), query.maxRowCount());
      return random.nextInt(4) == 0
          ? "(SELECT * FROM %s%s LIMIT 1)".formatted(item.sql(), generateOrdering(1))
          : "(SELECT %s FROM %s)"
              .formatted(
                  new ExpressionGenerator(random, item.columns()).generateAggregate(type, true),
                  item.sql());
    }
    Type operandType = outer.chooseType();
    String operand = outer.generateOperand(operandType);
    String comparison = operand + " " + outer.chooseComparison();
    String prefix =
        chooseElement(
            random,
            List.of(
                "EXISTS",
                "NOT EXISTS",
                operand + " IN",
                operand + " NOT IN",
                comparison + " ANY",
                comparison + " ALL"));
    return "(%s (%s))".formatted(prefix, generateQuery(List.of(operandType), limits).sql());
  }

  /** Orders by every column, so that only equal rows are tied. */
  private String generateOrdering(int columnCount) {
    return IntStream.rangeClosed(1, columnCount)
        .mapToObj(position -> position + generateDirection())
        .collect(Collectors.joining(", ", " ORDER BY ", ""));
  }

  private String generateDirection() {
    return chooseElement(random, List.of("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"));
  }

  private List<Type> chooseTypes() {
    return Stream.generate(() -> chooseElement(random, RandomTables.COLUMNS).type())
        .limit(1 + random.nextInt(4))
        .toList();
  }

  private static List<Value> concatenateColumns(List<Value> first, List<Value> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}

package io.lepanto.integration.query;

import io.lepanto.integration.query.RandomTables.Type;
import io.lepanto.integration.query.RandomTables.Value;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates random, well-typed expressions that cannot fail and do not depend on the order of rows.
 *
 * <p>They come from templates, in which {@code {I}}, {@code {N}}, {@code {T}}, {@code {B}} and
 * {@code {D}} stand for an operand of the type with that initial, {@code {X}} for operands of one
 * common type, and {@code {=}} for a comparison operator.
 */
final class ExpressionGenerator {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(.)}");
  private static final List<String> COMPARISONS =
      List.of("=", "=", "=", "<>", "<", "<=", ">", ">=");
  private static final List<String> COMMON_TEMPLATES =
      List.of(
          "coalesce({X}, {X})",
          "nullif({X}, {X})",
          "greatest({X}, {X})",
          "CASE WHEN {B} THEN {X} ELSE {X} END",
          "CASE WHEN {B} THEN {X} END");

  private final Random random;
  private final List<Value> columns;
  private final Function<Type, String> subqueries;

  /** The function {@code subqueries} returns an expression of a type that may have a subquery. */
  ExpressionGenerator(Random random, List<Value> columns, Function<Type, String> subqueries) {
    this.random = random;
    this.columns = columns;
    this.subqueries = subqueries;
  }

  /** Creates a generator of expressions without subqueries. */
  ExpressionGenerator(Random random, List<Value> columns) {
    this(random, columns, type -> RandomTables.createLiteral(random, type));
  }

  static <T> T chooseElement(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Returns a type, with the frequency that it has among the columns. */
  Type chooseType() {
    return chooseElement(random, columns.isEmpty() ? RandomTables.COLUMNS : columns).type();
  }

  String chooseComparison() {
    return chooseElement(random, COMPARISONS);
  }

  /** Returns a column of {@code type}, or a literal if there is none. */
  String chooseColumn(Type type) {
    List<Value> candidates = columns.stream().filter(column -> column.type() == type).toList();
    return candidates.isEmpty()
        ? RandomTables.createLiteral(random, type)
        : chooseElement(random, candidates).sql();
  }

  /** Returns a column, or less often an expression. */
  String generateOperand(Type type) {
    return random.nextInt(4) > 0 ? chooseColumn(type) : generateExpression(type, 1);
  }

  String generateExpression(Type type, int depth) {
    if (depth == 0 || (type != Type.BOOLEAN && random.nextInt(3) == 0)) {
      int choice = random.nextInt(40);
      if (choice == 0) {
        return "NULL::" + type.getSqlName();
      }
      return choice < 9 ? RandomTables.createLiteral(random, type) : chooseColumn(type);
    } else if (random.nextInt(type == Type.BOOLEAN ? 4 : 8) == 0) {
      return subqueries.apply(type);
    } else if (random.nextInt(type == Type.BOOLEAN ? 12 : 3) == 0) {
      return expandTemplate(chooseElement(random, COMMON_TEMPLATES), type, depth - 1);
    }
    return "("
        + expandTemplate(chooseElement(random, getTemplates(type)), chooseType(), depth - 1)
        + ")";
  }

  /** Returns a call of an aggregate, which is also valid before OVER unless {@code isGrouping}. */
  String generateAggregate(Type type, boolean isGrouping) {
    List<String> templates =
        switch (type) {
          case INTEGER ->
              List.of(
                  "count(*)",
                  "count(%s{X})",
                  "sum(%s{I}::integer)",
                  "min({I})",
                  "max({I})",
                  "bit_xor(%s{I})");
          case NUMERIC ->
              List.of("sum(%s{N})", "sum(%s{I}::bigint)", "avg(%s{I})", "min({N})", "var_pop({I})");
          case TEXT ->
              isGrouping
                  ? List.of(
                      "min({T})",
                      "max({T})",
                      "string_agg(%%s%1$s, ',' ORDER BY %1$s)".formatted(chooseColumn(type)))
                  : List.of("min({T})", "max({T})");
          case BOOLEAN -> List.of("bool_and({B})", "bool_or({B})");
          case DATE -> List.of("min({D})", "max({D})");
        };
    String template =
        chooseElement(random, templates)
            .replace("%s", isGrouping && random.nextInt(3) == 0 ? "DISTINCT " : "");
    String filter =
        random.nextInt(5) == 0 ? " FILTER (WHERE " + generateExpression(Type.BOOLEAN, 1) + ")" : "";
    return expandTemplate(template, chooseType(), random.nextInt(4) / 3) + filter;
  }

  private static List<String> getTemplates(Type type) {
    return switch (type) {
      case INTEGER ->
          List.of(
              "{I} + {I}",
              "{I} - {I}",
              "({I} % 9) * ({I} % 5)",
              "{I} / 3",
              "{I} % 4",
              "{I} & {I}",
              "abs({I})",
              "length({T})",
              "{D} - {D}",
              "{B}::integer",
              "{N}::bigint");
      case NUMERIC ->
          List.of("{N} + {N}", "{N} - {I}", "{N} * 1.5", "round({N}, 1)", "{I}::numeric");
      case TEXT ->
          List.of("{T} || {T}", "substr({T}, 1, 2)", "replace({T}, 'a', 'b')", "{I}::text");
      case DATE ->
          List.of("{D} + ({I} % 40)::integer", "date_trunc('month', {D}::timestamp)::date");
      case BOOLEAN ->
          List.of(
              "{X} {=} {X}",
              "{X} {=} {X}",
              "{I} {=} {I}",
              "{I} {=} {N}",
              "{B} AND {B}",
              "{B} OR {B}",
              "{B} OR {B}",
              "NOT {B}",
              "{X} IS NULL",
              "{X} IS NOT NULL",
              "{B} IS NOT TRUE",
              "{X} IS DISTINCT FROM {X}",
              "{X} IS NOT DISTINCT FROM {X}",
              "{X} IN ({X}, {X}, {X})",
              "{I} NOT IN (1, 2, {I})",
              "{I} = ANY (ARRAY[1, 3, 5])",
              "{X} BETWEEN {X} AND {X}",
              "{T} LIKE '%b%'");
    };
  }

  private String expandTemplate(String template, Type commonType, int depth) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    switch (match.group(1)) {
                      case "=" -> chooseComparison();
                      case "I" -> generateExpression(Type.INTEGER, depth);
                      case "N" -> generateExpression(Type.NUMERIC, depth);
                      case "T" -> generateExpression(Type.TEXT, depth);
                      case "B" -> generateExpression(Type.BOOLEAN, depth);
                      case "D" -> generateExpression(Type.DATE, depth);
                      default -> generateExpression(commonType, depth);
                    }));
  }
}

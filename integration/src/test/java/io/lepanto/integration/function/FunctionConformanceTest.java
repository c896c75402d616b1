package io.lepanto.integration.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.client.PostgresServer;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeOids;
import io.lepanto.operator.expression.ExpressionEvaluator;
import io.lepanto.operator.function.FunctionRegistry;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.analyzer.Analyzer;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.parser.Parser;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.PlanNode;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the type, value or SQLSTATE of expressions with those of a real PostgreSQL. */
class FunctionConformanceTest {
  private static final String TIME_ZONE = "Europe/Berlin";
  private static final int CALLS_PER_SIGNATURE = 150;
  private static final int RANDOM_EXPRESSION_COUNT = 3000;

  /** PostgreSQL can take minutes to compile a longer regular expression. */
  private static final int MAX_RANDOM_LENGTH = 110;

  private static final StatementContext CONTEXT =
      new StatementContext(List.of(), 0, 0, TIME_ZONE, 1, Map.of());
  private static final Analyzer ANALYZER = new Analyzer(FunctionRegistry.getSignatures());

  /** Functions that PostgreSQL lacks under that name, or whose result depends on the session. */
  private static final Pattern INCOMPARABLE_SIGNATURE =
      Pattern.compile(
          "(array_constructor|array_subscript|to_reg\\w+|lepanto_\\w+|\\w+_description|raise_error|current_\\w+|pg_\\w+|format_type|acldefault|oidvectortypes|has_\\w+)\\(.*|bit_count\\(int8\\)|age\\(\\w+\\)|.*[(,]reg.*");

  /** Calls in which PostgreSQL 15 overflows silently or leaves an argument unchecked. */
  private static final Pattern UNCHECKED_CALL =
      Pattern.compile(
          "\"(age|date_trunc|timezone)\".*infinity.*|\"(make_interval|overlay|right)\".*214748364.*"
              + "|\"(width_bucket|make_interval)\".*1e308.*|\"make_interval\".*1e15.*|\"to_(timestamp|date)\".*, \\('abc'.*");

  /** PostgreSQL 16 changed the scale of an integer power of a numeric; see recorded.txt. */
  private static final Pattern NUMERIC_POWER =
      Pattern.compile("(\"pow(er)?\"\\(.*,|.* \\^) \\('-?\\d+(\\.0+)?'::numeric\\)+");

  private static final Catalog EMPTY_CATALOG =
      new Catalog() {
        @Override
        public Relation findRelation(String schema, String name) {
          return null;
        }

        @Override
        public Collection<Relation> listUserRelations() {
          return List.of();
        }
      };

  private static PostgresServer server;
  private static Connection connection;

  /** The SQL literals of the sample values, by type name. */
  private static final Map<String, List<String>> SAMPLES = new LinkedHashMap<>();

  @BeforeAll
  static void startServer() throws Exception {
    server = PostgresServer.startServer();
    server.executeSql(
        "CREATE DATABASE conformance TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C.UTF-8'");
    connection =
        DriverManager.getConnection(
            PostgresServer.buildUrl(server.getPort())
                .replaceFirst("(:\\d+/)\\w*", "$1conformance"));
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TIME ZONE '" + TIME_ZONE + "'");
    }
    for (String line : readLines("values.txt")) {
      String[] parts = line.split(": ", 2);
      Stream<String> literals =
          Stream.of(parts[1].split("\\|", -1)).map(text -> "'" + text.replace("'", "''") + "'");
      SAMPLES.put(
          parts[0],
          Stream.concat(literals, Stream.of("NULL"))
              .map(literal -> literal + "::" + parts[0])
              .toList());
    }
  }

  @AfterAll
  static void stopServer() throws Exception {
    connection.close();
    server.stopServer();
  }

  @Test
  void matchesListedExpressions() throws IOException {
    List<String> expressions = new ArrayList<>();
    for (String line : readLines("expressions.txt")) {
      String[] parts = line.split(" <- ", 2);
      for (String variant : parts[parts.length - 1].split("\\|", parts.length == 1 ? 1 : -1)) {
        expressions.add(parts[0].replace("@@", variant));
      }
    }
    assertThat(findDifferences(expressions, false)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "date_input",
        "interval_input",
        "zone_function",
        "date_template",
        "number_template",
        "regular_expression",
        "padded_expression"
      })
  void matchesRandomExpressions(String symbol) throws IOException {
    Grammar grammar =
        new Grammar(readLines("grammar.txt"), new Random(Long.getLong("grammar.seed", 1)));
    List<String> expressions =
        Stream.generate(() -> grammar.expandSymbol(symbol))
            .filter(expression -> expression.length() <= MAX_RANDOM_LENGTH)
            .limit(RANDOM_EXPRESSION_COUNT)
            .toList();
    assertThat(findDifferences(expressions, true)).isEmpty();
    assertThat(
            expressions.stream()
                .filter(expression -> !evaluate(expression).startsWith("error"))
                .count())
        .isGreaterThan(RANDOM_EXPRESSION_COUNT / 4);
  }

  @Test
  void readsEveryZoneNameAndAbbreviation() {
    String names =
        queryText(
            "(SELECT string_agg(name, ' ') FROM (SELECT abbrev FROM pg_timezone_abbrevs UNION SELECT name FROM pg_timezone_names WHERE name !~ '^posix|localtime|Factory') zones (name))");
    List<String> expressions = new ArrayList<>();
    for (String name : names.split(" ", -1)) {
      expressions.add("timestamptz '2022-01-15 12:00 %s'".formatted(name));
      expressions.add("timestamptz '2022-07-15 12:00+00' AT TIME ZONE '%s'".formatted(name));
    }
    assertThat(findDifferences(expressions, false)).isEmpty();
  }

  @Test
  void matchesRecordedResults() throws IOException {
    for (String line : readLines("recorded.txt")) {
      String[] parts = line.split(" => ", 2);
      assertThat(evaluate(parts[0])).as(parts[0]).isEqualTo(parts[1]);
    }
  }

  @Test
  void matchesEveryFunctionOnSampleValues() {
    Random random = new Random(1);
    Set<String> calls = new LinkedHashSet<>();
    for (FunctionSignature signature : FunctionRegistry.getSignatures()) {
      String types =
          signature.argumentTypes().stream()
              .map(TypeOids::getCatalogName)
              .collect(Collectors.joining(","));
      if (!types.isEmpty()
          && !INCOMPARABLE_SIGNATURE.matcher(signature.name() + "(" + types + ")").matches()) {
        IntStream.range(0, CALLS_PER_SIGNATURE)
            .forEach(_ -> calls.add(generateCall(signature, random)));
      }
    }
    calls.removeIf(UNCHECKED_CALL.asMatchPredicate().or(NUMERIC_POWER.asMatchPredicate()));
    assertThat(findDifferences(calls, true)).isEmpty();
  }

  @Test
  void matchesEveryCastAndComparisonOnSampleValues() {
    List<String> targets = new ArrayList<>(SAMPLES.keySet());
    targets.addAll(List.of("numeric(6,2)", "numeric(30,0)", "timestamp(0)"));
    List<String> expressions = new ArrayList<>();
    for (List<String> values : SAMPLES.values()) {
      for (String value : values) {
        targets.forEach(target -> expressions.add("(" + value + ")::" + target));
        values.forEach(
            other -> expressions.addAll(List.of(value + " = " + other, value + " < " + other)));
      }
    }
    assertThat(findDifferences(expressions, true)).isEmpty();
  }

  @Test
  void readsAndWritesPostgresqlBinaryFormats() {
    for (List<String> literals : SAMPLES.values()) {
      for (String literal : literals.subList(0, literals.size() - 1)) {
        Expression expression = analyzeExpression(literal);
        Object value = ExpressionEvaluator.evaluateConstant(expression, CONTEXT);
        String function =
            queryText(
                "(SELECT typsend FROM pg_type WHERE oid = "
                    + TypeOids.getOid(expression.type())
                    + ")");
        byte[] expected =
            HexFormat.of()
                .parseHex(queryText("encode(%s(%s), 'hex')".formatted(function, literal)));
        TypeCodec codec = TypeCodec.of(expression.type(), ZoneOffset.UTC);
        BinaryWriter output = new BinaryWriter();
        codec.formatBinary(value, output);
        assertThat(output.toByteArray()).as(literal).isEqualTo(expected);
        assertThat(codec.parseBinary(expected, 0, expected.length)).as(literal).isEqualTo(value);
      }
    }
  }

  private static String generateCall(FunctionSignature signature, Random random) {
    String elementType = List.of("int4", "numeric", "text").get(random.nextInt(3));
    List<DataType> types = new ArrayList<>(signature.argumentTypes());
    if (signature.isVariadic()) {
      types.add(types.getLast());
    }
    List<String> arguments = new ArrayList<>();
    for (DataType type : types) {
      String name =
          TypeOids.getCatalogName(type)
              .replace("unknown", elementType)
              .replaceFirst("_(.*)", "$1[]");
      List<String> values = SAMPLES.get(name);
      arguments.add("(" + values.get(random.nextInt(values.size())) + ")");
    }
    String name = signature.name();
    if (Character.isLetter(name.charAt(0))) {
      boolean isKeywordOnly = name.equals("greatest") || name.equals("least");
      return (isKeywordOnly ? name : '"' + name + '"') + "(" + String.join(", ", arguments) + ")";
    }
    return (arguments.size() == 1 ? "" : arguments.getFirst())
        + " "
        + name
        + " "
        + arguments.getLast();
  }

  /**
   * Lists the expressions whose results differ. A generated one may be refused as unsupported or
   * too large, and may fail with another code of the same class if it has several faults.
   */
  private static List<String> findDifferences(Collection<String> expressions, boolean isGenerated) {
    List<String> differences = new ArrayList<>();
    for (String expression : expressions) {
      String actual = evaluate(expression);
      if (isGenerated && (actual.equals("error 0A000") || actual.equals("error 54000"))) {
        continue;
      }
      String expected = evaluateInPostgresql(expression);
      boolean failsAlike =
          isGenerated && actual.startsWith("error 22") && expected.startsWith("error 22");
      if (!actual.equals(expected) && !failsAlike && !isSameDouble(actual, expected)) {
        differences.add(
            "%n%s: expected %.120s, actual %.120s".formatted(expression, expected, actual));
      }
    }
    return differences;
  }

  /** Allows for negative zero, and for the last digit in which mathematical libraries differ. */
  private static boolean isSameDouble(String actual, String expected) {
    Pattern number = Pattern.compile("float\\d (-?\\d.*)");
    Matcher actualMatch = number.matcher(actual);
    Matcher expectedMatch = number.matcher(expected);
    if (!actualMatch.matches()
        || !expectedMatch.matches()
        || !actual.regionMatches(0, expected, 0, 6)) {
      return false;
    }
    double actualValue = Double.parseDouble(actualMatch.group(1));
    double error = Math.abs(actualValue - Double.parseDouble(expectedMatch.group(1)));
    return error == 0 ? expected.endsWith(" -0") : error <= 2 * Math.ulp(actualValue);
  }

  private static Expression analyzeExpression(String sql) {
    Query query = Parser.parseQuery("SELECT " + sql);
    PlanNode root = ANALYZER.analyzeStatement(query, EMPTY_CATALOG, List.of()).root();
    return ((PlanNode.Project) root).expressions().getFirst();
  }

  private static String evaluate(String sql) {
    try {
      Expression expression = analyzeExpression(sql);
      Object value = ExpressionEvaluator.evaluateConstant(expression, CONTEXT);
      TypeCodec codec = TypeCodec.of(expression.type(), ZoneId.of(TIME_ZONE));
      return TypeOids.getCatalogName(expression.type())
          + " "
          + (value == null ? null : codec.formatText(value));
    } catch (DatabaseException failure) {
      return "error " + failure.getSqlState().getCode();
    } catch (RuntimeException failure) {
      return failure.toString();
    }
  }

  private static String evaluateInPostgresql(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet rows = statement.executeQuery("SELECT " + sql);
      rows.next();
      return rows.getMetaData().getColumnTypeName(1) + " " + rows.getString(1);
    } catch (SQLException failure) {
      return "error " + failure.getSQLState();
    }
  }

  private static String queryText(String sql) {
    return evaluateInPostgresql(sql).split(" ", 2)[1];
  }

  private static List<String> readLines(String name) throws IOException {
    try (InputStream input =
        FunctionConformanceTest.class.getResourceAsStream("/functions/" + name)) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .toList();
    }
  }
}

package io.lepanto.workload.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What differs between the systems that run the workload. Each peer gets the tuning it needs. */
public enum Dialect {
  LEPANTO,
  POSTGRESQL,
  CITUS,
  DUCKDB;

  private static final Pattern TABLE_DEFINITION =
      Pattern.compile(
          "(CREATE TABLE (\\w+) .*) DISTRIBUTED (?:REPLICATED|BY \\((\\w+)\\))", Pattern.DOTALL);

  /** DuckDB would index a primary key in vain, and its appender fails a CHECK on valid rows. */
  private static final Pattern CONSTRAINT =
      Pattern.compile(",\\s+PRIMARY KEY \\(.*\\)| PRIMARY KEY| CHECK \\(.*\\)");

  private static final Pattern OPEN_DRAW_SUBQUERY = Pattern.compile("\\(SELECT .* 'open'\\)");

  /** Citus cannot run the report's outer join unless these are replicated too. */
  private static final Set<String> CITUS_REFERENCE_TABLES =
      Set.of("draws", "retailers", "fraud_watch");

  private static final String BIT_COUNT_FUNCTION =
      """
      CREATE OR REPLACE FUNCTION bit_count(bigint) RETURNS bigint IMMUTABLE PARALLEL SAFE
      RETURN bit_count($1::bit(64))""";

  /** Citus refuses a subquery in the VALUES of an INSERT. */
  private static final String OPEN_DRAW_FUNCTION =
      """
      CREATE OR REPLACE FUNCTION find_open_draw(integer) RETURNS integer STABLE LANGUAGE sql
      AS $$ SELECT draw_id FROM draws WHERE draw_id = $1 AND status = 'open' $$""";

  public static List<String> getTableNames() {
    return matchTableDefinitions().stream().map(table -> table.group(2)).toList();
  }

  /** Returns the statements that create the workload's tables and functions. */
  public List<String> getSchemaStatements() {
    List<String> statements = new ArrayList<>();
    for (Matcher table : matchTableDefinitions()) {
      statements.add(
          switch (this) {
            case LEPANTO -> table.group();
            case POSTGRESQL, CITUS -> table.group(1);
            case DUCKDB -> CONSTRAINT.matcher(table.group(1)).replaceAll("");
          });
      if (this == CITUS) {
        statements.add(
            CITUS_REFERENCE_TABLES.contains(table.group(2))
                ? "SELECT create_reference_table('%s')".formatted(table.group(2))
                : "SELECT create_distributed_table('%s', '%s')"
                    .formatted(table.group(2), table.group(3)));
      }
    }
    if (isBasedOnPostgresql()) {
      statements.add(BIT_COUNT_FUNCTION);
    }
    if (this == CITUS) {
      statements.add(OPEN_DRAW_FUNCTION);
    }
    return statements;
  }

  /** Returns the statements that build indexes and statistics once the history is loaded. */
  public List<String> getPostLoadStatements() {
    if (!isBasedOnPostgresql()) {
      return List.of();
    }
    return List.of(
        "CREATE INDEX ON tickets USING brin (draw_id)",
        "CREATE INDEX ON purchases USING brin (draw_id)",
        "VACUUM ANALYZE " + String.join(", ", getTableNames()));
  }

  /** Whether sales may race with the close, which only serializable transactions make safe. */
  public boolean isSerializable() {
    return this != CITUS;
  }

  /** Returns the text of a purchase, whose statements travel in one round trip. */
  public String joinPurchaseStatements(List<String> statements) {
    String text = String.join(";\n", statements);
    if (this != CITUS) {
      return text;
    }
    return "BEGIN;\n%s;\nCOMMIT"
        .formatted(OPEN_DRAW_SUBQUERY.matcher(text).replaceFirst("find_open_draw(?)"));
  }

  /** Whether a failed purchase leaves a transaction block that needs a ROLLBACK. */
  public boolean usesTransactionBlocks() {
    return this == CITUS;
  }

  /** Returns the value of the start-up parameter {@code options}, or the empty string. */
  String getSessionOptions() {
    return switch (this) {
      case LEPANTO, DUCKDB -> "";
      case POSTGRESQL -> "-c default_transaction_isolation=serializable";
      case CITUS -> "-c citus.enable_repartition_joins=on -c citus.propagate_set_commands=local";
    };
  }

  public String getBeginReportStatement() {
    return switch (this) {
      case LEPANTO, DUCKDB -> "BEGIN";
      case POSTGRESQL -> "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE";
      case CITUS -> "BEGIN ISOLATION LEVEL REPEATABLE READ";
    };
  }

  /** Returns the planner settings to apply before the report's query {@code queryName}. */
  List<String> getQuerySettings(String queryName) {
    if (!isBasedOnPostgresql()) {
      return List.of();
    }
    // PostgreSQL's bigint hash folds the combinations into under a million values, which makes
    // this query's hash aggregation take minutes.
    boolean usesHashAggregation = !queryName.equals("repeated_combinations");
    return List.of("SET LOCAL enable_hashagg = " + usesHashAggregation);
  }

  private boolean isBasedOnPostgresql() {
    return this == POSTGRESQL || this == CITUS;
  }

  private static List<Matcher> matchTableDefinitions() {
    return WorkloadSql.getSchemaStatements().stream()
        .map(TABLE_DEFINITION::matcher)
        .filter(Matcher::matches)
        .toList();
  }
}

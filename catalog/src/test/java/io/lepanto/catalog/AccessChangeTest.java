package io.lepanto.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.catalog.security.ScramVerifier;
import io.lepanto.common.type.ByteString;
import io.lepanto.operator.function.FunctionRegistry;
import io.lepanto.sql.analyzer.AccessAnalyzer;
import io.lepanto.sql.analyzer.Analyzer;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.ast.AccessStatement;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.parser.Parser;
import io.lepanto.sql.security.AccessList;
import io.lepanto.sql.security.AccessPrinter;
import io.lepanto.sql.security.Privilege;
import io.lepanto.sql.security.RoleDescriptor;
import io.lepanto.sql.security.SecurityEntry;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which statements make cached plans stale, even on a node that misses their invalidation. */
final class AccessChangeTest {
  private static final String SET_UP =
      """
      CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY);
      CREATE ROLE readers; CREATE ROLE member IN ROLE readers;
      CREATE ROLE chief SUPERUSER IN ROLE readers; CREATE ROLE idle;
      GRANT SELECT ON a TO readers
      """;

  private final Analyzer analyzer = new Analyzer(FunctionRegistry.getSignatures());
  private final AtomicLong lastId = new AtomicLong(20_000);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "REVOKE SELECT ON a FROM readers | a",
        "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM readers | a",
        "REVOKE readers FROM member | a",
        "REVOKE readers FROM chief | a",
        "DROP ROLE member | a",
        "ALTER ROLE chief NOSUPERUSER | ab",
        "ALTER TABLE b OWNER TO member | b",
        "GRANT ALL ON a, b TO member | \"\"",
        "GRANT pg_read_all_data TO idle | \"\"",
        "ALTER ROLE member NOLOGIN PASSWORD 'new' | \"\"",
        "DROP ROLE idle | \"\""
      })
  void changesVersionsOfExactlyTheTablesOnWhichAPrivilegeIsLost(String sql, String expectedNames) {
    CatalogSnapshot before = applyStatements(CatalogSnapshot.EMPTY, SET_UP);
    CatalogSnapshot after = applyStatements(before, sql);
    assertThat(
            RelationVersion.listVersions(before.listUserRelations()).stream()
                .filter(version -> !after.containsVersions(List.of(version)))
                .map(RelationVersion::name)
                .collect(Collectors.joining()))
        .isEqualTo(expectedNames);
  }

  @Test
  void printsStatementsThatRecreateThePolicy() {
    String tables =
        "CREATE TABLE \"T t\" (id int PRIMARY KEY, \"C\" int); CREATE VIEW v AS SELECT 1 AS x";
    List<String> expected =
        formatPolicy(
            applyStatements(
                CatalogSnapshot.EMPTY,
                tables
                    + """
                    ; CREATE USER "Al ice" PASSWORD 'secret' IN ROLE pg_monitor; CREATE ROLE staff;
                    GRANT staff TO "Al ice"; GRANT CREATE ON SCHEMA public TO staff;
                    GRANT UPDATE ("C"), SELECT ON "T t" TO PUBLIC; ALTER VIEW v OWNER TO staff
                    """));
    assertThat(expected).hasSize(10).noneMatch(statement -> statement.contains("secret"));
    assertThat(
            formatPolicy(
                applyStatements(CatalogSnapshot.EMPTY, tables + ";" + String.join(";", expected))))
        .isEqualTo(expected);
  }

  @Test
  void readsPositionalFormat() {
    List<SecurityEntry> entries =
        List.of(
            new RoleDescriptor(1, "r", 2, false, true, "v", List.of(3L)),
            new AccessList("t", 4, 5, List.of(new AccessList.Grant(6, Privilege.CREATE, -1))));
    assertThat(
            Stream.of("01000201027204000101027601020106", "0102010274080a0102010c010e01")
                .map(
                    text ->
                        RelationCodec.decodeEntry(ByteString.wrap(HexFormat.of().parseHex(text)))))
        .isEqualTo(entries);
  }

  private static List<String> formatPolicy(CatalogSnapshot catalog) {
    return new AccessPrinter(catalog.getPolicy()).formatStatements(catalog.listUserRelations());
  }

  private CatalogSnapshot applyStatements(CatalogSnapshot initialCatalog, String sql) {
    CatalogSnapshot catalog = initialCatalog;
    for (var statement : Parser.parseStatements(sql)) {
      AnalyzedDefinition definition =
          statement instanceof AccessStatement access
              ? new AccessAnalyzer(
                      catalog,
                      catalog.getPolicy(),
                      RoleDescriptor.ADMINISTRATOR.id(),
                      lastId::incrementAndGet)
                  .analyzeStatement(access, ScramVerifier::encodePassword)
              : analyzer.analyzeDefinition(
                  (DefinitionStatement) statement, catalog, lastId::incrementAndGet);
      catalog =
          catalog
              .applyChanges(definition.changes())
              .applySecurityChanges(definition.securityChanges());
    }
    return catalog;
  }
}

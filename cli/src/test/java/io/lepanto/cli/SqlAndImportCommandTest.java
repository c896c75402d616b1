package io.lepanto.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.cli.cluster.ClusterSettings;
import io.lepanto.cli.cluster.LocalCluster;
import io.lepanto.server.ResourceLimits;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlAndImportCommandTest {
  private static final String EXPECTED_ROWS =
      "id,shop_name,opened_on,fee\n1,Café; Bar,2024-02-01,1234.50\n2,,2024-12-31,\n";

  @TempDir static Path directory;
  private static LocalCluster cluster;

  private record Outcome(int exitCode, String output, String messages) {}

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.startTemporaryCluster(
            directory,
            ClusterSettings.createOnFreePorts(
                2, new ResourceLimits(384, 0, 0, 100).withSuspicionTimeout(30_000)));
    runCommand(
        "sql",
        "CREATE TABLE shops (id integer PRIMARY KEY, shop_name text, opened_on date, fee numeric(8,2))");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void deleteRows() {
    assertThat(runCommand("sql", "DELETE FROM shops").exitCode()).isZero();
  }

  @Test
  void printsATableAndStopsAScriptAtItsFirstError() {
    Outcome outcome =
        runCommand(
            "sql",
            "INSERT INTO shops VALUES (1, 'a;b'); SELECT id, shop_name, fee FROM shops; SELECT 1 / 0; DELETE FROM shops");
    assertThat(outcome.exitCode()).isOne();
    assertThat(outcome.output())
        .isEqualTo("id | shop_name | fee\n-- | --------- | ---\n1  | a;b       |\n(1 row)\n");
    assertThat(outcome.messages()).contains("INSERT 1", "division by zero", "22012");
    assertThat(listRows()).contains("a;b");
  }

  @Test
  void importsAWindowsSpreadsheet() throws IOException {
    String text =
        "\ufeffShops;;;;\r\n\r\nFEE;Id;Shop Name;Opened-On;\r\n1.234,50; 1 ;\"Café; Bar\";01.02.2024;\r\n;;;;\r\n;2;;31.12.2024;\r\n";
    assertThat(importText(text, UTF_8, "--date-order", "dmy").output()).contains("Imported 2 rows");
    assertThat(listRows()).isEqualTo(EXPECTED_ROWS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Thu 01/02/2024",
        "Thursday, 1.2.24",
        "09:30 01-02-2024",
        "01 02 2024",
        "1/2/2024 9:30"
      })
  void appliesTheDateOrderWhereverTheDateStands(String cell) throws IOException {
    importText("id;opened_on\n1;" + cell + "\n", UTF_8, "--date-order", "dmy");
    assertThat(listRows()).endsWith("\n1,,2024-02-01,\n");
  }

  @Test
  void readsAnAmbiguousNumberLikeTheOthersOfItsColumn() throws IOException {
    String text = "id,fee\n1,3.750\n2,\"0,5\"\n";
    assertThat(importText(text + "3,0.5\n", UTF_8).messages()).contains("\"3.750\" is ambiguous");
    importText(text, UTF_8);
    assertThat(listRows()).endsWith("\n1,,,3750.00\n2,,,0.50\n");
  }

  @Test
  void importsAnotherEncodingOnlyWhenItIsNamed() throws IOException {
    String text = EXPECTED_ROWS.replace(',', '\t');
    assertThat(importText(text, ISO_8859_1).messages())
        .contains("line 2, column shop_name", "--encoding");
    importText(text, ISO_8859_1, "--encoding", "windows-1252");
    assertThat(listRows()).isEqualTo(EXPECTED_ROWS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '\'',
      textBlock =
          """
          2;b;01/02/2024;1    | line 4, column opened_on: the date "01/02/2024" is ambiguous
          2;b;2024-02-01;1,234 | line 4, column fee: the number "1,234" is ambiguous
          2;b;45323.125;1     | line 4, column opened_on: the date "45323.125" has no known format
          2;b;2024-02-30;1    | line 4, column opened_on: date/time field value out of range
          2,5;b;2024-02-01;1  | line 4, column id: invalid input syntax for type integer
          2;b\0c;;            | line 4, column shop_name: the text has a NUL character
          2;b                 | line 4 ends before column "opened_on"
          2;b;;;x             | line 4: cell 5, "x", has no column name
          2;"b;;1             | line 4
          1;b;;               | duplicate key
          """)
  void refusesABadRowByNameAndAppliesNothing(String row, String expectedMessage)
      throws IOException {
    Outcome outcome = importText("id;shop_name;opened_on;fee\n1;a;;\n\n" + row + "\n", UTF_8);
    assertThat(outcome.exitCode()).isOne();
    assertThat(outcome.messages()).contains(expectedMessage);
    assertThat(listRows()).hasLineCount(1);
  }

  @Test
  void skipsUnknownColumnsOnlyOnRequest() throws IOException {
    assertThat(importText("id,note\n1,x\n", UTF_8).messages()).contains("has no column \"note\"");
    assertThat(importText("id,note\n1,x\n", UTF_8, "--ignore-unknown-columns").exitCode()).isZero();
    assertThat(listRows()).endsWith("\n1,,,\n");
  }

  private static String listRows() {
    return runCommand("sql", "--format", "csv", "SELECT * FROM shops ORDER BY id").output();
  }

  private static Outcome importText(String text, Charset encoding, String... options)
      throws IOException {
    Path file = Files.writeString(directory.resolve("shops.csv"), text, encoding);
    return runCommand(
        Stream.concat(Stream.of("import", file.toString(), "--table", "shops"), Stream.of(options))
            .toArray(String[]::new));
  }

  private static Outcome runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter messages = new StringWriter();
    Stream<String> target =
        Stream.of(
            "--url", cluster.getJdbcUrl(), "--password-file", cluster.getPasswordFile().toString());
    int exitCode =
        LepantoCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(messages, true))
            .execute(Stream.concat(Stream.of(arguments), target).toArray(String[]::new));
    return new Outcome(exitCode, output.toString(), messages.toString());
  }
}

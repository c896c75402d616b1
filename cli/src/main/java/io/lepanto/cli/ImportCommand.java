package io.lepanto.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.cli.option.ConnectionOptions;
import io.lepanto.cli.spreadsheet.ImportOptions;
import io.lepanto.cli.spreadsheet.TableImport;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lepanto import}. */
@Command(
    name = "import",
    description = "Add the rows of a CSV file, as a spreadsheet saves it, to a table: all or none.")
final class ImportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A file whose header row names the columns.")
  Path file = Path.of("");

  @Option(
      names = "--table",
      paramLabel = "NAME",
      required = true,
      description = "An existing table, as in SQL.")
  String table = "";

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Of a file without a byte-order mark, such as windows-1252. Default: UTF-8.")
  Charset encoding = UTF_8;

  @Option(
      names = "--date-order",
      paramLabel = "ORDER",
      description = "dmy or mdy: how to read a date such as 01/02/2024.")
  ImportOptions.@Nullable DateOrder dateOrder;

  @Option(
      names = "--decimal-separator",
      paramLabel = "NAME",
      description = "point or comma: how to read a number such as 1,234.")
  ImportOptions.@Nullable DecimalSeparator decimalSeparator;

  @Option(
      names = "--ignore-unknown-columns",
      description = "Skip the file's columns that the table lacks.")
  boolean ignoresUnknownColumns;

  @Mixin ConnectionOptions target = new ConnectionOptions();

  @SuppressWarnings("NullAway.Init") // picocli injects it.
  @Spec
  CommandSpec command;

  @Override
  public Integer call() throws IOException, SQLException {
    ImportOptions options =
        new ImportOptions(encoding, dateOrder, decimalSeparator, ignoresUnknownColumns);
    try (Connection connection = target.openConnection()) {
      command
          .commandLine()
          .getOut()
          .println(new TableImport(connection, table, file, options).importRows());
    }
    return ExitCode.OK;
  }
}

package io.lepanto.cli.spreadsheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.lepanto.workload.load.Progress;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.wrapped.ProgressBarWrappedInputStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;
import org.postgresql.util.PSQLException;

/** Streams one file into one table as a single COPY, so that it applies entirely or not at all. */
public final class TableImport {
  private static final Pattern COPY_LINE = Pattern.compile(", line (\\d+)(, column [^:]*)?");

  private final Connection connection;
  private final String table;
  private final Path file;
  private final ImportOptions options;
  private final List<String> columnNames = new ArrayList<>();
  private final List<Integer> columnTypes = new ArrayList<>();

  /** The index of the table's column for each imported cell index. */
  private final Map<Integer, Integer> columnsByCell = new LinkedHashMap<>();

  /** The file's line number minus COPY's, from each COPY line at which that changes. */
  private final TreeMap<Long, Long> lineOffsets = new TreeMap<>(Map.of(0L, 0L));

  public TableImport(Connection connection, String table, Path file, ImportOptions options) {
    this.connection = connection;
    this.table = table;
    this.file = file;
    this.options = options;
  }

  /** Imports the file and returns a summary, or throws {@link ImportException} for a bad file. */
  public String importRows() throws IOException, SQLException {
    if (!Files.isRegularFile(file)) {
      throw new ImportException(file + " is not a regular file");
    }
    readColumns();
    try {
      SheetLayout layout = SheetLayout.detect(file, options, columnNames);
      matchColumns(layout);
      return "Imported %d rows into %s, below the header in line %d"
          .formatted(copyRows(layout), table, layout.headerLine());
    } catch (CsvParseException failure) {
      throw new ImportException(
          failure.getMessage()
              + (failure.getCause() == null ? "" : ": " + failure.getCause().getMessage()));
    } catch (PSQLException failure) {
      throw translateLine(failure);
    }
  }

  private void readColumns() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSetMetaData columns =
          statement.executeQuery("SELECT * FROM " + table + " LIMIT 0").getMetaData();
      for (int column = 1; column <= columns.getColumnCount(); column++) {
        columnNames.add(columns.getColumnLabel(column));
        columnTypes.add(columns.getColumnType(column));
      }
    }
  }

  private void matchColumns(SheetLayout layout) {
    for (int cellIndex = 0; cellIndex < layout.header().size(); cellIndex++) {
      String title = layout.header().get(cellIndex);
      int columnIndex = SheetLayout.findColumn(title, columnNames);
      if (columnsByCell.containsValue(columnIndex)) {
        throw new ImportException(
            "line %d names column \"%s\" twice".formatted(layout.headerLine(), title));
      } else if (columnIndex >= 0) {
        columnsByCell.put(cellIndex, columnIndex);
      } else if (!title.isEmpty() && !options.ignoresUnknownColumns()) {
        throw new ImportException(
            "line %d: table %s has no column \"%s\", only %s; rename it or give --ignore-unknown-columns"
                .formatted(layout.headerLine(), table, title, String.join(", ", columnNames)));
      }
    }
  }

  private long copyRows(SheetLayout layout) throws IOException, SQLException {
    PGConnection server = connection.unwrap(PGConnection.class);
    StringJoiner sql = new StringJoiner(", ", "COPY " + table + " (", ") FROM STDIN");
    for (int columnIndex : columnsByCell.values()) {
      sql.add(server.escapeIdentifier(columnNames.get(columnIndex)));
    }
    PGCopyOutputStream copy = new PGCopyOutputStream(server, sql.toString());
    try (ProgressBar bar = Progress.startBar("Bytes", Files.size(file));
        InputStream input = new ProgressBarWrappedInputStream(Files.newInputStream(file), bar);
        CsvReader<CsvRecord> reader =
            SheetLayout.createReader(layout.delimiter()).ofCsvRecord(input, options.encoding())) {
      writeRows(reader, layout, copy);
      return copy.endCopy();
    } catch (IOException failure) {
      if (failure.getCause() instanceof SQLException serverError) {
        throw serverError;
      }
      throw failure;
    } finally {
      if (copy.isActive()) {
        copy.cancelCopy();
      }
    }
  }

  private void writeRows(CsvReader<CsvRecord> reader, SheetLayout layout, OutputStream copy)
      throws IOException {
    CellConverter converter =
        new CellConverter(options, layout.delimiter(), () -> readSeparatorEvidence(layout));
    long copyLine = 0;
    for (CsvRecord row : reader) {
      long line = row.getStartingLineNumber();
      List<String> cells = SheetLayout.stripCells(row);
      if (line > layout.headerLine()
          && !cells.equals(layout.header())
          && !cells.stream().allMatch(String::isEmpty)) {
        copyLine++;
        if (lineOffsets.lastEntry().getValue() != line - copyLine) {
          lineOffsets.put(copyLine, line - copyLine);
        }
        checkCellCount(cells, layout, line);
        copy.write(convertRow(cells, converter, line).getBytes(UTF_8));
      }
    }
  }

  private SeparatorEvidence readSeparatorEvidence(SheetLayout layout) {
    SeparatorEvidence evidence = new SeparatorEvidence();
    try (CsvReader<CsvRecord> reader =
        SheetLayout.createReader(layout.delimiter()).ofCsvRecord(file, options.encoding())) {
      for (CsvRecord row : reader) {
        columnsByCell.forEach(
            (cellIndex, columnIndex) -> {
              if (row.getStartingLineNumber() > layout.headerLine()
                  && cellIndex < row.getFieldCount()
                  && CellConverter.isNumberType(columnTypes.get(columnIndex))) {
                evidence.addNumber(cellIndex, CellConverter.stripSpaces(row.getField(cellIndex)));
              }
            });
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return evidence;
  }

  private void checkCellCount(List<String> cells, SheetLayout layout, long line) {
    List<String> header = layout.header();
    for (int index = 0; index < Math.max(cells.size(), header.size()); index++) {
      boolean hasTitle = index < header.size() && !header.get(index).isEmpty();
      if (index >= cells.size() && hasTitle) {
        throw new ImportException(
            "line %d ends before column \"%s\"".formatted(line, header.get(index)));
      }
      boolean isIgnored = index < header.size() && options.ignoresUnknownColumns();
      if (index < cells.size() && !hasTitle && !isIgnored && !cells.get(index).isEmpty()) {
        throw new ImportException(
            "line %d: cell %d, \"%s\", has no column name in the header"
                .formatted(line, index + 1, cells.get(index)));
      }
    }
  }

  /** Returns a line of COPY's text format. */
  private String convertRow(List<String> cells, CellConverter converter, long line) {
    StringJoiner text = new StringJoiner("\t", "", "\n");
    columnsByCell.forEach(
        (cellIndex, columnIndex) -> {
          String cell = cells.get(cellIndex);
          try {
            text.add(
                cell.isEmpty()
                    ? "\\N"
                    : escapeValue(
                        converter.convertCell(cell, cellIndex, columnTypes.get(columnIndex))));
          } catch (ImportException failure) {
            throw new ImportException(
                "line %d, column %s: %s"
                    .formatted(line, columnNames.get(columnIndex), failure.getMessage()));
          }
        });
    return text.toString();
  }

  private static String escapeValue(String value) {
    return value.replace("\\", "\\\\").replace("\t", "\\t").replaceAll("\r\n?|\n", "\\\\n");
  }

  /** Makes an error that names a line of the COPY name the file's line instead. */
  private SQLException translateLine(PSQLException failure) {
    var report = failure.getServerErrorMessage();
    Matcher position = COPY_LINE.matcher(report == null ? "" : String.valueOf(report.getWhere()));
    if (report == null || !position.find()) {
      return failure;
    }
    long copyLine = Long.parseLong(position.group(1));
    long line = copyLine + requireNonNull(lineOffsets.floorEntry(copyLine)).getValue();
    return new SQLException(
        "line %d%s: %s%s"
            .formatted(
                line,
                Objects.requireNonNullElse(position.group(2), ""),
                report.getMessage(),
                report.getDetail() == null ? "" : ". " + report.getDetail()),
        failure.getSQLState(),
        failure);
  }
}

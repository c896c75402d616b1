package io.lepanto.cli.spreadsheet;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Where a file's header is and how its cells are separated.
 *
 * @param header the cells of the header row, without surrounding spaces
 */
record SheetLayout(char delimiter, long headerLine, List<String> header) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_TITLE_ROWS = 20;

  /** Chooses the delimiter and the early row under which most cells name one of the columns. */
  static SheetLayout detect(Path file, ImportOptions options, List<String> columnNames)
      throws IOException {
    SheetLayout best = null;
    long bestCount = 0;
    for (char delimiter : DELIMITERS) {
      for (CsvRecord row : readLeadingRows(file, options, delimiter)) {
        List<String> cells = stripCells(row);
        long count = cells.stream().filter(cell -> findColumn(cell, columnNames) >= 0).count();
        if (count > bestCount) {
          best = new SheetLayout(delimiter, row.getStartingLineNumber(), cells);
          bestCount = count;
        }
      }
    }
    if (best == null) {
      throw new ImportException(
          "none of the first rows is a header that names columns of the table (%s); the file must be CSV in %s, or give --encoding"
              .formatted(String.join(", ", columnNames), options.encoding()));
    }
    return best;
  }

  /**
   * Returns the rows that may be the header, up to the first that {@code delimiter} cannot parse.
   */
  private static List<CsvRecord> readLeadingRows(Path file, ImportOptions options, char delimiter)
      throws IOException {
    List<CsvRecord> rows = new ArrayList<>();
    try (CsvReader<CsvRecord> reader =
        createReader(delimiter).ofCsvRecord(file, options.encoding())) {
      reader.stream().limit(MAX_TITLE_ROWS + 1).forEachOrdered(rows::add);
      return rows;
    } catch (CsvParseException _) {
      return rows;
    }
  }

  /** Returns a reader that leaves the number of cells unchecked. */
  static CsvReader.CsvReaderBuilder createReader(char delimiter) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .detectBomHeader(true)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .trimWhitespacesAroundQuotes(delimiter != '\t');
  }

  static List<String> stripCells(CsvRecord row) {
    return row.getFields().stream().map(CellConverter::stripSpaces).toList();
  }

  /** Returns the index of the column that {@code title} names, ignoring case and punctuation. */
  static int findColumn(String title, List<String> columnNames) {
    int exactIndex = columnNames.indexOf(title);
    return exactIndex >= 0 || title.isEmpty()
        ? exactIndex
        : columnNames.stream()
            .map(SheetLayout::normalizeName)
            .toList()
            .indexOf(normalizeName(title));
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
  }
}

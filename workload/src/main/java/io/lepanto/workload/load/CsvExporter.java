package io.lepanto.workload.load;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.lepanto.workload.data.BlockRange;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.GeneratedTable;
import io.lepanto.workload.data.RowWriter;
import io.lepanto.workload.data.Timestamps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongConsumer;

/** Writes the rows that {@link Loader} loads as {@code TABLE.csv} files with a header line. */
public final class CsvExporter {
  private static final int BLOCKS_PER_PROGRESS_STEP = 64;

  private CsvExporter() {}

  /** Reports the number of tickets written to {@code progress}. Existing files are replaced. */
  public static void exportTables(Dataset dataset, Path outputDirectory, LongConsumer progress)
      throws IOException {
    Files.createDirectories(outputDirectory);
    for (GeneratedTable table : GeneratedTable.values()) {
      Path file = outputDirectory.resolve(table.getTableName() + ".csv");
      try (CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file)) {
        csv.writeRecord(table.getColumnNames());
        RowWriter writer = new CsvRowWriter(csv, new ArrayList<>());
        if (table != GeneratedTable.TICKETS) {
          table.writeRows(dataset, dataset.getAllBlocks(), writer);
          continue;
        }
        for (BlockRange blocks : dataset.getAllBlocks().splitRange(BLOCKS_PER_PROGRESS_STEP)) {
          table.writeRows(dataset, blocks, writer);
          progress.accept(dataset.countTickets(blocks));
        }
      }
    }
  }

  private record CsvRowWriter(CsvWriter csv, List<String> fields) implements RowWriter {
    @Override
    public void beginRow() {
      fields.clear();
    }

    @Override
    public void writeNull() {
      fields.add("");
    }

    @Override
    public void writeBigint(long value) {
      fields.add(Long.toString(value));
    }

    @Override
    public void writeText(String value) {
      fields.add(value);
    }

    @Override
    public void writeBytes(byte[] value) {
      fields.add("\\x" + HexFormat.of().formatHex(value));
    }

    @Override
    public void writeDate(LocalDate value) {
      fields.add(value.toString());
    }

    @Override
    public void writeTimestamp(long epochMicros) {
      fields.add(
          DateTimeFormatter.ISO_LOCAL_DATE_TIME
              .format(Timestamps.convertToDateTime(epochMicros))
              .replace('T', ' '));
    }

    @Override
    public void endRow() {
      csv.writeRecord(fields);
    }
  }
}

package io.lepanto.session.backup;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskUse;
import io.lepanto.common.io.FileModes;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.SessionZone;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.session.copy.CopyFormat;
import io.lepanto.session.copy.CopyOptions;
import io.lepanto.session.copy.RowEncoder;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.parser.Identifiers;
import io.lepanto.sql.parser.Parser;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.MorselQueue;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.ScanCursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Writes slices of one table of a fragment to a new file, in PostgreSQL's binary COPY format. */
final class TableExporter {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Bounds the dirty data that a sync of the write-ahead log on the same disk can wait for. */
  private static final int SYNC_INTERVAL_BYTES = 2 << 20;

  private final TableDescriptor table;
  private final Path file;
  private final Disk nodeDisk;
  private final int[] columnIndexes;
  private final RowEncoder encoder;
  private final RowBatch batch;
  private final BinaryWriter buffer = new BinaryWriter(2 * BUFFER_BYTES);
  private final CRC32C checksum = new CRC32C();
  private int partRowCount = 1;
  private long rowCount;
  private long byteCount;
  private long syncedByteCount;

  TableExporter(TableDescriptor table, Path file, Disk nodeDisk) {
    this.file = file;
    this.nodeDisk = nodeDisk;
    this.table = table;
    columnIndexes =
        IntStream.range(0, table.columns().size())
            .filter(index -> !table.columns().get(index).isHidden())
            .toArray();
    List<ColumnDescriptor> columns =
        Arrays.stream(columnIndexes).mapToObj(table.columns()::get).toList();
    List<String> names = columns.stream().map(ColumnDescriptor::name).toList();
    List<DataType> types = columns.stream().map(ColumnDescriptor::type).toList();
    CopyOptions options = CopyOptions.parseOptions(createCopy(table.name()), names);
    encoder = new CopyFormat(options, names, types, SessionZone.UTC).createEncoder();
    batch = RowBatch.create(types.stream().map(DataType::getRepresentation).toList());
  }

  /** Returns the statement that loads a file of this class. */
  static Statement.Copy createCopy(String tableName) {
    String sql =
        "COPY public.%s FROM STDIN (FORMAT binary)"
            .formatted(Identifiers.quoteIdentifier(tableName));
    return (Statement.Copy) Parser.parseStatements(sql).getFirst();
  }

  /** Creates the file, makes it durable, and reads it back. */
  DataFileSummary exportRows(ReadView view, int sliceMask) {
    try (FileChannel channel =
            FileModes.openChannel(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        MorselQueue morsels =
            view.openQueue(
                view.planScan(table.schema().tableId(), sliceMask, ScanConstraint.ALL_ROWS))) {
      encoder.encodeHeader(buffer);
      ScanCursor cursor = view.createCursor();
      for (Morsel morsel; (morsel = morsels.pollMorsel()) != null; ) {
        cursor.openMorsel(morsel);
        for (int count = cursor.nextBatch(); count > 0; count = cursor.nextBatch()) {
          writeBatch(cursor, count, channel);
        }
      }
      encoder.encodeTrailer(buffer);
      flushBuffer(channel);
      channel.force(true);
    } catch (IOException e) {
      throw DataFileReader.createIoError("write", file, e);
    }
    DataFileSummary summary =
        new DataFileSummary(rowCount, byteCount, DataFileReader.formatChecksum(checksum));
    DataFileReader.verifyFile(file, summary);
    return summary;
  }

  /** Reads the cursor's batch in parts of about {@link #BUFFER_BYTES}, since rows may be wide. */
  private void writeBatch(ScanCursor cursor, int count, FileChannel channel) throws IOException {
    for (int start = 0; start < count; start += batch.getRowCount()) {
      int[] selection = IntStream.range(start, Math.min(count, start + partRowCount)).toArray();
      for (int index = 0; index < columnIndexes.length; index++) {
        cursor.readSelected(
            columnIndexes[index], selection, selection.length, batch.getColumn(index));
      }
      batch.setRowCount(selection.length);
      long startBytes = byteCount + buffer.getSize();
      for (int rowIndex = 0; rowIndex < selection.length; rowIndex++) {
        encoder.encodeRow(batch, rowIndex, buffer);
        if (buffer.getSize() >= BUFFER_BYTES) {
          flushBuffer(channel);
        }
      }
      long rowBytes = (byteCount + buffer.getSize() - startBytes) / selection.length;
      partRowCount =
          Math.clamp(
              BUFFER_BYTES / rowBytes, 1, Math.min(2 * partRowCount, RowBatch.TARGET_ROW_COUNT));
    }
    rowCount += count;
  }

  private void flushBuffer(FileChannel channel) throws IOException {
    WorkMeter.runCheckpoint();
    checksum.update(buffer.getBuffer(), 0, buffer.getSize());
    ByteBuffer bytes = ByteBuffer.wrap(buffer.getBuffer(), 0, buffer.getSize());
    while (bytes.hasRemaining()) {
      byteCount += channel.write(bytes);
    }
    buffer.truncate(0);
    if (byteCount - syncedByteCount >= SYNC_INTERVAL_BYTES) {
      channel.force(false);
      checkSpace();
      syncedByteCount = byteCount;
    }
  }

  /** Fails with 53100, and deletes the file, if it may be taking the reserve of the node's disk. */
  private void checkSpace() throws IOException {
    long availableBytes = file.toFile().getUsableSpace();
    long reservedBytes = DiskUse.BULK_WRITE.getReservedBytes(nodeDisk);
    if (availableBytes < reservedBytes && !DiskUse.BULK_WRITE.hasSpace(nodeDisk)) {
      Files.delete(file);
      throw new DatabaseException(
          SqlState.DISK_FULL,
          "not enough disk space for backup file %s: availableBytes=%d, reservedBytes=%d"
              .formatted(file, availableBytes, reservedBytes));
    }
  }
}

package io.lepanto.storage.engine;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.io.IoPriority;
import io.lepanto.common.table.TableSchema;
import io.lepanto.storage.SchemaCodec;
import io.lepanto.storage.file.FileDescription;
import io.lepanto.storage.file.FileFormat;
import io.lepanto.storage.file.StoreDirectory;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The root of a checkpoint, which is replaced atomically. It never lists memtables or tombstones.
 *
 * <pre>
 * file    = envelope of: logIndex horizon lastCommitTimestamp attachment:bytes file* table* staged*
 * file    = fileId:i64 size crc32c:i32 isLogFile:u8
 * table   = schema dropTimestamp segment*
 * segment = fileId:i64 commitTimestamp deleteFileId:i64
 * staged  = stagedId:i64 fileId:i64 isComplete:u8
 * </pre>
 *
 * Other numbers are varints, and each list starts with its length.
 */
record Manifest(
    Header header, List<FileDescription> files, List<Table> tables, List<Staged> stagedSegments) {
  static final String FILE_NAME = "MANIFEST";
  static final long NO_FILE = 0;

  static final Manifest EMPTY =
      new Manifest(new Header(0, 0, 0, new byte[0]), List.of(), List.of(), List.of());

  record Header(long logIndex, long horizon, long lastCommitTimestamp, byte[] attachment) {}

  record Table(TableSchema schema, long dropTimestamp, List<SegmentEntry> segments) {}

  /** A segment; {@code deleteFileId} is {@link #NO_FILE} if none of its rows is deleted. */
  record SegmentEntry(long fileId, long commitTimestamp, long deleteFileId) {}

  /** A staged segment, or the chunks that have arrived so far. */
  record Staged(long stagedId, long fileId, boolean isComplete) {}

  /** Reads and verifies the manifest of {@code directory}, which must exist. */
  static Manifest readFile(StoreDirectory directory) {
    String path = directory.resolveName(FILE_NAME);
    if (!directory.getDisk().exists(path)) {
      throw FileFormat.createDamageError(path, "it does not exist");
    }
    byte[] content = directory.getDisk().readFile(path, IoPriority.BACKGROUND);
    BinaryReader reader = FileFormat.MANIFEST.decodeEnvelope(content, path);
    return new Manifest(
        new Header(
            reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readBytes()),
        readList(reader, () -> FileDescription.read(reader)),
        readList(reader, () -> readTable(reader)),
        readList(
            reader, () -> new Staged(reader.readLong(), reader.readLong(), reader.readBoolean())));
  }

  /** Atomically replaces the manifest of {@code directory}, and returns the file's content. */
  byte[] writeFile(StoreDirectory directory) {
    byte[] content = FileFormat.MANIFEST.encodeEnvelope(this::writePayload);
    directory
        .getDisk()
        .replaceFile(directory.resolveName(FILE_NAME), content, IoPriority.BACKGROUND);
    return content;
  }

  List<String> getFileNames() {
    return files.stream().map(file -> FileDescription.formatName(file.fileId())).toList();
  }

  private static Table readTable(BinaryReader reader) {
    return new Table(
        SchemaCodec.readSchema(reader),
        reader.readVarLong(),
        readList(
            reader,
            () -> new SegmentEntry(reader.readLong(), reader.readVarLong(), reader.readLong())));
  }

  private static <T> List<T> readList(BinaryReader reader, Supplier<T> elementReader) {
    return Stream.generate(elementReader).limit(reader.readVarInt()).toList();
  }

  private void writePayload(BinaryWriter writer) {
    writer.writeVarLong(header.logIndex());
    writer.writeVarLong(header.horizon());
    writer.writeVarLong(header.lastCommitTimestamp());
    writer.writeBytes(header.attachment());
    writer.writeVarInt(files.size());
    files.forEach(file -> file.write(writer));
    writer.writeVarInt(tables.size());
    for (Table table : tables) {
      SchemaCodec.writeSchema(writer, table.schema());
      writer.writeVarLong(table.dropTimestamp());
      writer.writeVarInt(table.segments().size());
      for (SegmentEntry segment : table.segments()) {
        writer.writeLong(segment.fileId());
        writer.writeVarLong(segment.commitTimestamp());
        writer.writeLong(segment.deleteFileId());
      }
    }
    writer.writeVarInt(stagedSegments.size());
    for (Staged staged : stagedSegments) {
      writer.writeLong(staged.stagedId());
      writer.writeLong(staged.fileId());
      writer.writeBoolean(staged.isComplete());
    }
  }
}

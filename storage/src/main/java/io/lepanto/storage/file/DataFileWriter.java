package io.lepanto.storage.file;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Writes a new {@link DataFile} sequentially. Its methods block. */
public final class DataFileWriter {
  /** The most that one sync writes, which bounds how long it can delay a sync of the log. */
  public static final int SYNC_BYTES = 1 << 20;

  private final StoreDirectory directory;
  private final long fileId;
  private final DiskFile output;
  private final CRC32C checksum = new CRC32C();
  private long size;

  public DataFileWriter(StoreDirectory directory) {
    this.directory = directory;
    fileId = directory.generateFileId();
    output = directory.getDisk().createFile(directory.resolveFileId(fileId));
  }

  /** Writes a synced file that holds {@code content}. A failure leaves no file. */
  public static DataFile writeFile(StoreDirectory directory, byte[] content) {
    DataFileWriter writer = new DataFileWriter(directory);
    try {
      writer.appendBytes(content, content.length);
      return writer.finishFile();
    } catch (DatabaseException failure) {
      writer.abandonFile();
      throw failure;
    }
  }

  /** Writes and syncs {@code data[0, length)} at {@code position}, a piece at a time. */
  static void writeDurably(DiskFile file, long position, byte[] data, int length) {
    for (int offset = 0; offset < length; offset += SYNC_BYTES) {
      ByteBuffer piece = ByteBuffer.wrap(data, offset, Math.min(SYNC_BYTES, length - offset));
      file.write(position + offset, piece, IoPriority.BACKGROUND);
      file.sync();
    }
  }

  public long getSize() {
    return size;
  }

  /** Appends and syncs {@code data[0, length)}. */
  public void appendBytes(byte[] data, int length) {
    writeDurably(output, size, data, length);
    checksum.update(data, 0, length);
    size += length;
  }

  /** Opens the complete file for reading. Its directory is not synced. */
  public DataFile finishFile() {
    output.close();
    return DataFile.open(
        directory, new FileDescription(fileId, size, (int) checksum.getValue(), false));
  }

  /** Closes the unfinished file and leaves its deletion to the next recovery. */
  public void closeFile() {
    output.close();
  }

  public void abandonFile() {
    closeFile();
    directory.getDisk().deletePath(directory.resolveFileId(fileId));
  }
}

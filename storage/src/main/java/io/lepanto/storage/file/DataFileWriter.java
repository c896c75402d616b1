package io.lepanto.storage.file;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Writes a new {@link DataFile} sequentially. Its methods block. */
public final class DataFileWriter {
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

  public void appendBytes(byte[] data, int length) {
    output.write(size, ByteBuffer.wrap(data, 0, length), IoPriority.BACKGROUND);
    checksum.update(data, 0, length);
    size += length;
  }

  /** Syncs the file, but not its directory, and opens it for reading. */
  public DataFile finishFile() {
    output.sync();
    output.close();
    return DataFile.open(directory, new FileDescription(fileId, size, (int) checksum.getValue()));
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

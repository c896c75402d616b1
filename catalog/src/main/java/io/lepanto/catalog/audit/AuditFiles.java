package io.lepanto.catalog.audit;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.io.Disk;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.DiskUse;
import io.lepanto.common.io.IoPriority;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The numbered files that hold one node's records of one category. When the last is full, a new one
 * replaces the oldest. One thread writes, and any may read. Methods block.
 */
final class AuditFiles {
  static final int FILE_COUNT = 8;

  /** Longer than any line. */
  private static final int PAGE_BYTES = 1 << 20;

  private static final byte LINE_END = '\n';

  /** A position in a log. */
  record Cursor(long fileNumber, long offset) {
    static final Cursor START = new Cursor(0, 0);
  }

  /** Whole lines, and the position after them. Only the end of the log has no bytes. */
  record Page(byte[] lines, Cursor next) {}

  private final Disk disk;
  private final String directory;
  private @Nullable DiskFile file;
  private long size;
  private boolean isDirty;

  AuditFiles(Disk disk, int nodeId, AuditCategory category) {
    this.disk = disk;
    directory = "audit/node-%d/%s".formatted(nodeId, category.getName());
  }

  void appendLines(byte[] lines, long maxFileBytes) {
    try {
      DiskUse.PURGE.checkSpace(disk, lines.length);
      if (file == null || size + lines.length > maxFileBytes) {
        syncFile();
        closeFile();
        file = openFile(maxFileBytes - lines.length);
      }
      file.write(size, ByteBuffer.wrap(lines), IoPriority.FOREGROUND);
      size += lines.length;
      isDirty = true;
    } catch (DatabaseException error) {
      closeFile();
      throw error;
    }
  }

  void syncFile() {
    if (file != null && isDirty) {
      isDirty = false;
      file.sync();
    }
  }

  void closeFile() {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  Page readPage(Cursor cursor) {
    for (long number : listFileNumbers()) {
      if (number < cursor.fileNumber()) {
        continue;
      }
      long offset = number == cursor.fileNumber() ? cursor.offset() : 0;
      try (DiskFile source = disk.openFile(formatPath(number))) {
        byte[] bytes = new byte[Math.clamp(source.getSize() - offset, 0, PAGE_BYTES)];
        if (bytes.length > 0) {
          source.read(offset, ByteBuffer.wrap(bytes), IoPriority.QUERY);
          int length = bytes.length;
          while (length > 0 && bytes[length - 1] != LINE_END) {
            length--;
          }
          length = length == 0 ? bytes.length : length;
          return new Page(Arrays.copyOf(bytes, length), new Cursor(number, offset + length));
        }
      }
    }
    return new Page(new byte[0], cursor);
  }

  /** Continues the last file if it has at most {@code maxSize} bytes, or else starts the next. */
  private DiskFile openFile(long maxSize) {
    List<Long> numbers = listFileNumbers();
    if (!numbers.isEmpty()) {
      DiskFile last = disk.openFile(formatPath(numbers.getLast()));
      file = last;
      size = last.getSize();
      if (size <= maxSize) {
        endTornLine(last);
        return last;
      }
      closeFile();
    }
    numbers.reversed().stream()
        .skip(FILE_COUNT - 1)
        .map(this::formatPath)
        .forEach(disk::deletePath);
    disk.createDirectories(directory);
    size = 0;
    file = disk.createFile(formatPath(numbers.isEmpty() ? 1 : numbers.getLast() + 1));
    disk.syncDirectory(directory);
    return file;
  }

  private void endTornLine(DiskFile last) {
    byte[] lastByte = {LINE_END};
    if (size > 0) {
      last.read(size - 1, ByteBuffer.wrap(lastByte), IoPriority.FOREGROUND);
    }
    if (lastByte[0] != LINE_END) {
      last.write(size++, ByteBuffer.wrap(new byte[] {LINE_END}), IoPriority.FOREGROUND);
    }
  }

  private List<Long> listFileNumbers() {
    return disk.listDirectory(directory).stream()
        .filter(name -> name.matches("\\d{10}\\.jsonl"))
        .map(name -> Long.parseLong(name, 0, name.indexOf('.'), 10))
        .toList();
  }

  private String formatPath(long number) {
    return "%s/%010d.jsonl".formatted(directory, number);
  }
}

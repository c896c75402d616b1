package io.lepanto.storage.wal;

import io.lepanto.common.codec.DiskFormat;
import io.lepanto.common.io.DiskFile;
import io.lepanto.common.io.IoPriority;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The big-endian layout of a log segment.
 *
 * <pre>
 * segment = header record* garbage
 * header  = magic:4 version:4 sequence:8 salt:8 previousEpoch:8 previousIndex:8 isReset:1 checksum:4
 * record  = payloadLength:4 epoch:8 salt:8 slot:4 syncedCount:4 epochIncrease:4 payload checksum:4
 * </pre>
 *
 * <p>A record can be found and verified without its neighbours, so damage costs only the records
 * that it hits. The random salt tells it from what a reused file held before.
 *
 * <p>Version 1 lacks the four fields before the payload. There a record's CRC32C also covers the
 * checksum just before it, so nothing after an invalid record can be read.
 */
final class LogFormat {
  static final int CHECKSUM_BYTES = Integer.BYTES;
  static final int HEADER_BYTES = 2 * Integer.BYTES + 4 * Long.BYTES + 1 + CHECKSUM_BYTES;

  private static final int CHAINED_VERSION = 1;
  private static final int EPOCH_OFFSET = Integer.BYTES;
  private static final int SALT_OFFSET = EPOCH_OFFSET + Long.BYTES;
  private static final int SLOT_OFFSET = SALT_OFFSET + Long.BYTES;
  private static final int SYNCED_COUNT_OFFSET = SLOT_OFFSET + Integer.BYTES;
  private static final int EPOCH_INCREASE_OFFSET = SYNCED_COUNT_OFFSET + Integer.BYTES;
  private static final int PAYLOAD_OFFSET = EPOCH_INCREASE_OFFSET + Integer.BYTES;
  private static final int VERIFY_BUFFER_BYTES = 256 << 10;
  private static final int MAGIC = 0x4C45504C;

  /**
   * The start of a segment.
   *
   * @param previous the position before its first entry. The segment supersedes whatever segments
   *     with a lower {@code sequence} hold after that position.
   * @param isReset whether the log was told to start at {@code previous}
   */
  record Header(int version, long sequence, long salt, LogPosition previous, boolean isReset) {
    boolean isChained() {
      return version == CHAINED_VERSION;
    }

    /** Returns the distance from the start of a record to its payload. */
    int getPayloadOffset() {
      return isChained() ? SALT_OFFSET : PAYLOAD_OFFSET;
    }
  }

  /**
   * The fields of a valid record.
   *
   * @param slot the number of records before it in the segment
   * @param syncedCount how many of those were synced before it was written
   * @param previousEpoch the epoch of the entry before it
   */
  record RecordHeader(
      int startOffset, int endOffset, int slot, int syncedCount, long previousEpoch, long epoch) {}

  private LogFormat() {}

  static int getRecordBytes(LogEntry entry) {
    return PAYLOAD_OFFSET + entry.payload().length + CHECKSUM_BYTES;
  }

  static void writeHeader(ByteBuffer output, Header header) {
    int start = output.position();
    output.putInt(MAGIC).putInt(header.version()).putLong(header.sequence()).putLong(header.salt());
    output.putLong(header.previous().epoch()).putLong(header.previous().index());
    output.put((byte) (header.isReset() ? 1 : 0));
    output.putInt(computeChecksum(output, start, output.position()));
  }

  /** Consumes the header at the start of {@code input}, or returns null if it is not valid. */
  static @Nullable Header readHeader(ByteBuffer input) {
    if (input.remaining() < HEADER_BYTES
        || !hasChecksum(input, 0, HEADER_BYTES - CHECKSUM_BYTES)
        || input.getInt() != MAGIC) {
      return null;
    }
    int version = DiskFormat.LOG_SEGMENT.checkVersion(input.getInt());
    Header header =
        new Header(
            version,
            input.getLong(),
            input.getLong(),
            new LogPosition(input.getLong(), input.getLong()),
            input.get() != 0);
    input.position(HEADER_BYTES);
    return header;
  }

  static void writeRecord(
      ByteBuffer output, Header header, LogEntry entry, long previousEpoch, int syncedCount) {
    int start = output.position();
    output.putInt(entry.payload().length).putLong(entry.epoch()).putLong(header.salt());
    output.putInt((int) (entry.index() - header.previous().index() - 1)).putInt(syncedCount);
    output.putInt(Math.toIntExact(entry.epoch() - previousEpoch)).put(entry.payload());
    output.putInt(computeChecksum(output, start, output.position()));
  }

  /**
   * Consumes the record of the entry at {@code index}, or returns null if it is not valid. The four
   * bytes before the record must be in {@code input} too.
   */
  static @Nullable LogEntry readRecord(ByteBuffer input, Header header, long index) {
    int start = input.position();
    if (!hasValidRecord(input, header, start)
        || !(header.isChained()
            || input.getInt(start + SLOT_OFFSET) == index - header.previous().index() - 1)) {
      return null;
    }
    byte[] payload = new byte[input.getInt(start)];
    input.get(start + header.getPayloadOffset(), payload);
    input.position(start + (int) readRecordBytes(input, header, start));
    return new LogEntry(input.getLong(start + EPOCH_OFFSET), index, payload);
  }

  /** Returns the first valid record of a segment's {@code content} after {@code last}, or null. */
  static @Nullable RecordHeader findNextRecord(
      ByteBuffer content, Header header, @Nullable RecordHeader last) {
    int start = last == null ? HEADER_BYTES : last.endOffset();
    while (!hasValidRecord(content, header, start)) {
      if (header.isChained() || ++start >= content.limit()) {
        return null;
      }
      start = skipWordsWithoutSalt(content, header.salt(), start + SALT_OFFSET) - SALT_OFFSET;
    }
    int end = start + (int) readRecordBytes(content, header, start);
    long epoch = content.getLong(start + EPOCH_OFFSET);
    if (header.isChained()) {
      return last == null
          ? new RecordHeader(start, end, 0, 0, header.previous().epoch(), epoch)
          : new RecordHeader(start, end, last.slot() + 1, 0, last.epoch(), epoch);
    }
    return new RecordHeader(
        start,
        end,
        content.getInt(start + SLOT_OFFSET),
        content.getInt(start + SYNCED_COUNT_OFFSET),
        epoch - content.getInt(start + EPOCH_INCREASE_OFFSET),
        epoch);
  }

  /** Reads {@code file[0, length)} a piece at a time, and checks every record. Blocks. */
  static boolean isSegmentIntact(DiskFile file, long length) {
    ByteBuffer buffer = ByteBuffer.allocate(VERIFY_BUFFER_BYTES);
    file.read(0, buffer.limit(HEADER_BYTES), IoPriority.BACKGROUND);
    Header header = readHeader(buffer.flip());
    if (header == null) {
      return false;
    }
    long offset = HEADER_BYTES;
    while (offset < length) {
      long start = offset - CHECKSUM_BYTES;
      buffer.clear().limit((int) Math.min(buffer.capacity(), length - start));
      file.read(start, buffer, IoPriority.BACKGROUND);
      int position = CHECKSUM_BYTES;
      while (hasValidRecord(buffer, header, position)) {
        position += (int) readRecordBytes(buffer, header, position);
      }
      if (position == CHECKSUM_BYTES) {
        // The first record is either damaged or larger than the buffer.
        long requiredBytes =
            buffer.limit() < position + Integer.BYTES
                ? 0
                : position + readRecordBytes(buffer, header, position);
        if (requiredBytes <= buffer.capacity() || requiredBytes > length - start) {
          return false;
        }
        buffer = ByteBuffer.allocate((int) requiredBytes);
      } else {
        offset = start + position;
      }
    }
    return true;
  }

  /** Advances {@code offset} over the words that lack the first byte of {@code salt}. */
  private static int skipWordsWithoutSalt(ByteBuffer content, long salt, int offset) {
    long lowBits = 0x0101010101010101L;
    long pattern = lowBits * (salt >>> -Byte.SIZE);
    for (int last = content.limit() - Long.BYTES; offset <= last; offset += Long.BYTES) {
      long difference = content.getLong(offset) ^ pattern;
      if (((difference - lowBits) & ~difference & (lowBits << 7)) != 0) {
        break;
      }
    }
    return offset;
  }

  private static long readRecordBytes(ByteBuffer input, Header header, int start) {
    return header.getPayloadOffset() + Integer.toUnsignedLong(input.getInt(start)) + CHECKSUM_BYTES;
  }

  private static boolean hasValidRecord(ByteBuffer input, Header header, int start) {
    if (input.limit() - start < header.getPayloadOffset()
        || (!header.isChained() && input.getLong(start + SALT_OFFSET) != header.salt())) {
      return false;
    }
    long end = start + readRecordBytes(input, header, start);
    return end <= input.limit()
        && hasChecksum(
            input, header.isChained() ? start - CHECKSUM_BYTES : start, (int) end - CHECKSUM_BYTES);
  }

  private static boolean hasChecksum(ByteBuffer buffer, int start, int end) {
    return buffer.getInt(end) == computeChecksum(buffer, start, end);
  }

  private static int computeChecksum(ByteBuffer buffer, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(start, end - start));
    return (int) checksum.getValue();
  }
}

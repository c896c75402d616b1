package io.lepanto.storage.wal;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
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
 * record  = payloadLength:4 epoch:8 payload checksum:4
 * </pre>
 *
 * <p>A record's CRC32C also covers the checksum just before it. The chain starts at a header with a
 * random salt, so it ends at a torn write and never continues into what a reused file held before.
 */
final class LogFormat {
  static final int CHECKSUM_BYTES = Integer.BYTES;
  static final int HEADER_BYTES = 2 * Integer.BYTES + 4 * Long.BYTES + 1 + CHECKSUM_BYTES;

  static final int PAYLOAD_OFFSET = Integer.BYTES + Long.BYTES;
  private static final int RECORD_OVERHEAD_BYTES = PAYLOAD_OFFSET + CHECKSUM_BYTES;
  private static final int VERIFY_BUFFER_BYTES = 256 << 10;
  private static final int MAGIC = 0x4C45504C;
  private static final int VERSION = 1;

  /**
   * The start of a segment.
   *
   * @param previous the position before its first entry. The segment supersedes whatever segments
   *     with a lower {@code sequence} hold after that position.
   * @param isReset whether the log was told to start at {@code previous}
   */
  record Header(long sequence, long salt, LogPosition previous, boolean isReset) {}

  private LogFormat() {}

  static int getRecordBytes(LogEntry entry) {
    return RECORD_OVERHEAD_BYTES + entry.payload().length;
  }

  static void writeHeader(ByteBuffer output, Header header) {
    int start = output.position();
    output.putInt(MAGIC).putInt(VERSION).putLong(header.sequence()).putLong(header.salt());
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
    int version = input.getInt();
    if (version != VERSION) {
      throw new DatabaseException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported log format: version=%d, expectedVersion=%d".formatted(version, VERSION));
    }
    Header header =
        new Header(
            input.getLong(),
            input.getLong(),
            new LogPosition(input.getLong(), input.getLong()),
            input.get() != 0);
    input.position(HEADER_BYTES);
    return header;
  }

  /** Writes a record. The previous checksum must be just before the position of {@code output}. */
  static void writeRecord(ByteBuffer output, LogEntry entry) {
    int start = output.position() - CHECKSUM_BYTES;
    output.putInt(entry.payload().length).putLong(entry.epoch()).put(entry.payload());
    output.putInt(computeChecksum(output, start, output.position()));
  }

  /** Consumes the record that continues the chain, or returns null if there is none. */
  static @Nullable LogEntry readRecord(ByteBuffer input, long index) {
    if (!hasValidRecord(input)) {
      return null;
    }
    byte[] payload = new byte[input.getInt()];
    long epoch = input.getLong();
    input.get(payload).position(input.position() + CHECKSUM_BYTES);
    return new LogEntry(epoch, index, payload);
  }

  /** Reads {@code file[0, length)} a piece at a time, and checks that it is one chain. Blocks. */
  static boolean isChainIntact(DiskFile file, long length) {
    ByteBuffer buffer = ByteBuffer.allocate(VERIFY_BUFFER_BYTES);
    file.read(0, buffer.limit(HEADER_BYTES), IoPriority.BACKGROUND);
    if (readHeader(buffer.flip()) == null) {
      return false;
    }
    long offset = HEADER_BYTES;
    while (offset < length) {
      long start = offset - CHECKSUM_BYTES;
      buffer.clear().limit((int) Math.min(buffer.capacity(), length - start));
      file.read(start, buffer, IoPriority.BACKGROUND);
      buffer.position(CHECKSUM_BYTES);
      while (hasValidRecord(buffer)) {
        buffer.position(
            buffer.position() + RECORD_OVERHEAD_BYTES + buffer.getInt(buffer.position()));
      }
      if (buffer.position() == CHECKSUM_BYTES) {
        // The first record is either damaged or larger than the buffer.
        long requiredBytes =
            buffer.remaining() < RECORD_OVERHEAD_BYTES
                ? 0
                : (long) CHECKSUM_BYTES + RECORD_OVERHEAD_BYTES + buffer.getInt(CHECKSUM_BYTES);
        if (requiredBytes <= buffer.capacity() || requiredBytes > length - start) {
          return false;
        }
        buffer = ByteBuffer.allocate((int) requiredBytes);
      } else {
        offset = start + buffer.position();
      }
    }
    return true;
  }

  private static boolean hasValidRecord(ByteBuffer input) {
    if (input.remaining() < RECORD_OVERHEAD_BYTES) {
      return false;
    }
    int start = input.position();
    int payloadLength = input.getInt(start);
    return payloadLength >= 0
        && payloadLength <= input.remaining() - RECORD_OVERHEAD_BYTES
        && hasChecksum(input, start - CHECKSUM_BYTES, start + PAYLOAD_OFFSET + payloadLength);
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

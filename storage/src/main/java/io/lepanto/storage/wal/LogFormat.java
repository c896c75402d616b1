package io.lepanto.storage.wal;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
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

  private static final int RECORD_OVERHEAD_BYTES = Integer.BYTES + Long.BYTES + CHECKSUM_BYTES;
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
    if (input.remaining() < RECORD_OVERHEAD_BYTES) {
      return null;
    }
    int start = input.position();
    int payloadLength = input.getInt(start);
    int end = start + RECORD_OVERHEAD_BYTES + payloadLength;
    if (payloadLength < 0
        || payloadLength > input.remaining() - RECORD_OVERHEAD_BYTES
        || !hasChecksum(input, start - CHECKSUM_BYTES, end - CHECKSUM_BYTES)) {
      return null;
    }
    long epoch = input.position(start + Integer.BYTES).getLong();
    byte[] payload = new byte[payloadLength];
    input.get(payload).position(end);
    return new LogEntry(epoch, index, payload);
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

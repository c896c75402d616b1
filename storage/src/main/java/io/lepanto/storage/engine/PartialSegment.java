package io.lepanto.storage.engine;

import io.lepanto.storage.StagedChunk;
import io.lepanto.storage.file.DataFile;
import io.lepanto.storage.file.FileFormat;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A staged segment whose chunks are still arriving. They accumulate in memory, and a checkpoint
 * saves those that it finds to a file of their own.
 *
 * <pre>
 * file = envelope of: totalBytes:varint offset:varint bytes      one chunk at offset 0
 * </pre>
 *
 * @param content the whole segment, of which the first {@code receivedBytes} no longer change
 * @param checksum the running checksum of the received bytes, for the event loop only
 */
record PartialSegment(byte[] content, int receivedBytes, CRC32C checksum) {
  static PartialSegment create(StagedChunk first) {
    return new PartialSegment(new byte[first.totalBytes()], 0, new CRC32C()).appendChunk(first);
  }

  static PartialSegment readFile(DataFile file) {
    return create(
        StagedChunk.read(
            FileFormat.PARTIAL_SEGMENT.decodeEnvelope(file.readContent(), file.getPath())));
  }

  PartialSegment appendChunk(StagedChunk chunk) {
    if (chunk.offset() != receivedBytes || chunk.totalBytes() != content.length) {
      throw new IllegalArgumentException(
          "staged chunk is out of order: offset=%d, expectedOffset=%d, totalBytes=%d, expectedTotalBytes=%d"
              .formatted(chunk.offset(), receivedBytes, chunk.totalBytes(), content.length));
    }
    int length = chunk.bytes().remaining();
    chunk.copyBytes(content, receivedBytes);
    checksum.update(content, receivedBytes, length);
    return new PartialSegment(content, receivedBytes + length, checksum);
  }

  boolean isComplete() {
    return receivedBytes == content.length;
  }

  byte[] encodeFile() {
    StagedChunk received =
        new StagedChunk(content.length, 0, ByteBuffer.wrap(content, 0, receivedBytes));
    return FileFormat.PARTIAL_SEGMENT.encodeEnvelope(received::write);
  }
}

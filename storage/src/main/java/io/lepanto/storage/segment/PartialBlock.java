package io.lepanto.storage.segment;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.Checksums;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.encoding.ColumnBlock;
import io.lepanto.storage.encoding.ColumnDecoder;
import io.lepanto.storage.encoding.RowSelection;
import io.lepanto.storage.file.Block;
import io.lepanto.storage.file.BlockAccess;
import io.lepanto.storage.file.BlockCache;
import io.lepanto.storage.file.DataFile;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one large column block that a point read needs. It fills only their chunks of a
 * buffer as long as the block, so the ordinary decoder can read those rows from it. A read by key
 * then costs a few chunks for each column instead of 16,384 rows. It belongs to one thread.
 */
final class PartialBlock {
  /** The unit of checksums and caching within a block. */
  private static final int CHUNK_BYTES = 4 << 10;

  /** A smaller block is always read whole, and has no chunks. */
  private static final int MIN_BLOCK_BYTES = 2 * CHUNK_BYTES;

  private static final int[] NO_CHECKSUMS = new int[0];

  private BlockAccess access = BlockAccess.NON_BLOCKING;
  private final ColumnDecoder decoder = new ColumnDecoder();
  private final LongVector codes = new LongVector();
  private final BitSet loadedChunks = new BitSet();
  private byte[] buffer = new byte[0];
  private @Nullable Source source;
  private long bytesRead;

  /** A block, and the checksum of each of its chunks. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Source(DataFile file, Block block, int[] checksums) {
    Block getChunk(int chunk) {
      int offset = chunk * CHUNK_BYTES;
      return new Block(
          block.offset() + offset,
          Math.min(CHUNK_BYTES, block.length() - offset),
          checksums[chunk]);
    }
  }

  /** Returns the checksums of the chunks of the block {@code data[offset, offset + length)}. */
  static int[] computeChecksums(byte[] data, int offset, int length) {
    int[] checksums = allocateChecksums(length);
    for (int chunk = 0; chunk < checksums.length; chunk++) {
      int start = chunk * CHUNK_BYTES;
      checksums[chunk] =
          Checksums.computeChecksum(data, offset + start, Math.min(CHUNK_BYTES, length - start));
    }
    return checksums;
  }

  /** Returns an array with an element for each chunk of a block of {@code length} bytes. */
  static int[] allocateChecksums(int length) {
    return length < MIN_BLOCK_BYTES ? NO_CHECKSUMS : new int[Math.ceilDiv(length, CHUNK_BYTES)];
  }

  /** Returns the bytes loaded since the last call. */
  long takeBytesRead() {
    long byteCount = bytesRead;
    bytesRead = 0;
    return byteCount;
  }

  /** Makes the next load go through the cache again. */
  void forgetChunks() {
    source = null;
  }

  @SuppressWarnings("ReferenceEquality") // A block is identified by its one instance.
  boolean holdsBlock(Block block) {
    return source != null && source.block() == block;
  }

  /** Returns a buffer from which {@code rows}, of which there is at least one, can be decoded. */
  byte[] loadRows(
      BlockAccess newAccess, DataFile file, RowGroup group, int column, RowSelection rows) {
    access = newAccess;
    Block block = group.blocks()[column];
    if (!holdsBlock(block)) {
      source = new Source(file, block, group.chunkChecksums()[column]);
      loadedChunks.clear();
      if (buffer.length < block.length()) {
        buffer = new byte[block.length() + block.length() / 8];
      }
    }
    int pageCount = Math.ceilDiv(group.rowCount(), ColumnBlock.PAGE_ROWS);
    loadRange(0, 1);
    boolean hasStrings = ColumnBlock.hasStrings(buffer);
    int nextPage = rows.getRow(rows.getCount() - 1) / ColumnBlock.PAGE_ROWS + 1;
    int pagesEnd = hasStrings ? ColumnBlock.getBoundaryOffset(buffer, 0) : block.length();
    loadRange(
        ColumnBlock.getPageOffset(buffer, rows.getRow(0) / ColumnBlock.PAGE_ROWS),
        nextPage < pageCount ? ColumnBlock.getPageOffset(buffer, nextPage) : pagesEnd);
    if (hasStrings) {
      loadStrings(group.rowCount(), rows);
    }
    return buffer;
  }

  private void loadStrings(int rowCount, RowSelection rows) {
    decoder.decodeColumn(buffer, rowCount, rows, codes);
    int firstCode = Integer.MAX_VALUE;
    int lastCode = -1;
    for (int index = 0; index < rows.getCount(); index++) {
      if (!codes.isNull(index)) {
        firstCode = Math.min(firstCode, (int) codes.getValues()[index]);
        lastCode = Math.max(lastCode, (int) codes.getValues()[index]);
      }
    }
    if (lastCode >= 0) {
      loadRange(
          ColumnBlock.getBoundaryOffset(buffer, firstCode),
          ColumnBlock.getBoundaryOffset(buffer, lastCode + 2));
      loadRange(
          ColumnBlock.getBoundary(buffer, firstCode),
          ColumnBlock.getBoundary(buffer, lastCode + 1));
    }
  }

  /** A decoder may read a few bytes past {@code end}, but ignores their content. */
  private void loadRange(int start, int end) {
    Source current = requireNonNull(source);
    int endChunk = Math.ceilDiv(end, CHUNK_BYTES);
    int firstMissing = endChunk;
    int lastMissing = -1;
    for (int chunk = loadedChunks.nextClearBit(start / CHUNK_BYTES);
        chunk < endChunk;
        chunk = loadedChunks.nextClearBit(chunk + 1)) {
      Block block = current.getChunk(chunk);
      byte[] cached = current.file().getBlockCache().findBlock(current.file(), block);
      if (cached == null) {
        firstMissing = Math.min(firstMissing, chunk);
        lastMissing = chunk;
      } else {
        System.arraycopy(cached, 0, buffer, chunk * CHUNK_BYTES, block.length());
        loadedChunks.set(chunk);
      }
      bytesRead += block.length();
    }
    if (firstMissing <= lastMissing) {
      readChunks(current, firstMissing, lastMissing + 1);
    }
  }

  /**
   * Reads with one transfer. What the page cache has costs less to read again than to move through
   * a full block cache and the collector's old generation.
   */
  private void readChunks(Source current, int firstChunk, int endChunk) {
    DataFile file = current.file();
    int start = firstChunk * CHUNK_BYTES;
    int end = Math.min(endChunk * CHUNK_BYTES, current.block().length());
    loadedChunks.clear(firstChunk, endChunk);
    access.readBytes(file, current.block().offset() + start, buffer, start, end - start);
    BlockCache cache = file.getBlockCache();
    for (int chunk = firstChunk; chunk < endChunk; chunk++) {
      Block block = current.getChunk(chunk);
      int offset = chunk * CHUNK_BYTES;
      access.verifyBlock(file, block, buffer, offset);
      if (access.mayBlock() || cache.hasSpareCapacity()) {
        cache.addBlock(file, block, Arrays.copyOfRange(buffer, offset, offset + block.length()));
      }
      loadedChunks.set(chunk);
    }
  }
}

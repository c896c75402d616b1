package io.lepanto.session.response;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.session.copy.RowEncoder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Encodes rows, and passes them on in chunks of about {@link #CHUNK_BYTES}. */
public final class RowChunkBuilder {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int MAX_CHUNK_ROWS = 8192;

  private final RowEncoder encoder;
  private final Consumer<RowChunk> output;
  private final BinaryWriter writer = new BinaryWriter();
  private int[] offsets = new int[4];
  private int messageCount;
  private long rowCount;

  public RowChunkBuilder(RowEncoder encoder, Consumer<RowChunk> output) {
    this.encoder = encoder;
    this.output = output;
    encoder.encodeHeader(writer);
    endNonEmptyMessage();
  }

  public void addRows(RowBatch batch) {
    for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
      encoder.encodeRow(batch, rowIndex, writer);
      endNonEmptyMessage();
      if (writer.getSize() >= CHUNK_BYTES || messageCount == MAX_CHUNK_ROWS) {
        emitChunk();
      }
    }
    rowCount += batch.getRowCount();
  }

  public void addTextRow(List<String> values) {
    RowBatch batch = RowBatch.create(Collections.nCopies(values.size(), Representation.BYTES));
    batch.appendValues(values.stream().map(ByteString::encodeUtf8).toList());
    addRows(batch);
  }

  /** Passes on the remaining rows, and returns the number of all rows. */
  public long finishRows() {
    encoder.encodeTrailer(writer);
    endNonEmptyMessage();
    flushRows();
    return rowCount;
  }

  /** Passes on what has been encoded so far. */
  void flushRows() {
    if (messageCount > 0) {
      emitChunk();
    }
  }

  private void endNonEmptyMessage() {
    if (writer.getSize() > offsets[messageCount]) {
      if (++messageCount == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * offsets.length);
      }
      offsets[messageCount] = writer.getSize();
    }
  }

  private void emitChunk() {
    WorkMeter.addWork(writer.getSize());
    int[] chunkOffsets = Arrays.copyOf(offsets, messageCount + 1);
    AllocationMeter.reserveResultBytes(chunkOffsets, writer.getSize());
    output.accept(new RowChunk(writer.toByteArray(), chunkOffsets, 0, messageCount));
    writer.truncate(0);
    messageCount = 0;
  }
}

package io.lepanto.session.copy;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.vector.RowBatch;

/** Converts rows to the payloads of protocol messages. An instance serves one thread at a time. */
public interface RowEncoder {
  void encodeRow(RowBatch batch, int rowIndex, BinaryWriter writer);

  /** Writes what precedes the first row, if anything. */
  default void encodeHeader(BinaryWriter writer) {}

  /** Writes what follows the last row, if anything. */
  default void encodeTrailer(BinaryWriter writer) {}
}

package io.lepanto.session.copy;

import org.jspecify.annotations.Nullable;

/** The data of one COPY FROM. */
@FunctionalInterface
public interface CopySource {
  /**
   * Waits for the next bytes, or returns null once the client has ended the data. Throws if the
   * client aborts the COPY or the statement is cancelled.
   */
  byte @Nullable [] readChunk();

  /** Returns the length above which a row fails with 54000. */
  default int getMaxRowBytes() {
    return 32 << 20;
  }
}

package io.lepanto.storage.file;

/** Abandons a {@link BlockAccess#NON_BLOCKING} read that would need the disk. */
public final class ColdBlockException extends RuntimeException {
  ColdBlockException() {
    super("a block is not in memory", null, false, false);
  }
}

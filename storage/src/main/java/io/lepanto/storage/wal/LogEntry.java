package io.lepanto.storage.wal;

/** An entry of a log. Its payload is never modified. */
public record LogEntry(long epoch, long index, byte[] payload) {
  public LogPosition getPosition() {
    return new LogPosition(epoch, index);
  }
}

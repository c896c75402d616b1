package io.lepanto.common.io;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import java.util.Locale;

/**
 * A use of disk space, with the free space that it must leave. The <em>reserve</em> is a quarter of
 * the disk, at most 1 GiB. Uses stop in this order as it is consumed. The log, flushes and
 * deletions never stop, so a statement can always be rolled back and space can always be freed.
 */
public enum DiskUse {
  /** Admitting a staged segment with new rows. */
  BULK_WRITE(1),
  SPILL(1),
  /** A compaction that frees little. */
  MERGE(0.75),
  /** Writing an admitted segment before its commit. It stops only if admission was overtaken. */
  UNCOMMITTED_SEGMENT(0.5),
  /** A commit with new row versions. */
  KEYED_WRITE(0.25),
  /** A compaction that frees space. */
  PURGE(0.125);

  private static final long MAX_RESERVE_BYTES = 1 << 30;
  private static final int RESERVE_DIVISOR = 4;

  private final double reserveShare;

  DiskUse(double reserveShare) {
    this.reserveShare = reserveShare;
  }

  /** Returns the bytes that this use must leave free. Blocks. */
  public long getReservedBytes(Disk disk) {
    return (long)
        (reserveShare * Math.min(disk.getTotalBytes() / RESERVE_DIVISOR, MAX_RESERVE_BYTES));
  }

  /** Returns whether this use may take any more of {@code disk}. Blocks. */
  public boolean hasSpace(Disk disk) {
    return disk.getAvailableBytes() > getReservedBytes(disk);
  }

  /** Fails with 53100 unless this use may take {@code requestedBytes} of {@code disk}. Blocks. */
  public void checkSpace(Disk disk, long requestedBytes) {
    long availableBytes = disk.getAvailableBytes();
    long reservedBytes = getReservedBytes(disk);
    if (availableBytes - requestedBytes < reservedBytes) {
      throw new DatabaseException(
              SqlState.DISK_FULL,
              "not enough disk space for %s: requestedBytes=%d, availableBytes=%d, reservedBytes=%d"
                  .formatted(
                      name().toLowerCase(Locale.ROOT).replace('_', ' '),
                      requestedBytes,
                      availableBytes,
                      reservedBytes))
          .withField(
              ErrorField.HINT,
              "Free space with DELETE, TRUNCATE or DROP TABLE, or enlarge the disk.");
    }
  }
}

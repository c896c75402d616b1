package io.lepanto.session.backup;

/**
 * What identifies the content of one data file of a backup.
 *
 * @param checksum the CRC32C of the whole file, as eight hexadecimal digits
 */
public record DataFileSummary(long rowCount, long byteCount, String checksum) {}

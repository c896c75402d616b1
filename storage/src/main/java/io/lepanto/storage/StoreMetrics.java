package io.lepanto.storage;

/**
 * The resource use of one {@link FragmentStore}.
 *
 * @param unflushedBytes heap bytes of memtables and staged segments that are not yet on disk
 * @param fileBytes the size of all data files, including those that await deletion
 * @param scannedBytes encoded bytes that scans have consumed, from the cache or the disk
 */
public record StoreMetrics(
    long unflushedBytes, long fileBytes, int segmentCount, long scannedBytes) {}

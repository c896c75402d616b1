package io.lepanto.storage.wal;

/** Where the payload of a durable log entry starts. */
public record EntryLocation(SharedLogFile file, int payloadOffset) {}

package io.lepanto.storage.segment;

/** What the rows of a segment are. The ordinal is part of the file format. */
public enum SegmentKind {
  /** Row versions, several of which may share a key. */
  ROWS,
  /** Rows whose keys all differ. */
  UNIQUE_ROWS,
  /** Keys to delete, with NULL in the other columns. */
  DELETED_KEYS
}

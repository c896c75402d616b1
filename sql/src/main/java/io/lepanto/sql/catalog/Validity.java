package io.lepanto.sql.catalog;

/** Which rows are known to satisfy a constraint. Writes enforce it in every state. */
public enum Validity {
  /** All rows. */
  VALID,
  /** Those written since it was added with NOT VALID. */
  NOT_VALID,
  /** The same, while its statement validates the others. Any other ALTER TABLE drops it. */
  PENDING
}

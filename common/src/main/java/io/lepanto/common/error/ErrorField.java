package io.lepanto.common.error;

/** The optional fields of an error, as in PostgreSQL's ErrorResponse message. */
public enum ErrorField {
  DETAIL,
  HINT,
  /** The one-based character index in the statement text, in decimal. */
  POSITION,
  /** Where the error occurred, such as the line and column of COPY input. */
  CONTEXT,
  TABLE,
  COLUMN,
  CONSTRAINT,
  /** The name of a routine, for the errors that clients recognize by it. */
  ROUTINE
}

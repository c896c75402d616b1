package io.lepanto.common.format;

/** Malformed text of a date, timestamp or interval. The type's codec reports it as 22007. */
final class DateTimeSyntaxException extends RuntimeException {
  DateTimeSyntaxException() {
    super(null, null, false, false);
  }

  static void checkSyntax(boolean isValid) {
    if (!isValid) {
      throw new DateTimeSyntaxException();
    }
  }
}

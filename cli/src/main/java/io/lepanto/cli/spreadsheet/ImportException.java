package io.lepanto.cli.spreadsheet;

/** A file that cannot be imported. The message names the cause and, if there is one, the remedy. */
public final class ImportException extends RuntimeException {
  ImportException(String message) {
    super(message);
  }
}

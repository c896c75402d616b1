package io.lepanto.cli.backup;

/** A backup or restore was refused or failed. The message is meant for the operator. */
public final class BackupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  BackupException(String message) {
    super(message);
  }
}

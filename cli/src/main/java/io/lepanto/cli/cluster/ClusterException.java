package io.lepanto.cli.cluster;

/** A local cluster operation that failed, with a message that is complete for the user. */
public final class ClusterException extends RuntimeException {
  public ClusterException(String message) {
    super(message);
  }
}

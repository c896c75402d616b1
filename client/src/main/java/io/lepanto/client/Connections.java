package io.lepanto.client;

import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Disposal of connections whose node may be dead or silent. */
final class Connections {
  private static final Logger LOGGER = LoggerFactory.getLogger(Connections.class);

  private Connections() {}

  /** Closes the socket without waiting for the node, which fails any call blocked on it. */
  static void abortConnection(@Nullable Connection connection) {
    if (connection == null) {
      return;
    }
    try {
      connection.abort(Runnable::run);
    } catch (SQLException error) {
      LOGGER.debug("aborting a connection failed", error);
    }
  }
}

package io.lepanto.client;

import java.sql.Connection;
import java.sql.SQLException;

/** Work on a borrowed connection, which it must not close or keep. */
@FunctionalInterface
public interface ConnectionTask<T> {
  T runTask(Connection connection) throws SQLException;
}

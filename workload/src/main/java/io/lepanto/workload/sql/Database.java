package io.lepanto.workload.sql;

import io.lepanto.client.ConnectionTask;
import io.lepanto.client.IdempotentTransaction;
import io.lepanto.workload.data.RowWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A system that runs the workload. Thread-safe, but each session belongs to one thread. */
public sealed interface Database extends AutoCloseable permits ServerDatabase, DuckDbDatabase {
  Dialect getDialect();

  int getNodeCount();

  /** Connects to node {@code sessionIndex} modulo the node count. */
  Session openSession(int sessionIndex) throws SQLException;

  /** Connects to node {@code nodeIndex}. The first query takes the snapshot. */
  ReportSession openReportSession(int nodeIndex) throws SQLException, InterruptedException;

  /** Appends the rows that {@code rows} writes to a table, as one transaction. */
  void appendRows(Connection connection, Destination destination, Consumer<RowWriter> rows)
      throws SQLException;

  default void appendRows(Connection connection, String tableName, Consumer<RowWriter> rows)
      throws SQLException {
    appendRows(connection, new Destination(tableName, null), rows);
  }

  /** A table, and on Lepanto the fragment of all rows if that is known. */
  record Destination(String tableName, @Nullable Integer fragmentId) {}

  @Override
  void close() throws SQLException;

  /** Runs statements that return no rows of interest, one after the other. */
  static void executeStatements(Connection connection, List<String> statements)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** A connection in autocommit mode that repeats its work after a conflict or a node's failure. */
  interface Session extends AutoCloseable {
    <T> T runTask(ConnectionTask<T> task) throws SQLException, InterruptedException;

    /** Returns false if the transaction's condition matched no row. */
    boolean runTransaction(IdempotentTransaction transaction)
        throws SQLException, InterruptedException;

    @Override
    void close() throws SQLException;

    default QueryResult runQuery(String statementName, Map<String, ?> values)
        throws SQLException, InterruptedException {
      SqlTemplate query = WorkloadSql.getStatement(statementName);
      return runTask(connection -> query.executeQuery(connection, values));
    }
  }

  /** A read-only transaction on one snapshot. */
  interface ReportSession extends AutoCloseable {
    QueryResult runQuery(String queryName, Map<String, ?> values)
        throws SQLException, InterruptedException;

    /** Returns how often the transaction has moved to another node. */
    int getResumeCount();

    @Override
    void close() throws SQLException;
  }
}

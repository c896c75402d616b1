package io.lepanto.workload.sql;

import io.lepanto.client.ConnectionTask;
import io.lepanto.client.IdempotentTransaction;
import io.lepanto.workload.data.RowWriter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.Properties;
import java.util.function.Consumer;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** DuckDB inside this process, as a peer for the report and as the small-scale oracle. */
public final class DuckDbDatabase implements Database {
  public static final String IN_MEMORY_URL = "jdbc:duckdb:";

  private final DuckDBConnection rootConnection;

  /** Opens {@code url}: {@link #IN_MEMORY_URL}, optionally followed by the path of a file. */
  public DuckDbDatabase(String url) throws SQLException {
    // DuckDB would start a thread for every core of the machine, whatever the affinity mask.
    Properties settings = new Properties();
    settings.setProperty("threads", Integer.toString(Runtime.getRuntime().availableProcessors()));
    rootConnection = DriverManager.getConnection(url, settings).unwrap(DuckDBConnection.class);
  }

  @Override
  public Dialect getDialect() {
    return Dialect.DUCKDB;
  }

  @Override
  public int getNodeCount() {
    return 1;
  }

  @Override
  public Session openSession(int sessionIndex) throws SQLException {
    return new DirectSession(rootConnection.duplicate());
  }

  @Override
  public ReportSession openReportSession(int nodeIndex) throws SQLException {
    return new PeerReportSession(Dialect.DUCKDB, rootConnection.duplicate());
  }

  @Override
  public void appendRows(Connection connection, Destination destination, Consumer<RowWriter> rows)
      throws SQLException {
    try (DuckDBAppender appender =
        connection.unwrap(DuckDBConnection.class).createAppender(destination.tableName())) {
      rows.accept(new AppenderWriter(appender));
      appender.flush(); // Closing alone would swallow an error.
    } catch (UncheckedSqlException error) {
      throw error.getSqlException();
    }
  }

  @Override
  public void close() throws SQLException {
    rootConnection.close();
  }

  private record DirectSession(Connection connection) implements Session {
    @Override
    public <T> T runTask(ConnectionTask<T> task) throws SQLException {
      return task.runTask(connection);
    }

    @Override
    public boolean runTransaction(IdempotentTransaction transaction) throws SQLException {
      return transaction.applyChanges(connection);
    }

    @Override
    public void close() throws SQLException {
      connection.close();
    }
  }

  private record AppenderWriter(DuckDBAppender appender) implements RowWriter {
    @Override
    public void beginRow() {
      callAppender(appender::beginRow);
    }

    @Override
    public void writeNull() {
      callAppender(appender::appendNull);
    }

    @Override
    public void writeSmallint(int value) {
      callAppender(() -> appender.append((short) value));
    }

    @Override
    public void writeInteger(int value) {
      callAppender(() -> appender.append(value));
    }

    @Override
    public void writeBigint(long value) {
      callAppender(() -> appender.append(value));
    }

    @Override
    public void writeHundredths(long value) {
      callAppender(() -> appender.appendDecimal(value));
    }

    @Override
    public void writeText(String value) {
      callAppender(() -> appender.append(value));
    }

    @Override
    public void writeBytes(byte[] value) {
      callAppender(() -> appender.append(value));
    }

    @Override
    public void writeDate(LocalDate value) {
      callAppender(() -> appender.append(value));
    }

    @Override
    public void writeTimestamp(long epochMicros) {
      callAppender(() -> appender.appendEpochMicros(epochMicros));
    }

    @Override
    public void endRow() {
      callAppender(appender::endRow);
    }

    private static void callAppender(AppenderCall call) {
      try {
        call.runCall();
      } catch (SQLException error) {
        throw new UncheckedSqlException(error);
      }
    }
  }

  private interface AppenderCall {
    void runCall() throws SQLException;
  }
}

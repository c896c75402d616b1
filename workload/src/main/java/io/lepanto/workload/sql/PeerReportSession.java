package io.lepanto.workload.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** The report's transaction on one connection, for systems whose snapshots cannot move. */
final class PeerReportSession implements Database.ReportSession {
  private final Dialect dialect;
  private final Connection connection;
  private boolean hasBegun;

  PeerReportSession(Dialect dialect, Connection connection) {
    this.dialect = dialect;
    this.connection = connection;
  }

  @Override
  public QueryResult runQuery(String queryName, Map<String, ?> values) throws SQLException {
    if (!hasBegun) {
      Database.executeStatements(connection, List.of(dialect.getBeginReportStatement()));
      hasBegun = true;
    }
    Database.executeStatements(connection, dialect.getQuerySettings(queryName));
    return WorkloadSql.getStatement(queryName).executeQuery(connection, values);
  }

  @Override
  public int getResumeCount() {
    return 0;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}

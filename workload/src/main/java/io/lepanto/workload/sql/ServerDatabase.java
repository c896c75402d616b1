package io.lepanto.workload.sql;

import io.lepanto.client.ClusterEndpoints;
import io.lepanto.client.ConnectionTask;
import io.lepanto.client.IdempotentTransaction;
import io.lepanto.client.Outcome;
import io.lepanto.client.RetryPolicy;
import io.lepanto.client.SnapshotReader;
import io.lepanto.client.TerminalClient;
import io.lepanto.workload.data.RowWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Servers that speak the PostgreSQL protocol: Lepanto, PostgreSQL or Citus. */
public final class ServerDatabase implements Database {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(300);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

  private final Dialect dialect;
  private final ClusterEndpoints endpoints;
  private final Duration statementTimeout;
  private final WorkloadRoles roles;

  /**
   * Creates a database without connecting to it.
   *
   * @param statementTimeout the limit on all attempts of one statement outside the sales
   */
  public ServerDatabase(Dialect dialect, ClusterEndpoints endpoints, Duration statementTimeout) {
    this.dialect = dialect;
    this.statementTimeout = statementTimeout;
    String options = dialect.getSessionOptions();
    this.endpoints = options.isEmpty() ? endpoints : endpoints.withProperty("options", options);
    roles = new WorkloadRoles(this.endpoints);
  }

  /** Returns these servers as a terminal sees them: on Lepanto, with a role that can only sell. */
  public ServerDatabase logInAsTerminal() throws SQLException, InterruptedException {
    return dialect == Dialect.LEPANTO
        ? new ServerDatabase(dialect, roles.prepareLogin(WorkloadRoles.TERMINAL), statementTimeout)
        : this;
  }

  /** Creates the workload's roles on Lepanto, which their first logins would do otherwise. */
  public void prepareRoles() throws SQLException, InterruptedException {
    if (dialect == Dialect.LEPANTO) {
      roles.prepareLogin(WorkloadRoles.TERMINAL);
      roles.prepareLogin(WorkloadRoles.ANALYST);
    }
  }

  public ClusterEndpoints getEndpoints() {
    return endpoints;
  }

  @Override
  public Dialect getDialect() {
    return dialect;
  }

  @Override
  public int getNodeCount() {
    return endpoints.getNodeCount();
  }

  @Override
  public Session openSession(int sessionIndex) throws SQLException {
    return new RetryingSession(
        TerminalClient.openClient(
            endpoints, sessionIndex, RetryPolicy.createUnhedged(statementTimeout)));
  }

  @Override
  public ReportSession openReportSession(int nodeIndex) throws SQLException, InterruptedException {
    if (dialect != Dialect.LEPANTO) {
      return new PeerReportSession(
          dialect, endpoints.openConnection(nodeIndex, CONNECT_TIMEOUT, statementTimeout));
    }
    return new ResumableReportSession(
        new SnapshotReader(
            roles.prepareLogin(WorkloadRoles.ANALYST), nodeIndex, PROBE_TIMEOUT, RECOVERY_TIMEOUT));
  }

  @Override
  public void appendRows(Connection connection, Destination destination, Consumer<RowWriter> rows)
      throws SQLException {
    String fragment =
        destination.fragmentId() == null ? "" : ", FRAGMENT " + destination.fragmentId();
    CopyIn copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY %s FROM STDIN WITH (FORMAT binary%s)"
                    .formatted(destination.tableName(), fragment));
    BinaryCopyWriter writer = new BinaryCopyWriter(copy);
    try {
      rows.accept(writer);
      writer.finishCopy();
    } catch (UncheckedSqlException error) {
      throw error.getSqlException();
    }
  }

  @Override
  public void close() {}

  private record RetryingSession(TerminalClient client) implements Session {
    @Override
    public <T> T runTask(ConnectionTask<T> task) throws SQLException, InterruptedException {
      return client.runQuery(task);
    }

    @Override
    public boolean runTransaction(IdempotentTransaction transaction)
        throws SQLException, InterruptedException {
      Outcome outcome = client.runTransaction(transaction);
      if (outcome.error() != null) {
        throw outcome.error();
      }
      return switch (outcome.status()) {
        case COMMITTED -> true;
        case REJECTED -> false;
        case UNAVAILABLE, UNKNOWN ->
            throw new SQLException("a statement timed out: status=" + outcome.status(), "08006");
      };
    }

    @Override
    public void close() {
      client.close();
    }
  }

  private record ResumableReportSession(SnapshotReader reader) implements ReportSession {
    @Override
    public QueryResult runQuery(String queryName, Map<String, ?> values)
        throws SQLException, InterruptedException {
      SqlTemplate query = WorkloadSql.getStatement(queryName);
      return reader.runQuery(connection -> query.executeQuery(connection, values));
    }

    @Override
    public int getResumeCount() {
      return reader.getResumeCount();
    }

    @Override
    public void close() {
      reader.close();
    }
  }
}

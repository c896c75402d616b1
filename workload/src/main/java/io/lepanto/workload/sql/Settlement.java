package io.lepanto.workload.sql;

import io.lepanto.client.IdempotentTransaction;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.sql.Database.Session;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Map;

/** The statements that seal and settle one draw. Each is a transaction of its own. */
public record Settlement(Session session, Draws draws, int drawId) {
  private static final String NOT_IN_PREREQUISITE_STATE = "55000";

  public void closeDraw() throws SQLException, InterruptedException {
    runUpdate("close_draw", "find_closed_draw");
  }

  public Answer readSealedTotals() throws SQLException, InterruptedException {
    return session.runQuery("sealed_totals", Map.of("draw", drawId)).formatAnswer();
  }

  /** Records the winning numbers of the closed draw, then writes its prizes. */
  public void settleDraw() throws SQLException, InterruptedException {
    runUpdate("record_numbers", "find_recorded_numbers");
    session.runTransaction(createUpdate("write_prizes", "find_prizes"));
  }

  private void runUpdate(String updateName, String outcomeQueryName)
      throws SQLException, InterruptedException {
    if (!session.runTransaction(createUpdate(updateName, outcomeQueryName))) {
      throw new SQLException(
          "%s matched no row for draw %d; each draw night needs freshly loaded tables"
              .formatted(updateName, drawId),
          NOT_IN_PREREQUISITE_STATE);
    }
  }

  private IdempotentTransaction createUpdate(String updateName, String outcomeQueryName) {
    Map<String, ?> values =
        Map.of(
            "draw", drawId,
            "winning_numbers", draws.getWinningNumbers(drawId),
            "bonus_number", draws.getBonusNumber(drawId));
    SqlTemplate update = WorkloadSql.getStatement(updateName);
    return new TemplateTransaction(update, values) {
      @Override
      public boolean readResults(PreparedStatement statement) throws SQLException {
        return statement.getLargeUpdateCount() > 0;
      }

      @Override
      public boolean isCommitted(Connection connection) throws SQLException {
        return WorkloadSql.getStatement(outcomeQueryName).hasRows(connection, values);
      }
    };
  }
}

package io.lepanto.workload.load;

import io.lepanto.client.IdempotentTransaction;
import io.lepanto.workload.data.BlockRange;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.GeneratedTable;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Database.Session;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.ParallelSessions;
import io.lepanto.workload.sql.Settlement;
import io.lepanto.workload.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Sets a database up for draw night. A marker table records the parameters of the loaded data. It
 * shows that the tables may be dropped, and lets other processes check that they use the same data.
 */
public record Loader(Database database, Dataset dataset, LoadOptions options) {
  private static final String MARKER_TABLE = "draw_night_parameters";
  private static final String SCRATCH_TABLE = "draw_night_bulk_load";
  private static final String UNDEFINED_TABLE = "42P01";
  private static final String DUPLICATE_TABLE = "42P07";
  private static final int TICKET_BYTES_WITHOUT_RECEIPT = 52;
  private static final int MAX_TRANSACTION_BYTES = 128 << 20;

  /** Replaces the tables of an earlier run, and fills those that are not history. */
  public void createTables() throws SQLException, InterruptedException {
    try (Session session = database.openSession(0)) {
      List<String> statements = new ArrayList<>();
      if (readMarker(session).isEmpty() && !options.dropsExistingTables()) {
        rejectExistingTables(session);
      }
      statements.add("DROP TABLE IF EXISTS " + MARKER_TABLE);
      statements.add("DROP TABLE IF EXISTS " + SCRATCH_TABLE);
      statements.add("CREATE TABLE %s (parameters text PRIMARY KEY)".formatted(MARKER_TABLE));
      statements.add(
          "INSERT INTO %s VALUES ('%s')"
              .formatted(MARKER_TABLE, dataset.getParameters().formatOptions()));
      Dialect.getTableNames().forEach(name -> statements.add("DROP TABLE IF EXISTS " + name));
      statements.addAll(database.getDialect().getSchemaStatements());
      executeStatements(session, statements);
      for (GeneratedTable table : GeneratedTable.REFERENCE_TABLES) {
        loadRows(session, table, table.getTableName(), dataset.getAllBlocks(), "LIMIT 1");
      }
    }
  }

  /** Throws {@link IllegalArgumentException} unless the tables were created for this dataset. */
  public void checkLoadedParameters() throws SQLException, InterruptedException {
    try (Session session = database.openSession(0)) {
      String expected = dataset.getParameters().formatOptions();
      String actual = readMarker(session).orElse("nothing");
      if (!actual.equals(expected)) {
        throw new IllegalArgumentException(
            "the database was loaded with %s, but this run has %s".formatted(actual, expected));
      }
    }
  }

  /** Returns the number of history tickets that {@code part} loads. */
  public long countTickets(Part part) {
    return selectRanges(part).stream().mapToLong(dataset::countTickets).sum();
  }

  /** Loads this part's share of the history in key order, and reports the tickets of each COPY. */
  public void loadHistory(Part part, LongConsumer progress)
      throws SQLException, InterruptedException {
    ParallelSessions.processItems(
        database,
        options.chooseConnectionCount(database.getNodeCount()),
        selectRanges(part),
        (session, blocks) -> {
          for (GeneratedTable table : GeneratedTable.HISTORY_TABLES) {
            loadHistoryRows(session, table, table.getTableName(), blocks);
          }
          progress.accept(dataset.countTickets(blocks));
        });
  }

  /**
   * Loads the first {@link LoadOptions#bulkTicketCount} history tickets, rounded up to whole
   * transactions, into a new table that is defined like {@code tickets}. Returns their count.
   */
  public long loadScratchTable() throws SQLException, InterruptedException {
    String prefix = "CREATE TABLE %s (".formatted(GeneratedTable.TICKETS.getTableName());
    try (Session session = database.openSession(0)) {
      executeStatements(
          session,
          database.getDialect().getSchemaStatements().stream()
              .filter(statement -> statement.startsWith(prefix))
              .map(statement -> statement.replace(prefix, "CREATE TABLE " + SCRATCH_TABLE + " ("))
              .toList());
    }
    List<BlockRange> ranges =
        selectRanges(Part.WHOLE).stream()
            .takeWhile(
                blocks -> dataset.countTicketsBefore(blocks.start()) < options.bulkTicketCount())
            .toList();
    ParallelSessions.processItems(
        database,
        options.chooseConnectionCount(database.getNodeCount()),
        ranges,
        (session, blocks) ->
            loadHistoryRows(session, GeneratedTable.TICKETS, SCRATCH_TABLE, blocks));
    return ranges.stream().mapToLong(dataset::countTickets).sum();
  }

  /** Settles draw 39 and builds a peer's indexes. All parts of the history must be loaded. */
  public void prepareTables() throws SQLException, InterruptedException {
    try (Session session = database.openSession(0)) {
      new Settlement(session, dataset.getDraws(), Draws.CLAIMED_DRAW).settleDraw();
      executeStatements(session, database.getDialect().getPostLoadStatements());
    }
  }

  private List<BlockRange> selectRanges(Part part) {
    int ticketBytes = TICKET_BYTES_WITHOUT_RECEIPT + dataset.getParameters().historyReceiptBytes();
    long ticketLimit = Math.min(options.transactionTickets(), MAX_TRANSACTION_BYTES / ticketBytes);
    long blockTickets = Math.max(1, dataset.countTicketsBefore(1));
    List<BlockRange> ranges =
        dataset.getAllBlocks().splitRange((int) Math.max(1, ticketLimit / blockTickets));
    return IntStream.range(0, ranges.size())
        .filter(part::ownsPosition)
        .mapToObj(ranges::get)
        .toList();
  }

  private void loadHistoryRows(
      Session session, GeneratedTable table, String tableName, BlockRange blocks)
      throws SQLException, InterruptedException {
    long firstId = dataset.countTicketsBefore(blocks.start()) + 1;
    loadRows(session, table, tableName, blocks, "WHERE purchase_id = " + firstId);
  }

  /** Runs one COPY. {@code outcomeClause} selects a row that exists only once it has committed. */
  private void loadRows(
      Session session,
      GeneratedTable table,
      String tableName,
      BlockRange blocks,
      String outcomeClause)
      throws SQLException, InterruptedException {
    session.runTransaction(
        new IdempotentTransaction() {
          @Override
          public boolean applyChanges(Connection connection) throws SQLException {
            database.appendRows(
                connection, tableName, writer -> table.writeRows(dataset, blocks, writer));
            return true;
          }

          @Override
          public boolean isCommitted(Connection connection) throws SQLException {
            String query = "SELECT 1 FROM %s %s".formatted(tableName, outcomeClause);
            return SqlTemplate.parseStatement(query).hasRows(connection, Map.of());
          }
        });
  }

  private void rejectExistingTables(Session session) throws SQLException, InterruptedException {
    for (String tableName : Dialect.getTableNames()) {
      if (readFirstRows(session, tableName).isPresent()) {
        throw new SQLException(
            "table %s exists and was not created by this benchmark; --drop-existing replaces it"
                .formatted(tableName),
            DUPLICATE_TABLE);
      }
    }
  }

  private Optional<String> readMarker(Session session) throws SQLException, InterruptedException {
    return readFirstRows(session, MARKER_TABLE)
        .map(rows -> rows.isEmpty() ? "" : rows.getFirst().getFirst().toString());
  }

  /** Returns at most one row of a table, or empty if the table does not exist. */
  private Optional<List<List<Object>>> readFirstRows(Session session, String tableName)
      throws SQLException, InterruptedException {
    SqlTemplate query = SqlTemplate.parseStatement("SELECT * FROM " + tableName + " LIMIT 1");
    try {
      return Optional.of(
          session.runTask(connection -> query.executeQuery(connection, Map.of())).rows());
    } catch (SQLException error) {
      // DuckDB reports no SQLSTATE.
      if (database.getDialect() == Dialect.DUCKDB || UNDEFINED_TABLE.equals(error.getSQLState())) {
        return Optional.empty();
      }
      throw error;
    }
  }

  private static void executeStatements(Session session, List<String> statements)
      throws SQLException, InterruptedException {
    session.runTask(
        connection -> {
          Database.executeStatements(connection, statements);
          return true;
        });
  }
}

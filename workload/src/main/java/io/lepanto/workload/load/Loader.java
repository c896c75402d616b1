package io.lepanto.workload.load;

import io.lepanto.workload.data.BlockRange;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.GeneratedTable;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.data.RowWriter;
import io.lepanto.workload.sql.Database;
import io.lepanto.workload.sql.Database.Session;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.QueryResult;
import io.lepanto.workload.sql.Settlement;
import io.lepanto.workload.sql.SqlTemplate;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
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
  private static final String UNIQUE_VIOLATION = "23505";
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
        loadRows(
            session,
            new Database.Destination(table.getTableName(), null),
            writer -> table.writeRows(dataset, dataset.getAllBlocks(), writer),
            "LIMIT 1");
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

  /** Returns about the number of history tickets that {@code part} loads. */
  public long estimateTickets(Part part) {
    return dataset.getParameters().ticketCount() / part.count();
  }

  /**
   * Loads this part's share of the history in key order, and reports the tickets of each COPY. It
   * skips what an earlier, interrupted call with the same options has loaded.
   */
  public void loadHistory(Part part, LongConsumer progress)
      throws SQLException, InterruptedException {
    Map<GeneratedTable, String> tableNames = new EnumMap<>(GeneratedTable.class);
    GeneratedTable.HISTORY_TABLES.forEach(table -> tableNames.put(table, table.getTableName()));
    loadBlocks(dataset.getAllBlocks(), part, tableNames, progress);
  }

  /**
   * Loads the first {@link LoadOptions#bulkTicketCount} history tickets, rounded up to whole
   * blocks, into a new table that is defined like {@code tickets}. Returns their count.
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
    int blockCount = 0;
    while (blockCount < dataset.getAllBlocks().end()
        && dataset.countTicketsBefore(blockCount) < options.bulkTicketCount()) {
      blockCount++;
    }
    BlockRange blocks = new BlockRange(0, blockCount);
    loadBlocks(blocks, Part.WHOLE, Map.of(GeneratedTable.TICKETS, SCRATCH_TABLE), _ -> {});
    return dataset.countTickets(blocks);
  }

  /**
   * Runs every step in this process, with the default options. Replaces an earlier run's tables.
   */
  public static void loadDataset(Database database, Dataset dataset)
      throws SQLException, InterruptedException {
    Loader loader = new Loader(database, dataset, LoadOptions.DEFAULT);
    loader.createTables();
    loader.loadHistory(Part.WHOLE, _ -> {});
    loader.prepareTables();
  }

  /** Settles draw 39 and builds a peer's indexes. All parts of the history must be loaded. */
  public void prepareTables() throws SQLException, InterruptedException {
    try (Session session = database.openSession(0)) {
      new Settlement(session, dataset.getDraws(), Draws.CLAIMED_DRAW).settleDraw();
      executeStatements(session, database.getDialect().getPostLoadStatements());
    }
  }

  /** Parts divide the fragments among themselves, or the ranges if there are too few of those. */
  private void loadBlocks(
      BlockRange blocks, Part part, Map<GeneratedTable, String> tableNames, LongConsumer progress)
      throws SQLException, InterruptedException {
    int fragmentCount = countFragments();
    boolean dividesFragments = fragmentCount >= part.count();
    List<BlockRange> ranges = splitBlocks(blocks, fragmentCount);
    List<Integer> fragmentIds =
        selectPositions(fragmentCount, dividesFragments ? part : Part.WHOLE).boxed().toList();
    int streamCount =
        options.chooseStreamCount(database.getNodeCount(), fragmentCount, fragmentIds.size());
    new HistoryRouter(dataset, fragmentCount, fragmentIds, streamCount)
        .routeRanges(
            selectPositions(ranges.size(), dividesFragments ? Part.WHOLE : part)
                .mapToObj(ranges::get)
                .toList(),
            (fragmentId, streamIndex, purchases) -> {
              Integer target = fragmentCount > 1 ? fragmentId : null;
              // A new session returns to the fragment's node after a failover has moved the last.
              try (Session session = database.openSession(target == null ? streamIndex : target)) {
                for (Map.Entry<GeneratedTable, String> table : tableNames.entrySet()) {
                  loadRows(
                      session,
                      new Database.Destination(table.getValue(), target),
                      writer -> table.getKey().writeRows(dataset, purchases, writer),
                      "WHERE purchase_id = " + purchases.getFirstId());
                }
              }
              progress.accept(purchases.getTicketCount());
            });
  }

  private static IntStream selectPositions(int count, Part part) {
    return IntStream.range(0, count).filter(part::ownsPosition);
  }

  /** Returns 1 for a system to whose fragments the loader cannot route. */
  private int countFragments() throws SQLException, InterruptedException {
    if (database.getDialect() != Dialect.LEPANTO) {
      return 1;
    }
    SqlTemplate call = SqlTemplate.parseStatement("CALL lepanto_describe_node()");
    try (Session session = database.openSession(0)) {
      QueryResult node = session.runTask(connection -> call.executeQuery(connection, Map.of()));
      return Integer.parseInt(node.rows().getFirst().getLast().toString());
    }
  }

  /** Returns ranges that have one transaction's tickets for each fragment. */
  private List<BlockRange> splitBlocks(BlockRange blocks, int fragmentCount) {
    int ticketBytes = TICKET_BYTES_WITHOUT_RECEIPT + dataset.getParameters().historyReceiptBytes();
    long ticketLimit = Math.min(options.transactionTickets(), MAX_TRANSACTION_BYTES / ticketBytes);
    long blockTickets = Math.max(1, dataset.countTicketsBefore(1));
    return blocks.splitRange(
        Math.clamp(ticketLimit * fragmentCount / blockTickets, 1, dataset.getAllBlocks().end()));
  }

  /**
   * Runs one COPY unless it has committed before. {@code outcomeClause} selects a row that exists
   * only then.
   */
  private void loadRows(
      Session session,
      Database.Destination destination,
      Consumer<RowWriter> rows,
      String outcomeClause)
      throws SQLException, InterruptedException {
    SqlTemplate outcome =
        SqlTemplate.parseStatement(
            "SELECT 1 FROM %s %s".formatted(destination.tableName(), outcomeClause));
    // In autocommit mode, since COPY with FRAGMENT in a block would involve all fragments.
    session.runTask(
        connection -> {
          try {
            // A peer has no index during the load.
            if (database.getDialect() != Dialect.LEPANTO
                || !outcome.hasRows(connection, Map.of())) {
              database.appendRows(connection, destination, rows);
            }
          } catch (SQLException error) {
            // An earlier attempt may have committed during this one.
            if (!UNIQUE_VIOLATION.equals(error.getSQLState())
                || !outcome.hasRows(connection, Map.of())) {
              throw error;
            }
          }
          return true;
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

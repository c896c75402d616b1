package io.lepanto.workload.load;

import io.lepanto.workload.data.DatasetParameters;

/**
 * How the tables are created and filled.
 *
 * @param connectionCount the parallel connections, or 0 for two to each node, and at least eight
 * @param transactionTickets the tickets in one COPY, unless wide receipts require fewer
 * @param dropsExistingTables whether to drop tables that an earlier run did not create
 * @param bulkTicketCount the tickets to load into a scratch table after the report, during sales
 */
public record LoadOptions(
    int connectionCount,
    int transactionTickets,
    boolean dropsExistingTables,
    long bulkTicketCount) {
  public static final int DEFAULT_TRANSACTION_TICKETS = 1_000_000;
  public static final LoadOptions DEFAULT =
      new LoadOptions(0, DEFAULT_TRANSACTION_TICKETS, false, 0);

  private static final int MIN_DEFAULT_CONNECTIONS = 8;

  public LoadOptions {
    DatasetParameters.checkRange("load-connections", connectionCount, 0, 4096);
    DatasetParameters.checkRange("load-batch-tickets", transactionTickets, 1, Integer.MAX_VALUE);
    DatasetParameters.checkRange("bulk-load-tickets", bulkTicketCount, 0, Long.MAX_VALUE);
  }

  /**
   * Returns the connections for each of the {@code servedCount} fragments that this process loads.
   * Two let a node parse one transaction while the other commits.
   */
  int chooseStreamCount(int nodeCount, int fragmentCount, int servedCount) {
    return connectionCount > 0
        ? Math.ceilDiv(connectionCount, servedCount)
        : Math.ceilDiv(
            Math.max(MIN_DEFAULT_CONNECTIONS, 2 * Math.max(nodeCount, fragmentCount)),
            fragmentCount);
  }
}

package io.lepanto.workload.sales;

import io.lepanto.client.IdempotentTransaction;
import io.lepanto.client.PipelinedTransaction;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Players;
import io.lepanto.workload.data.PurchaseBatch;
import io.lepanto.workload.data.Timestamps;
import io.lepanto.workload.sql.Dialect;
import io.lepanto.workload.sql.SqlTemplate;
import io.lepanto.workload.sql.TemplateTransaction;
import io.lepanto.workload.sql.WorkloadSql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/**
 * Builds the transactions of {@code purchase.sql}. pgjdbc splits a purchase's text into prepared
 * statements and sends them with one Sync, so they form one implicit transaction. Thread-safe.
 */
final class SalesTransactions {
  private static final SqlTemplate INSERT_PURCHASE = WorkloadSql.getStatement("insert_purchase");
  private static final SqlTemplate INSERT_TICKETS = WorkloadSql.getStatement("insert_tickets");
  private static final SqlTemplate DEBIT_ACCOUNT = WorkloadSql.getStatement("debit_account");
  private static final SqlTemplate INSERT_RAFFLE = WorkloadSql.getStatement("insert_raffle_entry");
  private static final SqlTemplate FIND_PURCHASE = WorkloadSql.getStatement("find_purchase");
  private static final SqlTemplate CLAIM_PRIZE = WorkloadSql.getStatement("claim_prize");
  private static final SqlTemplate FIND_CLAIM = WorkloadSql.getStatement("find_claim");

  private final Dialect dialect;
  private final Dataset dataset;
  private final int receiptBytes;
  private final Map<Shape, String> purchaseTexts = new ConcurrentHashMap<>();

  SalesTransactions(Dialect dialect, Dataset dataset, int receiptBytes) {
    this.dialect = dialect;
    this.dataset = dataset;
    this.receiptBytes = receiptBytes;
  }

  IdempotentTransaction createPurchase(Purchase purchase) {
    return new PurchaseTransaction(purchase);
  }

  /** Passes the amount to {@code payment} if an attempt returns one. */
  static IdempotentTransaction createClaim(Request.ClaimRequest claim, LongConsumer payment) {
    Map<String, ?> values =
        Map.of(
            "purchase_id", claim.ticket().purchaseId(),
            "line_number", (short) claim.ticket().lineNumber(),
            "claimed_at", Timestamps.convertToDateTime(claim.claimedAtMicros()));
    return new TemplateTransaction(CLAIM_PRIZE, values) {
      @Override
      public boolean readResults(PreparedStatement statement) throws SQLException {
        ResultSet rows = statement.getResultSet();
        boolean isPaid = rows.next();
        if (isPaid) {
          payment.accept(rows.getLong(1));
        }
        return isPaid;
      }

      @Override
      public boolean isCommitted(Connection connection) throws SQLException {
        return FIND_CLAIM.hasRows(connection, values);
      }
    };
  }

  private String buildPurchaseText(Shape shape) {
    String ticketsText = INSERT_TICKETS.text();
    String valuesRow = ticketsText.substring(ticketsText.lastIndexOf('('));
    List<String> statements = new ArrayList<>();
    statements.add(INSERT_PURCHASE.text());
    statements.add(ticketsText + (", " + valuesRow).repeat(shape.ticketCount() - 1));
    if (shape.usesAccount()) {
      statements.add(DEBIT_ACCOUNT.text());
    }
    if (shape.isRaffle()) {
      statements.add(INSERT_RAFFLE.text());
    }
    return dialect.joinPurchaseStatements(statements);
  }

  private record Shape(int ticketCount, boolean usesAccount, boolean isRaffle) {}

  private final class PurchaseTransaction implements PipelinedTransaction {
    private final Purchase purchase;
    private final PurchaseBatch rows;

    PurchaseTransaction(Purchase purchase) {
      this.purchase = purchase;
      rows = purchase.generateRows(dataset);
    }

    @Override
    public String getSql() {
      Shape shape = new Shape(rows.getTicketCount(), purchase.usesAccount(), purchase.isRaffle());
      return purchaseTexts.computeIfAbsent(shape, SalesTransactions.this::buildPurchaseText);
    }

    @Override
    public void bindParameters(PreparedStatement statement) throws SQLException {
      int index = INSERT_PURCHASE.bindParameters(statement, 1, this::getPurchaseValue);
      for (int ticket = 0; ticket < rows.getTicketCount(); ticket++) {
        index = bindTicket(statement, index, ticket);
      }
      if (purchase.usesAccount()) {
        index = DEBIT_ACCOUNT.bindParameters(statement, index, this::getPurchaseValue);
      }
      if (purchase.isRaffle()) {
        INSERT_RAFFLE.bindParameters(statement, index, this::getPurchaseValue);
      }
    }

    @Override
    public boolean isCommitted(Connection connection) throws SQLException {
      return FIND_PURCHASE.hasRows(connection, Map.of("purchase_id", purchase.purchaseId()));
    }

    private int bindTicket(PreparedStatement statement, int firstIndex, int ticket)
        throws SQLException {
      int lineNumber = rows.getLineNumber(0, ticket);
      return INSERT_TICKETS.bindParameters(
          statement,
          firstIndex,
          name ->
              switch (name) {
                case "line_number" -> (Object) (short) lineNumber;
                case "numbers" -> rows.getNumbers(ticket);
                case "stake_cents" -> rows.getStakeCents(ticket);
                case "receipt" -> generateReceipt(lineNumber);
                default -> getPurchaseValue(name);
              });
    }

    private Object generateReceipt(int lineNumber) {
      if (receiptBytes == 0) {
        return SqlTemplate.NULL_BYTES;
      }
      byte[] receipt = new byte[receiptBytes];
      dataset.fillReceipt(purchase.purchaseId(), lineNumber, receipt);
      return receipt;
    }

    private Object getPurchaseValue(String name) {
      return switch (name) {
        case "purchase_id" -> purchase.purchaseId();
        case "draw_id" -> purchase.drawId();
        case "retailer_id" -> rows.getRetailerId(0);
        case "terminal_id" -> rows.getTerminalId(0);
        case "player_id" ->
            rows.getPlayerId(0) == Players.ANONYMOUS
                ? SqlTemplate.NULL_BIGINT
                : rows.getPlayerId(0);
        case "amount_cents" -> rows.getAmountCents(0);
        case "sold_at" -> Timestamps.convertToDateTime(rows.getSoldAtMicros(0));
        case "serial_number" -> purchase.serialNumber();
        default -> throw new IllegalArgumentException("unknown purchase parameter: " + name);
      };
    }
  }
}

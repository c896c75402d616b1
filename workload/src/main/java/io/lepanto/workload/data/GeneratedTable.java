package io.lepanto.workload.data;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The tables that have generated rows, as they are before draw 39 is settled: that draw is closed
 * and has no numbers yet, and draws 40 and 41 are open.
 */
public enum GeneratedTable {
  DRAWS("draw_id,closes_at,status,winning_numbers,bonus_number"),
  RETAILERS("retailer_id,name,region,chain"),
  ACCOUNTS("player_id,balance_cents"),
  FRAUD_WATCH("player_id,reason,listed_on"),
  PURCHASES("purchase_id,draw_id,retailer_id,terminal_id,player_id,amount_cents,sold_at"),
  TICKETS("purchase_id,line_number,draw_id,numbers,stake_cents,receipt");

  /** The tables that do not depend on the history blocks. */
  public static final List<GeneratedTable> REFERENCE_TABLES =
      List.of(DRAWS, RETAILERS, ACCOUNTS, FRAUD_WATCH);

  public static final List<GeneratedTable> HISTORY_TABLES = List.of(PURCHASES, TICKETS);

  private final String columnNames;

  GeneratedTable(String columnNames) {
    this.columnNames = columnNames;
  }

  public String getTableName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public List<String> getColumnNames() {
    return List.of(columnNames.split(","));
  }

  /** Writes, in key order, a history table's rows in {@code blocks}, or all of another table. */
  public void writeRows(Dataset dataset, BlockRange blocks, RowWriter writer) {
    switch (this) {
      case DRAWS -> writeDraws(dataset.getDraws(), writer);
      case RETAILERS -> writeRetailers(dataset.getRetailers(), writer);
      case ACCOUNTS -> writeAccounts(dataset.getPlayers(), writer);
      case FRAUD_WATCH -> writeWatchList(dataset.getPlayers(), writer);
      case PURCHASES, TICKETS -> dataset.generateBlocks(blocks, createBatchWriter(dataset, writer));
    }
  }

  /** Writes a history table's rows of {@code purchases}, in key order. */
  public void writeRows(Dataset dataset, PurchaseList purchases, RowWriter writer) {
    HistoryBatcher batcher = new HistoryBatcher(dataset, this, createBatchWriter(dataset, writer));
    purchases.forEachPurchase(batcher);
    batcher.flushBatch();
  }

  private Consumer<PurchaseBatch> createBatchWriter(Dataset dataset, RowWriter writer) {
    byte[] receipt = new byte[dataset.getParameters().historyReceiptBytes()];
    return this == TICKETS
        ? batch -> writeTickets(dataset, batch, receipt, writer)
        : batch -> writePurchases(batch, writer);
  }

  public static void writePurchases(PurchaseBatch batch, RowWriter writer) {
    for (int purchase = 0; purchase < batch.getPurchaseCount(); purchase++) {
      writer.beginRow();
      writer.writeBigint(batch.getPurchaseId(purchase));
      writer.writeInteger(batch.getDrawId());
      writer.writeInteger(batch.getRetailerId(purchase));
      writer.writeInteger(batch.getTerminalId(purchase));
      if (batch.getPlayerId(purchase) == Players.ANONYMOUS) {
        writer.writeNull();
      } else {
        writer.writeBigint(batch.getPlayerId(purchase));
      }
      writer.writeInteger(batch.getAmountCents(purchase));
      writer.writeTimestamp(batch.getSoldAtMicros(purchase));
      writer.endRow();
    }
  }

  /** Uses {@code receipt} as the buffer for each receipt. An empty buffer writes NULL. */
  public static void writeTickets(
      Dataset dataset, PurchaseBatch batch, byte[] receipt, RowWriter writer) {
    batch.forEachTicket(
        (purchase, ticket) -> {
          int lineNumber = batch.getLineNumber(purchase, ticket);
          writer.beginRow();
          writer.writeBigint(batch.getPurchaseId(purchase));
          writer.writeSmallint(lineNumber);
          writer.writeInteger(batch.getDrawId());
          writer.writeBigint(batch.getNumbers(ticket));
          writer.writeInteger(batch.getStakeCents(ticket));
          if (receipt.length == 0) {
            writer.writeNull();
          } else {
            dataset.fillReceipt(batch.getPurchaseId(purchase), lineNumber, receipt);
            writer.writeBytes(receipt);
          }
          writer.endRow();
        });
  }

  private static void writeDraws(Draws draws, RowWriter writer) {
    for (int drawId = 1; drawId <= Draws.OPEN_DRAW; drawId++) {
      writer.beginRow();
      writer.writeInteger(drawId);
      writer.writeTimestamp(TimeUnit.SECONDS.toMicros(Draws.getClosingSeconds(drawId)));
      if (drawId < Draws.CLAIMED_DRAW) {
        writer.writeText("drawn");
        writer.writeBigint(draws.getWinningNumbers(drawId));
        writer.writeBigint(draws.getBonusNumber(drawId));
      } else {
        writer.writeText(drawId == Draws.CLAIMED_DRAW ? "closed" : "open");
        writer.writeNull();
        writer.writeNull();
      }
      writer.endRow();
    }
  }

  private static void writeRetailers(Retailers retailers, RowWriter writer) {
    for (int retailerId = 1; retailerId <= Retailers.RETAILER_COUNT; retailerId++) {
      writer.beginRow();
      writer.writeInteger(retailerId);
      writer.writeText(Retailers.formatRetailer(retailerId));
      writer.writeText(Retailers.formatRegion(retailers.getRegionIndex(retailerId)));
      writer.writeText(Retailers.formatChain(retailers.getChainIndex(retailerId)));
      writer.endRow();
    }
  }

  private static void writeAccounts(Players players, RowWriter writer) {
    for (int accountIndex = 0; accountIndex < players.getAccountCount(); accountIndex++) {
      writer.beginRow();
      writer.writeBigint(players.getAccountPlayerId(accountIndex));
      writer.writeBigint(Players.getOpeningBalanceCents(accountIndex));
      writer.endRow();
    }
  }

  private static void writeWatchList(Players players, RowWriter writer) {
    for (int entryIndex = 0; entryIndex < players.getWatchEntryCount(); entryIndex++) {
      writer.beginRow();
      writer.writeBigint(players.getWatchedPlayerId(entryIndex));
      writer.writeText(Players.WATCH_REASONS.get(Players.getWatchReasonIndex(entryIndex)));
      writer.writeDate(Players.getListingDate(entryIndex));
      writer.endRow();
    }
  }
}

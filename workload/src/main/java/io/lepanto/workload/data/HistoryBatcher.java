package io.lepanto.workload.data;

import io.lepanto.workload.data.SeededRandom.Stream;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Generates history purchases, in ascending order, into one reused batch. A purchase's contents
 * follow from its id and ticket count, so any subset costs only its own rows.
 */
final class HistoryBatcher implements PurchaseList.Visitor {
  private static final int PLANTED_TICKET_STEP = 11;

  private final Dataset dataset;
  private final @Nullable GeneratedTable onlyTable;
  private final Consumer<PurchaseBatch> consumer;
  private final PurchaseBatch batch =
      new PurchaseBatch(Dataset.BLOCK_TICKETS, Dataset.BLOCK_TICKETS);
  private final SeededRandom random;
  private final long[] plantedNumbers;
  private int drawId;
  private long drawStart;
  private long drawEnd;
  private double secondsPerTicket;

  /** Given {@code onlyTable}, the costly fields of the other history table are left unspecified. */
  HistoryBatcher(
      Dataset dataset, @Nullable GeneratedTable onlyTable, Consumer<PurchaseBatch> consumer) {
    this.dataset = dataset;
    this.onlyTable = onlyTable;
    this.consumer = consumer;
    random = new SeededRandom(dataset.getParameters().seed());
    plantedNumbers = dataset.getDraws().getPlantedNumbers();
  }

  @Override
  public void visitPurchase(long purchaseId, int ticketCount) {
    long position = purchaseId - 1;
    if (position >= drawEnd || batch.getTicketCount() + ticketCount > Dataset.BLOCK_TICKETS) {
      advanceToDraw(position);
      flushBatch();
    }
    random.seekTo(Stream.HISTORY_PURCHASES, purchaseId);
    int terminalId =
        onlyTable == GeneratedTable.TICKETS
            ? Retailers.skipTerminalId(random)
            : dataset.getRetailers().sampleTerminalId(random);
    long soldAtSeconds =
        Draws.getClosingSeconds(drawId - 1) + (long) ((position - drawStart) * secondsPerTicket);
    batch.addPurchase(
        purchaseId,
        dataset.getRetailers().getRetailerId(terminalId),
        terminalId,
        dataset.getPlayers().samplePlayerId(random),
        TimeUnit.SECONDS.toMicros(soldAtSeconds));
    dataset.addTickets(batch, ticketCount, onlyTable != GeneratedTable.PURCHASES, random);
    if (drawId == Draws.CLOSING_DRAW
        && position - drawStart < (long) plantedNumbers.length * PLANTED_TICKET_STEP) {
      plantNumbers((int) (position - drawStart), ticketCount);
    }
  }

  /** Passes on the purchases generated so far. */
  void flushBatch() {
    if (batch.getPurchaseCount() > 0) {
      consumer.accept(batch);
    }
    batch.resetBatch(drawId);
  }

  private void advanceToDraw(long position) {
    while (position >= drawEnd) {
      drawId++;
      drawStart = drawEnd;
      drawEnd = dataset.countTicketsBefore(dataset.getDrawBlocks(drawId).end());
      secondsPerTicket = (double) Draws.DRAW_INTERVAL_SECONDS / (drawEnd - drawStart);
    }
  }

  /** Replaces numbers of the last purchase, which follows {@code offset} tickets of its draw. */
  private void plantNumbers(int offset, int ticketCount) {
    for (int index = 0; index < plantedNumbers.length; index++) {
      int line = index * PLANTED_TICKET_STEP - offset;
      if (line >= 0 && line < ticketCount) {
        batch.replaceNumbers(batch.getTicketCount() - ticketCount + line, plantedNumbers[index]);
      }
    }
  }
}

package io.lepanto.workload.data;

import io.lepanto.workload.data.SeededRandom.Stream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * All generated data, as a function of its parameters. The history is a sequence of blocks in key
 * order, each of which can be generated alone, on any machine. A history purchase's id is one more
 * than the number of tickets before it. A live purchase's contents follow from its id. Thread-safe.
 */
public final class Dataset {
  public static final int BLOCK_TICKETS = 4096;
  public static final int MAX_TICKETS_PER_PURCHASE = 10;

  /** Entry n - 1 is the percentage of purchases with n tickets. The mean is exactly 3. */
  private static final int[] TICKET_COUNT_PERCENTAGES = {32, 22, 15, 10, 8, 4, 3, 2, 2, 2};

  private static final byte[] TICKET_COUNT_BY_PERCENTILE = expandTicketCounts();
  private static final int PLANTED_TICKET_STEP = 11;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final DatasetParameters parameters;
  private final Draws draws;
  private final Players players;
  private final Retailers retailers;
  private final int blocksPerDraw;

  public Dataset(DatasetParameters parameters) {
    this.parameters = parameters;
    draws = new Draws(parameters);
    players = new Players(parameters);
    retailers = new Retailers(parameters.seed());
    blocksPerDraw =
        (int) Math.ceilDiv(parameters.ticketCount(), (long) Draws.CLOSING_DRAW * BLOCK_TICKETS);
  }

  public DatasetParameters getParameters() {
    return parameters;
  }

  public Draws getDraws() {
    return draws;
  }

  public Players getPlayers() {
    return players;
  }

  public Retailers getRetailers() {
    return retailers;
  }

  public BlockRange getAllBlocks() {
    return new BlockRange(0, blocksPerDraw * Draws.CLOSING_DRAW);
  }

  public BlockRange getDrawBlocks(int drawId) {
    return new BlockRange((drawId - 1) * blocksPerDraw, drawId * blocksPerDraw);
  }

  /** Returns the number of tickets in all blocks before {@code blockIndex}. */
  public long countTicketsBefore(int blockIndex) {
    return Math.multiplyExact(parameters.ticketCount(), blockIndex) / getAllBlocks().end();
  }

  public long countTickets(BlockRange blocks) {
    return countTicketsBefore(blocks.end()) - countTicketsBefore(blocks.start());
  }

  /** Passes each block of {@code range} to {@code consumer}, in one reused batch. */
  public void generateBlocks(BlockRange range, Consumer<PurchaseBatch> consumer) {
    PurchaseBatch batch = new PurchaseBatch(BLOCK_TICKETS, BLOCK_TICKETS);
    SeededRandom random = new SeededRandom(parameters.seed());
    for (int blockIndex = range.start(); blockIndex < range.end(); blockIndex++) {
      fillBlock(batch, blockIndex, random.seekTo(Stream.HISTORY, blockIndex));
      consumer.accept(batch);
    }
  }

  /** Returns a batch that holds the one live purchase with an id from {@link PurchaseIds}. */
  public PurchaseBatch generateLivePurchase(long purchaseId, int drawId, boolean usesAccount) {
    SeededRandom random =
        new SeededRandom(parameters.seed()).seekTo(Stream.LIVE_PURCHASES, purchaseId);
    int terminalId = PurchaseIds.getTerminalId(purchaseId);
    int ticketCount = sampleTicketCount(random);
    PurchaseBatch batch = new PurchaseBatch(1, ticketCount);
    batch.resetBatch(drawId);
    batch.addPurchase(
        purchaseId,
        retailers.getRetailerId(terminalId),
        terminalId,
        usesAccount ? players.sampleAccountPlayerId(random) : players.samplePlayerId(random),
        TimeUnit.MILLISECONDS.toMicros(PurchaseIds.getEpochMillis(purchaseId)));
    addTickets(batch, ticketCount, random);
    return batch;
  }

  /** Fills {@code receipt} with the ticket's incompressible bytes. */
  public void fillReceipt(long purchaseId, int lineNumber, byte[] receipt) {
    SeededRandom random =
        new SeededRandom(parameters.seed() + lineNumber).seekTo(Stream.RECEIPTS, purchaseId);
    int offset = 0;
    for (; offset + Long.BYTES <= receipt.length; offset += Long.BYTES) {
      LONG_VIEW.set(receipt, offset, random.nextLong());
    }
    for (; offset < receipt.length; offset++) {
      receipt[offset] = (byte) random.nextLong();
    }
  }

  private void fillBlock(PurchaseBatch batch, int blockIndex, SeededRandom random) {
    int drawId = blockIndex / blocksPerDraw + 1;
    BlockRange drawBlocks = getDrawBlocks(drawId);
    long drawStart = countTicketsBefore(drawBlocks.start());
    double secondsPerTicket = (double) Draws.DRAW_INTERVAL_SECONDS / countTickets(drawBlocks);
    long openingSeconds = Draws.getClosingSeconds(drawId - 1);
    long position = countTicketsBefore(blockIndex);
    long end = countTicketsBefore(blockIndex + 1);
    batch.resetBatch(drawId);
    while (position < end) {
      int terminalId = retailers.sampleTerminalId(random);
      long soldAtSeconds = openingSeconds + (long) ((position - drawStart) * secondsPerTicket);
      batch.addPurchase(
          position + 1,
          retailers.getRetailerId(terminalId),
          terminalId,
          players.samplePlayerId(random),
          TimeUnit.SECONDS.toMicros(soldAtSeconds));
      int ticketCount = (int) Math.min(sampleTicketCount(random), end - position);
      addTickets(batch, ticketCount, random);
      position += ticketCount;
    }
    if (drawId == Draws.CLOSING_DRAW && blockIndex == drawBlocks.start()) {
      long[] plantedNumbers = draws.getPlantedNumbers();
      for (int index = 0; index < plantedNumbers.length; index++) {
        batch.replaceNumbers(index * PLANTED_TICKET_STEP, plantedNumbers[index]);
      }
    }
  }

  private void addTickets(PurchaseBatch batch, int ticketCount, SeededRandom random) {
    for (int line = 0; line < ticketCount; line++) {
      int percentile = random.nextInt(100);
      int stakeCents = percentile < 80 ? 200 : percentile < 95 ? 400 : 1000;
      batch.addTicket(draws.sampleNumbers(random), stakeCents);
    }
  }

  private static int sampleTicketCount(SeededRandom random) {
    return TICKET_COUNT_BY_PERCENTILE[random.nextInt(100)];
  }

  private static byte[] expandTicketCounts() {
    byte[] ticketCounts = new byte[100];
    int percentile = 0;
    for (int count = 1; count <= MAX_TICKETS_PER_PURCHASE; count++) {
      for (int share = 0; share < TICKET_COUNT_PERCENTAGES[count - 1]; share++) {
        ticketCounts[percentile++] = (byte) count;
      }
    }
    return ticketCounts;
  }
}

package io.lepanto.workload.data;

import io.lepanto.workload.data.SeededRandom.Stream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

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
  private static final int[] STAKE_CENTS_BY_VIGINTILE =
      IntStream.range(0, 20).map(index -> index < 16 ? 200 : index < 19 ? 400 : 1000).toArray();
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
    HistoryBatcher batcher = new HistoryBatcher(this, null, consumer);
    for (int blockIndex = range.start(); blockIndex < range.end(); blockIndex++) {
      listPurchases(new BlockRange(blockIndex, blockIndex + 1), batcher);
      batcher.flushBatch();
    }
  }

  /** Passes the id and ticket count of each purchase in {@code range} to {@code visitor}. */
  public void listPurchases(BlockRange range, PurchaseList.Visitor visitor) {
    SeededRandom random = new SeededRandom(parameters.seed());
    for (int blockIndex = range.start(); blockIndex < range.end(); blockIndex++) {
      random.seekTo(Stream.HISTORY, blockIndex);
      long end = countTicketsBefore(blockIndex + 1);
      for (long position = countTicketsBefore(blockIndex); position < end; ) {
        int ticketCount = (int) Math.min(sampleTicketCount(random), end - position);
        visitor.visitPurchase(position + 1, ticketCount);
        position += ticketCount;
      }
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
    addTickets(batch, ticketCount, true, random);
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

  /** Adds tickets to the last purchase. Their stakes do not depend on {@code needsNumbers}. */
  void addTickets(PurchaseBatch batch, int ticketCount, boolean needsNumbers, SeededRandom random) {
    for (int line = 0; line < ticketCount; line++) {
      batch.addTicket(0, STAKE_CENTS_BY_VIGINTILE[random.nextInt(20)]);
    }
    for (int line = 0; needsNumbers && line < ticketCount; line++) {
      batch.replaceNumbers(
          batch.getTicketCount() - ticketCount + line, draws.sampleNumbers(random));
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

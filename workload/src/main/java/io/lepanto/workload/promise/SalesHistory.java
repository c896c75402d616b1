package io.lepanto.workload.promise;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** What the clients of {@link SalesWorkload} sent and got back. The queues are thread-safe. */
record SalesHistory(
    Queue<Operation<Sale, Boolean>> sales,
    Queue<Operation<Sale, List<Long>>> readBacks,
    Queue<Operation<Integer, Long>> closes,
    Queue<Operation<Integer, Totals>> seals,
    Queue<Operation<Settlement, Long>> settlements,
    Queue<Operation<Claim, Boolean>> claims,
    Queue<Operation<String, Audit>> audits) {
  /** Stands for no account, no serial number or no claim. */
  static final long NONE = -1;

  static final int WINNER_MODULUS = 8;

  private static final int TICKET_CENTS = 100;
  private static final int FULL_RECEIPT_BYTES = 2000;

  SalesHistory() {
    this(
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>());
  }

  /** One attempt to sell a purchase. Every row that it writes holds {@code attemptId}. */
  record Sale(
      long attemptId,
      long purchaseId,
      int drawId,
      int ticketCount,
      long accountId,
      long serialNumber) {
    long getAmountCents() {
      return (long) ticketCount * TICKET_CENTS;
    }

    List<Ticket> getTickets() {
      return IntStream.range(0, ticketCount).mapToObj(line -> createTicket(line)).toList();
    }

    private Ticket createTicket(int line) {
      Random random = new Random(attemptId * 1_000_003 + line);
      long numbers = random.nextLong() >>> 15;
      byte[] receipt = new byte[random.nextInt(16) == 0 ? FULL_RECEIPT_BYTES : 8];
      random.nextBytes(receipt);
      return new Ticket(
          new TicketKey(purchaseId, line), attemptId, drawId, numbers, ByteBuffer.wrap(receipt));
    }
  }

  record TicketKey(long purchaseId, long lineNumber) {}

  record Ticket(TicketKey key, long attemptId, long drawId, long numbers, ByteBuffer receipt) {
    boolean isWinner() {
      return numbers % WINNER_MODULUS == 0;
    }
  }

  record Totals(long ticketCount, long checksum) {}

  record Settlement(long settlementId, int drawId) {}

  record Claim(long claimId, TicketKey ticket) {}

  record Prize(long settlementId, long claimId) {}

  /** The number of purchases, the number of tickets that they name, and the number that join. */
  record Audit(long purchaseCount, long expectedTicketCount, long actualTicketCount) {}

  /**
   * The tables after the run.
   *
   * @param serialAttemptIds the attempt that bought each serial number
   */
  record FinalState(
      List<Sale> purchases,
      List<Ticket> tickets,
      Map<Long, Long> serialAttemptIds,
      Map<Long, Long> balances,
      Map<TicketKey, Prize> prizes) {}

  /** Odd accounts run out of money during a run. */
  static long getInitialBalance(long accountId) {
    return accountId % 2 == 0 ? 1_000_000_000 : 5_000;
  }
}

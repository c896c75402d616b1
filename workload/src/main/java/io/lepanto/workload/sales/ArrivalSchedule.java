package io.lepanto.workload.sales;

import io.lepanto.workload.data.Part;
import io.lepanto.workload.data.SeededRandom;
import io.lepanto.workload.sales.Request.ClaimRequest;
import io.lepanto.workload.sales.Request.PurchaseRequest;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;

/**
 * The open-loop Poisson process of customers, which never depends on the database's answers. A
 * customer picks a terminal uniformly, so each terminal sees a Poisson process too. One schedule
 * serves all terminals, because a race needs two of them at the same instant. Not thread-safe.
 */
final class ArrivalSchedule {
  /** The arrivals per 1,000 purchases. A contested raffle arrival makes two purchases. */
  private enum Arrival {
    CASH(880),
    ACCOUNT(100),
    RAFFLE(18),
    CONTESTED_RAFFLE(1),
    CLAIM(27),
    DOUBLE_CLAIM(3);

    static final int TOTAL_WEIGHT = 1029;

    final int weight;

    Arrival(int weight) {
      this.weight = weight;
    }
  }

  private static final List<Arrival> ARRIVALS = List.of(Arrival.values());
  private static final double PURCHASES_PER_TOTAL_WEIGHT = 1000;

  private final SeededRandom random;
  private final Part part;
  private final int terminalCount;
  private final List<WinningTicket> winners;
  private final double meanGapMicros;
  private final double rampMicros;
  private double elapsedMicros;
  private long serialCount;
  private long claimCount;
  private long lastClaimedAtMicros;

  /**
   * Creates the schedule of one part.
   *
   * @param terminalCount the terminals of this part
   * @param winners claimed in order; once all are claimed, they are presented again
   */
  ArrivalSchedule(
      long seed, SalesOptions options, Part part, int terminalCount, List<WinningTicket> winners) {
    random = new SeededRandom(seed).seekTo(SeededRandom.Stream.ARRIVALS, part.index());
    this.part = part;
    this.terminalCount = terminalCount;
    this.winners = winners;
    double arrivalsPerSecond =
        (double) options.rate() / part.count() * Arrival.TOTAL_WEIGHT / PURCHASES_PER_TOTAL_WEIGHT;
    meanGapMicros = TimeUnit.SECONDS.toMicros(1) / arrivalsPerSecond;
    rampMicros = (double) options.getRampMicros();
  }

  /** Advances to the next arrival, and returns its time since the start of sales. */
  long advanceMicros() {
    do {
      elapsedMicros -= meanGapMicros * Math.log(1 - random.nextDouble());
    } while (random.nextDouble() * rampMicros > elapsedMicros); // Thins the ramp's arrivals.
    return (long) elapsedMicros;
  }

  /** Passes each request of the current arrival, with its terminal's index, to {@code target}. */
  void emitRequests(long scheduledMicros, ObjIntConsumer<Request> target) {
    Arrival arrival = sampleArrival();
    int terminalIndex = random.nextInt(terminalCount);
    int rivalIndex = (terminalIndex + 1 + random.nextInt(terminalCount - 1)) % terminalCount;
    switch (arrival) {
      case CASH, ACCOUNT ->
          target.accept(
              new PurchaseRequest(
                  scheduledMicros, arrival == Arrival.ACCOUNT, Purchase.NO_SERIAL_NUMBER),
              terminalIndex);
      case RAFFLE, CONTESTED_RAFFLE -> {
        long serialNumber = serialCount++ * part.count() + part.index() + 1;
        Request request = new PurchaseRequest(scheduledMicros, false, serialNumber);
        target.accept(request, terminalIndex);
        if (arrival == Arrival.CONTESTED_RAFFLE) {
          target.accept(request, rivalIndex);
        }
      }
      case CLAIM, DOUBLE_CLAIM -> {
        if (!winners.isEmpty()) {
          WinningTicket ticket = winners.get((int) (claimCount++ % winners.size()));
          target.accept(createClaim(ticket, scheduledMicros), terminalIndex);
          if (arrival == Arrival.DOUBLE_CLAIM) {
            target.accept(createClaim(ticket, scheduledMicros), rivalIndex);
          }
        }
      }
    }
  }

  private ClaimRequest createClaim(WinningTicket ticket, long scheduledMicros) {
    lastClaimedAtMicros = Math.max(lastClaimedAtMicros + 1, scheduledMicros);
    return new ClaimRequest(ticket, lastClaimedAtMicros);
  }

  private Arrival sampleArrival() {
    int remainingWeight = random.nextInt(Arrival.TOTAL_WEIGHT);
    int index = 0;
    while (remainingWeight >= ARRIVALS.get(index).weight) {
      remainingWeight -= ARRIVALS.get(index++).weight;
    }
    return ARRIVALS.get(index);
  }
}

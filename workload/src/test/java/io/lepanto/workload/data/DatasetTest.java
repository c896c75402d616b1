package io.lepanto.workload.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatasetTest {
  private record Ticket(
      long purchaseId, int line, int drawId, long playerId, long soldAt, long numbers, int stake) {}

  @Test
  void followsTheSpecifiedDistributions() {
    Dataset dataset = createDataset(1_000_000, 3);
    List<Ticket> tickets = generateTickets(dataset, dataset.getAllBlocks());
    List<Ticket> purchases = tickets.stream().filter(ticket -> ticket.line() == 1).toList();
    Map<Long, Long> ticketCounts = new HashMap<>();
    tickets.forEach(ticket -> ticketCounts.merge(ticket.numbers(), 1L, Long::sum));
    List<Long> sortedCounts = ticketCounts.values().stream().sorted().toList().reversed();

    assertThat(ticketCounts.keySet())
        .allMatch(numbers -> Long.bitCount(numbers) == 6 && numbers >>> 49 == 0);
    assertThat(ticketCounts.get(dataset.getDraws().getHotNumbers()))
        .isCloseTo(110_000, withinPercentage(2));
    // 14% of the tickets, divided by the 10,000th harmonic number.
    assertThat(sortedCounts.get(1)).isCloseTo(14_304, withinPercentage(4));
    assertThat(sortedCounts.get(2)).isCloseTo(7152, withinPercentage(4));
    assertThat(purchases.size()).isCloseTo(333_333, withinPercentage(1));
    assertThat(tickets.stream().mapToInt(Ticket::line).max()).hasValue(10);
    assertThat(tickets.stream().mapToLong(Ticket::stake).sum())
        .isCloseTo(270_000_000, withinPercentage(1));
    assertThat(purchases.stream().filter(first -> first.playerId() == Players.ANONYMOUS).count())
        .isCloseTo(133_333, withinPercentage(2));
    assertThat(purchases)
        .isSortedAccordingTo(Comparator.comparingLong(Ticket::purchaseId))
        .isSortedAccordingTo(Comparator.comparingLong(Ticket::soldAt));
  }

  @ParameterizedTest
  @ValueSource(longs = {4000, 4039, 200_001})
  void dividesExactlyTheRequestedTicketsEvenlyAmongDraws(long ticketCount) {
    Dataset dataset = createDataset(ticketCount, 1);
    assertThat(generateTickets(dataset, dataset.getAllBlocks())).hasSize((int) ticketCount);
    for (int drawId = 1; drawId <= Draws.CLOSING_DRAW; drawId++) {
      List<Ticket> tickets = generateTickets(dataset, dataset.getDrawBlocks(drawId));
      assertThat((long) tickets.size()).isBetween(ticketCount / 40, ticketCount / 40 + 1);
      assertThat(tickets.stream().map(Ticket::drawId).distinct()).containsExactly(drawId);
    }
  }

  @Test
  void generatesAnyBlockAloneAtTheTargetScale() {
    Dataset dataset = createDataset(20_000_000_000L, 1);
    int end = dataset.getAllBlocks().end();
    List<Ticket> lastBlock = generateTickets(dataset, new BlockRange(end - 1, end));
    assertThat(generateTickets(createDataset(20_000_000_000L, 1), new BlockRange(end - 3, end)))
        .endsWith(lastBlock.toArray(Ticket[]::new));
    assertThat(generateTickets(createDataset(20_000_000_000L, 2), new BlockRange(end - 1, end)))
        .isNotEqualTo(lastBlock);
    Ticket last = lastBlock.getLast();
    assertThat(last.purchaseId() + last.line() - 1).isEqualTo(20_000_000_000L);
  }

  @Test
  void limitsTheMatchesOfTheHotCombinationForEverySeed() {
    for (long seed = 0; seed < 50; seed++) {
      Draws draws = createDataset(4000, seed).getDraws();
      List<Integer> matchCounts =
          IntStream.rangeClosed(1, Draws.CLOSING_DRAW)
              .mapToObj(id -> Long.bitCount(draws.getHotNumbers() & draws.getWinningNumbers(id)))
              .toList();
      assertThat(matchCounts).allMatch(count -> count <= 3).endsWith(3);
    }
  }

  @ParameterizedTest
  @CsvSource({"30000, 0.6", "5000000, 0.9", "5000000, 1"})
  void samplesZipfRanksWithTheExactWeights(int count, double exponent) {
    ZipfSampler sampler = new ZipfSampler(count, exponent);
    SeededRandom random = new SeededRandom(1).seekTo(SeededRandom.Stream.HISTORY, 0);
    int[] ranks = IntStream.generate(() -> sampler.sampleRank(random)).limit(1_000_000).toArray();
    for (int limit : new int[] {10, 1000, count / 50, count / 2}) {
      double expectedShare = sumWeights(limit, exponent) / sumWeights(count, exponent);
      assertThat(IntStream.of(ranks).filter(rank -> rank < limit).count() / 1e6)
          .isCloseTo(expectedShare, withinPercentage(2));
    }
  }

  @Test
  void indexesCombinationsInAscendingOrder() {
    long previous = 0;
    for (int index = 0; index < Combinations.COMBINATION_COUNT; index += 997) {
      long numbers = Combinations.computeNumbers(index);
      assertThat(numbers).isGreaterThan(previous);
      assertThat(Combinations.computeIndex(numbers)).isEqualTo(index);
      previous = numbers;
    }
    assertThat(Combinations.computeIndex(0b111111L << 43))
        .isEqualTo(Combinations.COMBINATION_COUNT - 1);
  }

  @Test
  void allocatesAscendingPurchaseIdsWhileTheClockGoesBack() {
    PurchaseIds ids = new PurchaseIds(PurchaseIds.MAX_TERMINAL_ID);
    List<Long> allocated =
        LongStream.range(0, 100)
            .mapToObj(step -> ids.allocateId(1_800_000_000_000L - step))
            .toList();
    assertThat(allocated)
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(id -> id > PurchaseIds.FIRST_LIVE_ID)
        .allMatch(id -> PurchaseIds.getTerminalId(id) == PurchaseIds.MAX_TERMINAL_ID);
  }

  @Test
  void rejectsParametersOutOfRange() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createDataset(10, 1))
        .withMessageContaining("tickets must be between 4000");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new DatasetParameters(4000, 1, Double.NaN, 0))
        .withMessageContaining("hot-share");
  }

  private static double sumWeights(int count, double exponent) {
    return IntStream.rangeClosed(1, count).mapToDouble(rank -> Math.pow(rank, -exponent)).sum();
  }

  private static Dataset createDataset(long ticketCount, long seed) {
    return new Dataset(
        new DatasetParameters(ticketCount, seed, DatasetParameters.DEFAULT_HOT_SHARE, 0));
  }

  private static List<Ticket> generateTickets(Dataset dataset, BlockRange blocks) {
    List<Ticket> tickets = new ArrayList<>();
    dataset.generateBlocks(
        blocks,
        batch ->
            batch.forEachTicket(
                (purchase, ticket) ->
                    tickets.add(
                        new Ticket(
                            batch.getPurchaseId(purchase),
                            batch.getLineNumber(purchase, ticket),
                            batch.getDrawId(),
                            batch.getPlayerId(purchase),
                            batch.getSoldAtMicros(purchase),
                            batch.getNumbers(ticket),
                            batch.getStakeCents(ticket)))));
    return tickets;
  }
}

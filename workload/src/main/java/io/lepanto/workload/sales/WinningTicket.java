package io.lepanto.workload.sales;

import io.lepanto.workload.data.BlockRange;
import io.lepanto.workload.data.Combinations;
import io.lepanto.workload.data.Dataset;
import io.lepanto.workload.data.Draws;
import io.lepanto.workload.data.Part;
import io.lepanto.workload.data.PurchaseBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** A ticket of draw 39 that has a prize to claim. */
public record WinningTicket(long purchaseId, int lineNumber, long prizeCents) {
  /** For all parts together. */
  private static final int MAX_TICKET_COUNT = 1_000_000;

  private static final int BLOCKS_PER_ROUND = 1024;

  /** Returns the winners that {@code part} claims, from all over the draw, in random order. */
  static List<WinningTicket> findWinners(Dataset dataset, Part part) {
    Random random = new Random(dataset.getParameters().seed());
    List<BlockRange> blocks =
        new ArrayList<>(dataset.getDrawBlocks(Draws.CLAIMED_DRAW).splitRange(1));
    Collections.shuffle(blocks, random);
    long winningNumbers = dataset.getDraws().getWinningNumbers(Draws.CLAIMED_DRAW);
    List<WinningTicket> winners = new ArrayList<>();
    int maxCount = MAX_TICKET_COUNT / part.count();
    for (int start = 0;
        start < blocks.size() && winners.size() < maxCount;
        start += BLOCKS_PER_ROUND) {
      IntStream.range(start, Math.min(blocks.size(), start + BLOCKS_PER_ROUND))
          .parallel()
          .filter(part::ownsPosition)
          .mapToObj(index -> findBlockWinners(dataset, blocks.get(index), winningNumbers))
          .forEachOrdered(winners::addAll);
    }
    Collections.shuffle(winners, random);
    return winners;
  }

  private static List<WinningTicket> findBlockWinners(
      Dataset dataset, BlockRange block, long winningNumbers) {
    List<WinningTicket> winners = new ArrayList<>();
    dataset.generateBlocks(block, batch -> addWinners(batch, winningNumbers, winners));
    return winners;
  }

  private static void addWinners(
      PurchaseBatch batch, long winningNumbers, List<WinningTicket> winners) {
    batch.forEachTicket(
        (purchase, ticket) -> {
          int matchCount = Combinations.countMatches(batch.getNumbers(ticket), winningNumbers);
          if (matchCount >= Combinations.MIN_PRIZE_MATCHES) {
            winners.add(
                new WinningTicket(
                    batch.getPurchaseId(purchase),
                    batch.getLineNumber(purchase, ticket),
                    Combinations.computePrizeCents(batch.getStakeCents(ticket), matchCount)));
          }
        });
  }
}

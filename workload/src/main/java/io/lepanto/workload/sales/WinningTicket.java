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

/** A ticket of draw 39 that has a prize to claim. */
public record WinningTicket(long purchaseId, int lineNumber, long prizeCents) {
  private static final int MAX_TICKET_COUNT = 1_000_000;

  /** Returns the winners that {@code part} claims, from all over the draw, in random order. */
  static List<WinningTicket> findWinners(Dataset dataset, Part part) {
    Random random = new Random(dataset.getParameters().seed());
    List<BlockRange> blocks =
        new ArrayList<>(dataset.getDrawBlocks(Draws.CLAIMED_DRAW).splitRange(1));
    Collections.shuffle(blocks, random);
    long winningNumbers = dataset.getDraws().getWinningNumbers(Draws.CLAIMED_DRAW);
    List<WinningTicket> winners = new ArrayList<>();
    for (int index = 0; index < blocks.size() && winners.size() < MAX_TICKET_COUNT; index++) {
      if (part.ownsPosition(index)) {
        dataset.generateBlocks(
            blocks.get(index), batch -> addWinners(batch, winningNumbers, winners));
      }
    }
    Collections.shuffle(winners, random);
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

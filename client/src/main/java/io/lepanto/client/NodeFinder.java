package io.lepanto.client;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Chooses further nodes to try while one transaction keeps being refused, since the terminal's own
 * nodes may be cut off from a fragment that is available.
 *
 * <p>The fragment's home nodes come first. One of them serves it if anyone does, and if both are
 * down, the attempts to log in cost the other nodes nothing. Random nodes follow, ever more rarely.
 */
final class NodeFinder {
  private static final Pattern FRAGMENT_REFUSAL =
      Pattern.compile("fragment (\\d{1,9}) is unavailable");
  private static final long FIRST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int nodeCount;
  private boolean hasChosenHomeNodes;
  private long delayNanos = FIRST_DELAY_NANOS;

  NodeFinder(int nodeCount) {
    this.nodeCount = nodeCount;
  }

  /**
   * Returns the nodes to connect to now, usually none, {@code elapsedNanos} into the transaction.
   */
  List<Integer> chooseNodes(SQLException refusal, long elapsedNanos) {
    Matcher matcher = FRAGMENT_REFUSAL.matcher(String.valueOf(refusal.getMessage()));
    if (!hasChosenHomeNodes && matcher.find()) {
      hasChosenHomeNodes = true;
      int fragmentId = Integer.parseInt(matcher.group(1));
      return List.of(fragmentId % nodeCount, (fragmentId + 1) % nodeCount);
    }
    if (elapsedNanos < delayNanos) {
      return List.of();
    }
    delayNanos = 2 * elapsedNanos;
    return List.of(ThreadLocalRandom.current().nextInt(nodeCount));
  }
}

package io.lepanto.client;

import java.sql.SQLException;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Chooses further nodes to try while one transaction keeps being refused, since the terminal's own
 * nodes may be cut off from a fragment that is available.
 *
 * <p>It alternates between the fragment's two home nodes, at growing intervals. One of them serves
 * the fragment if anyone does, and if both are down, the attempts to log in cost the other nodes
 * nothing. After a second, random nodes are tried as well.
 */
final class NodeFinder {
  private static final Pattern FRAGMENT_REFUSAL =
      Pattern.compile("fragment (\\d{1,9}) is unavailable");
  private static final long FIRST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RANDOM_NODE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int RANDOM_NODE_PERIOD = 3;

  private final int nodeCount;
  private int choiceCount;
  private long nextChoiceNanos;
  private long intervalNanos = FIRST_INTERVAL_NANOS;

  NodeFinder(int nodeCount) {
    this.nodeCount = nodeCount;
  }

  /** Returns a node to connect to, if one is due {@code elapsedNanos} into the transaction. */
  OptionalInt chooseNode(SQLException refusal, long elapsedNanos) {
    Matcher matcher = FRAGMENT_REFUSAL.matcher(String.valueOf(refusal.getMessage()));
    boolean namesFragment = matcher.find();
    boolean allowsRandomNode = elapsedNanos >= RANDOM_NODE_DELAY_NANOS;
    if (elapsedNanos < nextChoiceNanos || !(namesFragment || allowsRandomNode)) {
      return OptionalInt.empty();
    }
    nextChoiceNanos = elapsedNanos + intervalNanos;
    intervalNanos += intervalNanos / 2;
    int choiceIndex = choiceCount++;
    if (!namesFragment || (allowsRandomNode && choiceIndex % RANDOM_NODE_PERIOD == 0)) {
      return OptionalInt.of(ThreadLocalRandom.current().nextInt(nodeCount));
    }
    return OptionalInt.of((Integer.parseInt(matcher.group(1)) + choiceIndex % 2) % nodeCount);
  }
}

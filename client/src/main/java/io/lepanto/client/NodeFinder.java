package io.lepanto.client;

import java.sql.SQLException;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Chooses further nodes to try while one transaction keeps being refused, since the terminal's own
 * nodes may be cut off from a fragment that is available.
 *
 * <p>It alternates, at growing intervals, between those of the fragment's home nodes that the
 * refusal reports as down. If they really are, the attempts to log in cost the other nodes nothing.
 * A node that is up and does not serve may be overloaded, and the logins of all terminals would
 * keep it so. After a second, random nodes are tried as well.
 */
final class NodeFinder {
  private static final Pattern FRAGMENT_REFUSAL = Pattern.compile("fragment \\d+ is unavailable");
  private static final Pattern DOWN_NODE = Pattern.compile("node (\\d{1,9}) is down");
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
    String message = String.valueOf(refusal.getMessage());
    boolean namesFragment = FRAGMENT_REFUSAL.matcher(message).find();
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
    List<Integer> downNodeIds =
        DOWN_NODE.matcher(message).results().map(node -> Integer.valueOf(node.group(1))).toList();
    return downNodeIds.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(downNodeIds.get(choiceIndex % downNodeIds.size()) % nodeCount);
  }
}

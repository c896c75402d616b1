package io.lepanto.dataflow.exchange;

import io.lepanto.common.codec.Codec;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.dataflow.exchange.ExchangeMessage.Chunk;
import io.lepanto.dataflow.exchange.ExchangeMessage.ExchangeId;
import io.lepanto.dataflow.exchange.ExchangeSender.Remainder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Sends what is left for each destination at the end of a repartition through the {@link NodeGrid}.
 * A small repartition consists only of such remainders, and so costs a node about 2 sqrt(N) chunks
 * in place of N. A relay does not decode the pages. See journal/node-count.md.
 */
final class RemainderRelay {
  /** Forwarding more bytes than this takes longer than their offer, grant and chunk. */
  private static final int MAX_RELAYED_BYTES = 16 << 10;

  private static final Codec<Remainder> CODEC = RecordCodec.of(Remainder.class);

  private final QueryChannels channels;
  private final NodeGrid grid;
  private final ExchangeId id;

  /** Allocates the exchange of the first hop, so every node must call it at the same step. */
  RemainderRelay(QueryChannels channels, NodeGrid grid) {
    this.channels = channels;
    this.grid = grid;
    id = channels.allocateExchangeId();
  }

  /**
   * Moves the remainders of {@code sender} to their relays, and adds to it those that this node
   * relays. Those for this node go to {@code receiver}.
   *
   * @return the number of rows that went to {@code receiver}
   */
  long relayRemainders(ExchangeSender sender, ExchangeReceiver receiver) {
    int localNodeId = channels.getTree().localNodeId();
    List<Integer> relayIds = grid.listRelays();
    // A node holds the remainders from its whole row at once, so they must fit in its budget.
    long rowShareBytes = channels.getOptions().creditBytes() / Math.max(1, relayIds.size());
    List<Remainder> ownRemainders =
        sender.takeRemainders(
            nodeId -> grid.findRelay(nodeId) != localNodeId,
            (int) Math.min(MAX_RELAYED_BYTES, rowShareBytes));
    // One sender at a time has offers open, which keeps the queue of this node's link short.
    sender.awaitEmptyQueue();
    ExchangeSender firstHop = channels.openSender(id, relayIds, 2 * relayIds.size());
    // A wait here could deadlock, because a relay grants credit only once it has got past this
    // loop.
    for (Remainder remainder : ownRemainders) {
      firstHop.addPagesWithoutWait(
          grid.findRelay(remainder.receiverId()),
          remainder.rowCount(),
          List.of(CODEC.encode(remainder)));
    }
    firstHop.endStreams();

    ExchangeReceiver arrivals = channels.getReceiver(id);
    arrivals.expectSenders(grid.countRelayedNodes());
    arrivals.endLocalPages();
    arrivals.open();
    Queue<Remainder> remainders = new ArrayDeque<>();
    for (byte[] page = arrivals.takeEncodedPage();
        page != null;
        page = arrivals.takeEncodedPage()) {
      remainders.add(CODEC.decode(page));
    }
    arrivals.close();
    firstHop.awaitDrained();
    channels.removeExchange(id);

    List<Integer> columnPeerIds = grid.listColumnPeers();
    sender.allowUnsolicitedBytes(
        columnPeerIds, channels.computeUnsolicitedBytes(columnPeerIds.size()));
    long localRowCount = 0;
    for (Remainder remainder = remainders.poll();
        remainder != null;
        remainder = remainders.poll()) {
      if (remainder.receiverId() == localNodeId) {
        localRowCount += remainder.rowCount();
        receiver.handleChunk(
            localNodeId, new Chunk(id, false, remainder.rowCount(), remainder.pages()));
      } else {
        sender.addPages(remainder.receiverId(), remainder.rowCount(), remainder.pages());
      }
    }
    return localRowCount;
  }
}

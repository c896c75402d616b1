package io.lepanto.dataflow.exchange;

import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.MessageType;
import java.util.List;

/**
 * The protocol of exchanges. Rows go from a sender to a receiver:
 *
 * <pre>
 * sender                      receiver
 *   Chunk (unsolicited) --->            the first few kilobytes need no credit
 *   Offer               --->
 *                       &lt;---  Grant     when the node's credit budget has room
 *   Chunk               --->            the oldest offered chunk
 *   End                 --->            with the row count, so that a loss is an error
 * </pre>
 *
 * <p>Small values are combined along the {@link NodeTree}: a Partial goes up each edge, and the
 * Total comes down. An all-to-all exchange adds up its row counts that way and sends no End.
 */
sealed interface ExchangeMessage {
  MessageType<ExchangeMessage> TYPE =
      new MessageType<>("exchange.message", ExchangeMessage.class, TrafficClass.QUERY);

  ExchangeId id();

  /** The {@code sequenceNumber}th exchange of a query. All nodes number them alike. */
  record ExchangeId(long queryId, int sequenceNumber) {}

  record Offer(ExchangeId id, int byteCount) implements ExchangeMessage {}

  /** Also tells the sender {@link AdaptiveCreditBudget#getLinkBytes}, for sizing later chunks. */
  record Grant(ExchangeId id, long linkBytes) implements ExchangeMessage {}

  /** Pages, each of which is one encoded batch. */
  record Chunk(ExchangeId id, boolean usesCredit, int rowCount, List<byte[]> pages)
      implements ExchangeMessage {
    int countBytes() {
      return countBytes(pages);
    }

    static int countBytes(List<byte[]> pages) {
      int byteCount = 0;
      for (byte[] page : pages) {
        byteCount += page.length;
      }
      return byteCount;
    }
  }

  record End(ExchangeId id, long rowCount) implements ExchangeMessage {}

  /** The combined value of the sender's subtree. */
  record Partial(ExchangeId id, byte[] value) implements ExchangeMessage {}

  /** The combined value of all nodes. */
  record Total(ExchangeId id, byte[] value) implements ExchangeMessage {}
}

package io.lepanto.execution.exchange;

import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.MessageType;

/**
 * The exchange protocol between one sender and one receiver.
 *
 * <pre>
 * sender                      receiver
 *   Page (unsolicited)  --->            the first few kilobytes need no credit
 *   Offer               --->
 *                       &lt;---  Grant     when the node's credit budget has room
 *   Page                --->            the oldest offered page
 *   End                 --->            with the row count, so that a loss is an error
 * </pre>
 */
sealed interface ExchangeMessage {
  MessageType<ExchangeMessage> TYPE =
      new MessageType<>("exchange.message", ExchangeMessage.class, TrafficClass.QUERY);

  ExchangeId id();

  /** The {@code sequenceNumber}th exchange of a query. All nodes number them alike. */
  record ExchangeId(long queryId, int sequenceNumber) {}

  record Offer(ExchangeId id, int byteCount) implements ExchangeMessage {}

  record Grant(ExchangeId id) implements ExchangeMessage {}

  /** One encoded batch. */
  record Page(ExchangeId id, boolean usesCredit, int rowCount, byte[] payload)
      implements ExchangeMessage {}

  record End(ExchangeId id, long rowCount) implements ExchangeMessage {}
}

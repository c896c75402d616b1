package io.lepanto.execution.exchange;

/**
 * How one query's exchanges behave.
 *
 * @param sharesCredit whether all senders share the receiving node's credit budget. Otherwise each
 *     has a window of its own, which causes incast; see journal/exchange.md.
 * @param relaysBroadcasts whether small broadcasts use the tree, and large ones from few nodes are
 *     first scattered over all
 * @param sendBufferBytes the bound on what one exchange holds for sending, over all destinations
 */
public record ExchangeOptions(
    boolean sharesCredit, boolean relaysBroadcasts, long sendBufferBytes) {}

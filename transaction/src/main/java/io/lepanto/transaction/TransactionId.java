package io.lepanto.transaction;

/**
 * Identifies one attempt of a transaction.
 *
 * @param incarnation drawn at random when the gateway's process starts
 * @param sequence unique within the incarnation
 */
public record TransactionId(int gatewayNodeId, long incarnation, long sequence) {}

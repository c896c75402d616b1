package io.lepanto.transaction;

import io.lepanto.transaction.protocol.KeySpan;

/**
 * A lock that a transaction holds or waits for at a primary, for operators.
 *
 * @param phase how far the transaction's commit has come there, in lower case
 */
public record LockStatus(
    int fragmentId,
    TransactionId transactionId,
    String phase,
    KeySpan span,
    LockMode mode,
    boolean isGranted) {}

package io.lepanto.transaction.protocol;

import io.lepanto.transaction.TransactionId;

/**
 * Identifies the commit of a transaction.
 *
 * @param commitSequence drawn when the commit starts, so that a transaction that stays open does
 *     not keep the outcomes of later ones from being forgotten
 */
public record CommitId(TransactionId transactionId, long commitSequence) {}

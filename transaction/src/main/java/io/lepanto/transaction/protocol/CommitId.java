package io.lepanto.transaction.protocol;

import io.lepanto.transaction.TransactionId;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the commit of a transaction.
 *
 * @param commitSequence drawn when the commit starts, so that a transaction that stays open does
 *     not keep the outcomes of later ones from being forgotten
 */
public record CommitId(TransactionId transactionId, long commitSequence) {
  /** Both sequences advance together, so the default hash would use one bucket in 32. */
  @Override
  public int hashCode() {
    return transactionId.hashCode();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CommitId that
        && commitSequence == that.commitSequence
        && transactionId.equals(that.transactionId);
  }
}

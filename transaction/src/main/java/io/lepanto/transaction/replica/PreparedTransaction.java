package io.lepanto.transaction.replica;

import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.ReadSet.ScanRead;
import java.util.List;

/**
 * A participant's durable promise to commit {@code writes} if its decider says so.
 *
 * @param usesRegister whether the outcome is known to be chosen by the decider's decision register
 * @param backdatedTimestamp that of the writes if it precedes the commit timestamp, or else {@code
 *     NO_TIMESTAMP}
 */
record PreparedTransaction(
    CommitId commitId,
    int deciderFragmentId,
    long priority,
    WriteSet writes,
    List<HeldLock> locks,
    List<ScanRead> scanReads,
    boolean usesRegister,
    long backdatedTimestamp) {

  /** A lock that is held until the decision. */
  record HeldLock(KeySpan span, LockMode mode) {}

  boolean isBackdated() {
    return backdatedTimestamp != Messages.NO_TIMESTAMP;
  }

  TransactionId getId() {
    return commitId.transactionId();
  }
}

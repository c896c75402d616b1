package io.lepanto.transaction.replica;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.storage.FragmentStore;
import io.lepanto.transaction.protocol.DecisionProtocol;
import io.lepanto.transaction.protocol.NodeContext;
import io.lepanto.transaction.protocol.Scheduler;
import io.lepanto.transaction.protocol.TransactionErrors;
import java.util.List;

/** What the parts of a {@link PrimaryServices} share, from its election until it steps down. */
record Term(NodeContext node, FragmentState state, RecordLog log, SpaceGuard space) {
  Term(NodeContext node, FragmentState state, RecordLog log) {
    this(node, state, log, new SpaceGuard(node, log));
  }

  int getFragmentId() {
    return log.getFragmentId();
  }

  Scheduler getScheduler() {
    return node.scheduler();
  }

  FragmentStore getStore() {
    return state.getStore();
  }

  /** Returns the timestamp of a read of the latest rows. Snapshots order it as they do a commit. */
  long proposeReadTimestamp() {
    return Math.max(state.getClock(), node.clock().proposeTimestamp());
  }

  List<Integer> listAcceptorIds(int deciderFragmentId) {
    return DecisionProtocol.listAcceptorIds(deciderFragmentId, node.environment().nodeCount());
  }

  DatabaseException createConflict(String reason) {
    return TransactionErrors.createConflict(getFragmentId(), reason);
  }
}

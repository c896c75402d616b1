package io.lepanto.replication.register;

import io.lepanto.replication.register.RegisterProtocol.AcceptorState;
import io.lepanto.replication.register.RegisterProtocol.RegisterValue;
import io.lepanto.replication.register.RegisterProtocol.Vote;
import io.lepanto.replication.register.RegisterProtocol.VoteRequest;
import java.util.concurrent.CompletableFuture;

/**
 * One node's vote in one register. After a start it cannot know whether its disk is current, so its
 * votes count towards a majority only once a round that began after the start has completed.
 */
final class Acceptor {
  private final FragmentGroup group;
  private final int nodeId;
  private final AcceptorStore store;
  private long recoveryBallot = RegisterProtocol.NO_BALLOT;

  Acceptor(FragmentGroup group, int nodeId, AcceptorStore store) {
    this.group = group;
    this.nodeId = nodeId;
    this.store = store;
  }

  long getPromisedBallot() {
    return store.getState(group).promisedBallot();
  }

  boolean isRecovered() {
    return recoveryBallot != RegisterProtocol.NO_BALLOT;
  }

  /** The ballot is above every promise that was forgotten, so promising it restores them. */
  void markRecovered(long ballot) {
    recoveryBallot = ballot;
    AcceptorState state = store.getState(group);
    store.setState(
        group,
        new AcceptorState(
            Math.max(ballot, state.promisedBallot()), state.acceptedBallot(), state.value(), true),
        () -> {});
  }

  CompletableFuture<Vote> castVote(VoteRequest request) {
    AcceptorState state = store.getState(group);
    long ballot = request.ballot();
    RegisterValue value = request.value();
    // A proposer that lost its disk may repeat a ballot, so a prepare must be strictly higher.
    boolean isGranted =
        value == null ? ballot > state.promisedBallot() : ballot >= state.promisedBallot();
    if (!isGranted) {
      return CompletableFuture.completedFuture(new Vote(nodeId, false, state, recoveryBallot));
    }
    AcceptorState newState =
        value == null
            ? new AcceptorState(ballot, state.acceptedBallot(), state.value(), state.hasRecovered())
            : new AcceptorState(ballot, ballot, value, state.hasRecovered());
    Vote vote = new Vote(nodeId, true, newState, recoveryBallot);
    CompletableFuture<Vote> durableVote = new CompletableFuture<>();
    store.setState(group, newState, () -> durableVote.complete(vote));
    return durableVote;
  }
}

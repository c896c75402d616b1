package io.lepanto.replication.register;

import io.lepanto.replication.register.RegisterProtocol.RegisterValue;
import io.lepanto.replication.register.RegisterProtocol.Vote;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The granted votes of one phase. They suffice if a majority comes from acceptors that have
 * recovered since their start. Otherwise they must overlap every majority in two disks (four of
 * five), because one of the disks may be old or empty. Votes that are known to be unreliable, such
 * as those of damaged disks, together count as that one disk.
 */
final class Quorum {
  private final FragmentGroup group;
  private final List<Vote> votes = new ArrayList<>();

  Quorum(FragmentGroup group) {
    this.group = group;
  }

  void addVote(Vote vote) {
    votes.add(vote);
  }

  /** Returns the value with the highest accepted ballot. There must be a vote. */
  RegisterValue getLatestValue() {
    return votes.stream()
        .map(Vote::state)
        .max(Comparator.comparingLong(RegisterProtocol.AcceptorState::acceptedBallot))
        .orElseThrow()
        .value();
  }

  boolean isSufficient() {
    if (votes.isEmpty()) {
      return false;
    }
    int majority = group.getSize() / 2 + 1;
    RegisterValue latest = getLatestValue();
    List<Vote> currentVotes =
        votes.stream().filter(vote -> !isFromEarlierRun(vote, latest)).toList();
    long recoveredCount =
        currentVotes.stream()
            .filter(vote -> vote.recoveryBallot() != RegisterProtocol.NO_BALLOT)
            .count();
    long intactDiskCount =
        currentVotes.stream().filter(vote -> vote.state().hasRecovered()).count();
    long diskCount = Math.min(votes.size(), intactDiskCount + 1);
    return recoveredCount >= majority
        || diskCount >= group.getRestartQuorumSize()
        || votes.size() == group.getSize();
  }

  /** A promise from before the acceptor's latest recovery may have been forgotten since. */
  private boolean isFromEarlierRun(Vote vote, RegisterValue latest) {
    return vote.recoveryBallot() != RegisterProtocol.NO_BALLOT
        && vote.recoveryBallot() < latest.recoveryBallots().get(group.getSlot(vote.nodeId()));
  }
}

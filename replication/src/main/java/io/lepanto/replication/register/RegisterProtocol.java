package io.lepanto.replication.register;

import io.lepanto.common.io.TrafficClass;
import io.lepanto.rpc.RequestType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of CASPaxos. A ballot is a counter in its high bits and a node id in its low bits.
 */
final class RegisterProtocol {
  static final RequestType<VoteRequest, Vote> VOTE =
      new RequestType<>("register.vote", VoteRequest.class, Vote.class, TrafficClass.CONTROL);

  /** The ballot before all others. */
  static final long NO_BALLOT = 0;

  private static final int NODE_ID_BITS = 16;

  /**
   * The content of a register.
   *
   * @param recoveryBallots for each slot of the group, the ballot of its acceptor's last recovery
   */
  record RegisterValue(FragmentConfiguration configuration, List<Long> recoveryBallots) {
    static RegisterValue createInitial(FragmentGroup group) {
      return new RegisterValue(
          FragmentConfiguration.createInitial(group),
          Collections.nCopies(group.getSize(), NO_BALLOT));
    }

    RegisterValue withRecoveryBallot(int slot, long ballot) {
      List<Long> ballots = new ArrayList<>(recoveryBallots);
      ballots.set(slot, ballot);
      return new RegisterValue(configuration, ballots);
    }
  }

  /**
   * What an acceptor keeps on disk.
   *
   * @param hasRecovered false on an empty or damaged disk, until the acceptor has recovered once
   */
  record AcceptorState(
      long promisedBallot, long acceptedBallot, RegisterValue value, boolean hasRecovered) {
    AcceptorState {
      if (acceptedBallot > promisedBallot) {
        throw new IllegalArgumentException(
            "invalid acceptor state: acceptedBallot=%d, promisedBallot=%d"
                .formatted(acceptedBallot, promisedBallot));
      }
    }
  }

  /** A prepare if it has no value, and otherwise an accept. */
  record VoteRequest(int fragmentId, long ballot, @Nullable RegisterValue value) {}

  /**
   * An acceptor's answer.
   *
   * @param recoveryBallot the ballot with which this run of the acceptor recovered, if it has
   */
  record Vote(int nodeId, boolean isGranted, AcceptorState state, long recoveryBallot) {}

  private RegisterProtocol() {}

  static long createBallotAbove(long ballot, int nodeId) {
    return ((ballot >>> NODE_ID_BITS) + 1) << NODE_ID_BITS | nodeId;
  }
}

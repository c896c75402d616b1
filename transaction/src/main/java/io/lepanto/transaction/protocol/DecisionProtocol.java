package io.lepanto.transaction.protocol;

import static io.lepanto.common.io.TrafficClass.COMMIT;

import io.lepanto.rpc.RequestType;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.Messages.FragmentRequest;
import io.lepanto.transaction.protocol.Messages.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The messages of a <em>decision register</em>: one instance of single-decree Paxos that chooses
 * the outcome of a transaction. Its acceptors are the logs of three fragments, so it works while
 * any one fragment is unavailable. Its value is a commit timestamp, or {@link
 * Messages#NO_TIMESTAMP} for an abort. See journal/decision-register.md.
 */
public final class DecisionProtocol {
  public static final RequestType<VoteRequest, Vote> VOTE =
      new RequestType<>("transaction.vote", VoteRequest.class, Vote.class, COMMIT);
  public static final RequestType<RecoverDecision, Outcome> RECOVER_DECISION =
      new RequestType<>("transaction.recover", RecoverDecision.class, Outcome.class, COMMIT);
  public static final RequestType<FindPrepared, PreparedIds> FIND_PREPARED =
      new RequestType<>("transaction.findPrepared", FindPrepared.class, PreparedIds.class, COMMIT);

  public static final int QUORUM_SIZE = 2;

  /** The smallest ring in which the acceptors can be two positions apart. */
  private static final int MIN_SPACED_FRAGMENT_COUNT = 5;

  private DecisionProtocol() {}

  /**
   * Returns the acceptors for the transactions of {@code deciderFragmentId}, which is the first. If
   * possible the others share no node with it, so its failure does not make them fail over.
   */
  public static List<Integer> listAcceptorIds(int deciderFragmentId, int fragmentCount) {
    int distance = fragmentCount >= MIN_SPACED_FRAGMENT_COUNT ? 2 : 1;
    return IntStream.of(0, distance, -distance)
        .mapToObj(offset -> Math.floorMod(deciderFragmentId + offset, fragmentCount))
        .distinct()
        .toList();
  }

  /** A Paxos ballot. {@code proposerId} is random, so no two attempts share one. */
  public record Ballot(int round, long proposerId) {
    /** The ballot of the decider's commit proposal, which needs no promises. */
    public static final Ballot FIRST = new Ballot(0, 0);

    public boolean isBefore(Ballot other) {
      return round != other.round ? round < other.round : proposerId < other.proposerId;
    }
  }

  /** What a proposer asks of an acceptor, which complies unless it has promised a later ballot. */
  public sealed interface PaxosPhase {
    Ballot ballot();

    /** Refuses earlier ballots from now on. */
    record Promise(Ballot ballot) implements PaxosPhase {}

    /**
     * Accepts {@code commitTimestamp} as the value.
     *
     * @param unfinishedTimestamps with {@link Ballot#FIRST}: the decider's earlier proposals and
     *     commits that some participant may still ask about
     */
    record Accept(Ballot ballot, long commitTimestamp, List<Long> unfinishedTimestamps)
        implements PaxosPhase {}
  }

  /** Runs {@code phase} at the acceptor {@code fragmentId}. */
  public record VoteRequest(
      int fragmentId, CommitId commitId, int deciderFragmentId, PaxosPhase phase)
      implements FragmentRequest {}

  /**
   * An acceptor's durable state for one transaction.
   *
   * @param acceptedBallot the ballot of {@code commitTimestamp}, or null if it has accepted nothing
   */
  public record Vote(Ballot promisedBallot, @Nullable Ballot acceptedBallot, long commitTimestamp) {
    public static final Vote INITIAL = new Vote(Ballot.FIRST, null, Messages.NO_TIMESTAMP);
  }

  /**
   * Asks an acceptor for the outcome in place of an unavailable decider. It aborts the transaction
   * unless a commit may have been chosen.
   */
  public record RecoverDecision(int fragmentId, CommitId commitId, int deciderFragmentId)
      implements FragmentRequest {}

  /** Asks which of {@code transactionIds} the fragment has prepared and not yet ended. */
  public record FindPrepared(int fragmentId, List<TransactionId> transactionIds)
      implements FragmentRequest {}

  /** The answer to {@link FindPrepared}. */
  public record PreparedIds(List<TransactionId> transactionIds) {}
}

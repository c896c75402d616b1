package io.lepanto.transaction.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.DecisionProtocol.Ballot;
import io.lepanto.transaction.protocol.DecisionProtocol.PaxosPhase;
import io.lepanto.transaction.protocol.DecisionProtocol.Vote;
import io.lepanto.transaction.protocol.Messages;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoteTableTest {
  private static final Ballot RECOVERY = new Ballot(1, -7);

  private final VoteTable votes = new VoteTable();

  @Test
  void dropsOnlyUncontestedVotesThatTheirDeciderHasFinished() {
    acceptProposal(0, 60, List.of());
    acceptProposal(1, 40, List.of());
    List.of(30, 20, 10).forEach(timestamp -> acceptProposal(0, timestamp, List.of()));
    votes.castVote(new CommitId(createId(30), 1), 0, new PaxosPhase.Promise(RECOVERY));

    acceptProposal(0, 50, List.of(20L));

    assertThat(List.of(10, 20, 30, 40, 50, 60))
        .filteredOn(timestamp -> votes.getVote(createId(timestamp)).equals(Vote.INITIAL))
        .containsExactly(10);
  }

  @Test
  void keepsVotesAndPromisesInCheckpoint() {
    acceptProposal(0, 10, List.of());
    votes.castVote(new CommitId(createId(10), 1), 0, new PaxosPhase.Promise(RECOVERY));
    votes.castVote(new CommitId(createId(20), 1), 0, new PaxosPhase.Promise(RECOVERY));
    acceptProposal(0, 20, List.of());
    BinaryWriter writer = new BinaryWriter();
    DurableFields.writeVersion(writer);
    votes.write(writer);

    VoteTable restored = new VoteTable();
    BinaryReader reader = new BinaryReader(writer.toByteArray());
    restored.read(reader, DurableFields.readVersion(reader));

    assertThat(restored.getVote(createId(10))).isEqualTo(new Vote(RECOVERY, Ballot.FIRST, 10));
    assertThat(restored.getVote(createId(20)))
        .isEqualTo(new Vote(RECOVERY, null, Messages.NO_TIMESTAMP));
  }

  private void acceptProposal(
      int deciderFragmentId, long timestamp, List<Long> unfinishedTimestamps) {
    votes.castVote(
        new CommitId(createId(timestamp), 1),
        deciderFragmentId,
        new PaxosPhase.Accept(Ballot.FIRST, timestamp, unfinishedTimestamps));
  }

  private static TransactionId createId(long timestamp) {
    return new TransactionId(0, 42, timestamp);
  }
}

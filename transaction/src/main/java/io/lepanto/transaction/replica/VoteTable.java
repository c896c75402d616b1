package io.lepanto.transaction.replica;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.DecisionProtocol;
import io.lepanto.transaction.protocol.DecisionProtocol.Ballot;
import io.lepanto.transaction.protocol.DecisionProtocol.PaxosPhase;
import io.lepanto.transaction.protocol.DecisionProtocol.Vote;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A fragment's replicated state as an acceptor of the {@link DecisionProtocol}.
 *
 * <p>A vote that has seen only the first ballot is dropped once its decider has finished with the
 * transaction. Any other is <em>contested</em>, and is left to the {@link VoteCollector}, so that a
 * delayed message cannot overturn an abort. Those arise only while a decider is unavailable.
 *
 * <pre>
 * table = (commitId deciderFragmentId:varint promised:ballot accepted:ballot? timestamp:i64)*
 * </pre>
 */
final class VoteTable {
  record Entry(CommitId commitId, int deciderFragmentId, Vote vote) {}

  private final Map<TransactionId, Entry> entries = new LinkedHashMap<>();

  Vote getVote(TransactionId id) {
    Entry entry = entries.get(id);
    return entry == null ? Vote.INITIAL : entry.vote();
  }

  List<Entry> listContested() {
    return entries.values().stream()
        .filter(entry -> !entry.vote().promisedBallot().equals(Ballot.FIRST))
        .toList();
  }

  void deleteVote(TransactionId id) {
    entries.remove(id);
  }

  void castVote(CommitId commitId, int deciderFragmentId, PaxosPhase phase) {
    TransactionId id = commitId.transactionId();
    Vote previous = getVote(id);
    Ballot ballot = phase.ballot();
    if (ballot.isBefore(previous.promisedBallot())) {
      return;
    }
    Vote vote = new Vote(ballot, previous.acceptedBallot(), previous.commitTimestamp());
    if (phase instanceof PaxosPhase.Accept accept) {
      vote = new Vote(ballot, ballot, accept.commitTimestamp());
      if (ballot.equals(previous.acceptedBallot()) && !vote.equals(previous)) {
        throw new IllegalStateException(
            "one ballot has two values: id=%s, previous=%s, vote=%s".formatted(id, previous, vote));
      }
      if (ballot.equals(Ballot.FIRST)) {
        entries.values().removeIf(entry -> isFinished(entry, deciderFragmentId, accept));
      }
    }
    entries.put(commitId.transactionId(), new Entry(commitId, deciderFragmentId, vote));
  }

  void write(BinaryWriter writer) {
    writer.writeVarInt(entries.size());
    entries.forEach(
        (_, entry) -> {
          DurableFields.writeCommitId(writer, entry.commitId());
          writer.writeVarInt(entry.deciderFragmentId());
          DurableFields.writeBallot(writer, entry.vote().promisedBallot());
          Ballot acceptedBallot = entry.vote().acceptedBallot();
          writer.writeBoolean(acceptedBallot != null);
          if (acceptedBallot != null) {
            DurableFields.writeBallot(writer, acceptedBallot);
          }
          writer.writeLong(entry.vote().commitTimestamp());
        });
  }

  /** Fills this empty table. */
  void read(BinaryReader reader, int version) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      CommitId commitId = DurableFields.readVoteCommitId(reader, version);
      int deciderFragmentId = reader.readVarInt();
      Ballot promisedBallot = DurableFields.readBallot(reader);
      Ballot acceptedBallot = reader.readBoolean() ? DurableFields.readBallot(reader) : null;
      Vote vote = new Vote(promisedBallot, acceptedBallot, reader.readLong());
      entries.put(commitId.transactionId(), new Entry(commitId, deciderFragmentId, vote));
    }
  }

  private static boolean isFinished(Entry entry, int deciderFragmentId, PaxosPhase.Accept later) {
    long timestamp = entry.vote().commitTimestamp();
    return entry.deciderFragmentId() == deciderFragmentId
        && entry.vote().promisedBallot().equals(Ballot.FIRST)
        && timestamp < later.commitTimestamp()
        && !later.unfinishedTimestamps().contains(timestamp);
  }
}

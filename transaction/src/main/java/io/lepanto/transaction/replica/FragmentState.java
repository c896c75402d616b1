package io.lepanto.transaction.replica;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.table.TableSchema;
import io.lepanto.storage.FragmentStore;
import io.lepanto.storage.WriteSet;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.DecisionProtocol.PaxosPhase;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.Messages.Outcome;
import io.lepanto.transaction.replica.LogRecord.AbortUndecided;
import io.lepanto.transaction.replica.LogRecord.AdvanceClock;
import io.lepanto.transaction.replica.LogRecord.CastVote;
import io.lepanto.transaction.replica.LogRecord.Commit;
import io.lepanto.transaction.replica.LogRecord.DeleteVotes;
import io.lepanto.transaction.replica.LogRecord.DiscardStaged;
import io.lepanto.transaction.replica.LogRecord.EndPrepared;
import io.lepanto.transaction.replica.LogRecord.Prepare;
import io.lepanto.transaction.replica.LogRecord.Propose;
import io.lepanto.transaction.replica.LogRecord.StageChunk;
import io.lepanto.transaction.replica.OutcomeTable.Decision;
import io.lepanto.transaction.replica.OutcomeTable.Proposal;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a fragment: a deterministic function of its log, equal on every copy.
 *
 * <p>Timestamps are assigned here, as records are applied, and always above the fragment's clock.
 * So once any copy has applied a clock value, no failover can commit or prepare at or below it.
 *
 * <pre>
 * checkpoint = version:u8 lastIndex:varint clock:varint (prepared timestamp:varint)*
 *              stagedId:varint* outcomeTable voteTable
 * </pre>
 */
final class FragmentState {
  /** A prepared transaction, which will not commit below {@code timestamp}. */
  record Prepared(PreparedTransaction transaction, long timestamp) {}

  private static final long BOOTSTRAP_TIMESTAMP = 1;

  private final FragmentStore store;
  private final OutcomeTable outcomes = new OutcomeTable();
  private final VoteTable votes = new VoteTable();
  private final Map<TransactionId, Prepared> preparedById = new LinkedHashMap<>();

  /** The staged segments that belong to no prepared transaction. */
  private final Set<Long> unpreparedStagedIds = new TreeSet<>();

  private long lastIndex;
  private long clock = BOOTSTRAP_TIMESTAMP;

  /**
   * Every commit at or below it has been applied, unless it is backdated. Each copy learns it from
   * its own barriers.
   */
  private long finalTimestamp;

  private long backdatedCommitCount;

  /** Restores the state of the checkpoint that {@code store} has opened, if any. */
  FragmentState(FragmentStore store) {
    this.store = store;
    if (store.getRecoveredAttachment().length > 0) {
      readCheckpoint(new BinaryReader(store.getRecoveredAttachment()));
    }
  }

  /** Creates {@code tables} if the fragment is new. */
  void bootstrapTables(List<TableSchema> tables) {
    if (store.getRecoveredAttachment().length == 0) {
      WriteSet writes = new WriteSet();
      tables.forEach(writes::putSchema);
      applyWrites(writes, BOOTSTRAP_TIMESTAMP);
    }
  }

  FragmentStore getStore() {
    return store;
  }

  OutcomeTable getOutcomes() {
    return outcomes;
  }

  VoteTable getVotes() {
    return votes;
  }

  /** Returns the log index of the last record that has been applied. */
  long getLastIndex() {
    return lastIndex;
  }

  /** Returns the greatest timestamp of any applied record. */
  long getClock() {
    return clock;
  }

  /** Returns how many backdated commits this copy has applied since it was opened. */
  long getBackdatedCommitCount() {
    return backdatedCommitCount;
  }

  long getFinalTimestamp() {
    return finalTimestamp;
  }

  void advanceFinalTimestamp(long timestamp) {
    if (timestamp > clock) {
      throw new IllegalStateException(
          "barrier is not applied: timestamp=%d, clock=%d".formatted(timestamp, clock));
    }
    finalTimestamp = Math.max(finalTimestamp, timestamp);
  }

  Collection<Prepared> getPrepared() {
    return preparedById.values();
  }

  @Nullable Prepared findPrepared(TransactionId id) {
    return preparedById.get(id);
  }

  List<Long> getUnpreparedStagedIds() {
    return List.copyOf(unpreparedStagedIds);
  }

  void applyRecord(long index, LogRecord record) {
    if (index <= lastIndex) {
      throw new IllegalStateException(
          "record is out of order: index=%d, lastIndex=%d".formatted(index, lastIndex));
    }
    lastIndex = index;
    switch (record) {
      case Commit commit -> applyCommit(commit);
      case AbortUndecided(CommitId commitId) -> {
        if (outcomes.findOutcome(commitId) == null
            && outcomes.findProposal(commitId.transactionId()) == null) {
          outcomes.addOutcome(commitId, Outcome.ABORTED);
        }
      }
      case Prepare prepare -> applyPrepare(prepare);
      case Propose propose -> applyPropose(propose);
      case CastVote vote -> applyVote(vote);
      case DeleteVotes(List<TransactionId> ids) -> ids.forEach(votes::deleteVote);
      case EndPrepared end -> applyEndPrepared(end);
      case AdvanceClock(long timestamp) -> clock = Math.max(clock, timestamp);
      case StageChunk stage -> {
        unpreparedStagedIds.add(stage.stagedId());
        store.appendStagedChunk(stage.stagedId(), stage.chunk());
      }
      case DiscardStaged(List<Long> stagedIds) -> discardStaged(stagedIds);
    }
  }

  byte[] encodeCheckpoint() {
    BinaryWriter writer = new BinaryWriter();
    DurableFields.writeVersion(writer);
    writer.writeVarLong(lastIndex);
    writer.writeVarLong(clock);
    writer.writeVarInt(preparedById.size());
    for (Prepared prepared : preparedById.values()) {
      DurableFields.writePrepared(writer, prepared.transaction());
      writer.writeVarLong(prepared.timestamp());
    }
    DurableFields.writeList(writer, unpreparedStagedIds, BinaryWriter::writeVarLong);
    outcomes.write(writer);
    votes.write(writer);
    return writer.toByteArray();
  }

  private void readCheckpoint(BinaryReader reader) {
    int version = DurableFields.readVersion(reader);
    lastIndex = reader.readVarLong();
    clock = reader.readVarLong();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      PreparedTransaction transaction = DurableFields.readPrepared(reader, version, null);
      preparedById.put(transaction.getId(), new Prepared(transaction, reader.readVarLong()));
    }
    unpreparedStagedIds.addAll(DurableFields.readList(reader, BinaryReader::readVarLong));
    outcomes.read(reader, version);
    if (version >= DurableFields.REGISTER_VERSION) {
      votes.read(reader, version);
    }
  }

  private void applyPrepare(Prepare prepare) {
    PreparedTransaction transaction = prepare.transaction();
    Prepared prepared = new Prepared(transaction, assignTimestamp(prepare.minimumTimestamp()));
    if (preparedById.put(transaction.getId(), prepared) != null) {
      throw new IllegalStateException("prepared twice: commitId=" + transaction.commitId());
    }
    transaction.writes().getStagedIds().forEach(unpreparedStagedIds::remove);
  }

  private void applyPropose(Propose propose) {
    CommitId commitId = propose.prepare().transaction().commitId();
    propose.deliveredIds().forEach(outcomes::removeDecision);
    outcomes.advanceWatermark(commitId.transactionId().incarnation(), propose.watermark());
    applyPrepare(propose.prepare());
    outcomes.addProposal(
        new Proposal(commitId, clock, propose.response(), propose.preparedFragmentIds()));
  }

  private void applyVote(CastVote vote) {
    votes.castVote(vote.commitId(), vote.deciderFragmentId(), vote.phase());
    if (vote.phase() instanceof PaxosPhase.Accept accept) {
      // A snapshot that skips the decider must still cover the commit.
      clock = Math.max(clock, accept.commitTimestamp());
    }
  }

  private void applyCommit(Commit commit) {
    TransactionId id = commit.commitId().transactionId();
    commit.deliveredIds().forEach(outcomes::removeDecision);
    outcomes.advanceWatermark(id.incarnation(), commit.watermark());
    long timestamp = assignTimestamp(commit.minimumTimestamp());
    applyWrites(commit.writes(), timestamp);
    outcomes.addOutcome(commit.commitId(), new Outcome(timestamp, commit.response()));
    if (!commit.preparedFragmentIds().isEmpty()) {
      outcomes.addDecision(new Decision(id, timestamp, commit.preparedFragmentIds()));
    }
  }

  private void applyEndPrepared(EndPrepared end) {
    Prepared prepared = preparedById.remove(end.transactionId());
    if (prepared == null) {
      return;
    }
    outcomes.endProposal(end.transactionId(), end.commitTimestamp());
    WriteSet writes = prepared.transaction().writes();
    if (end.commitTimestamp() == Messages.NO_TIMESTAMP) {
      discardStaged(writes.getStagedIds());
    } else if (end.commitTimestamp() < prepared.timestamp()) {
      throw new IllegalStateException(
          "commit below prepareTimestamp=%d: record=%s".formatted(prepared.timestamp(), end));
    } else {
      // A participant that only read advances too, so that later writers of its rows follow it.
      clock = Math.max(clock, end.commitTimestamp());
      if (prepared.transaction().isBackdated()) {
        backdatedCommitCount++;
        store.applyWrites(writes, prepared.transaction().backdatedTimestamp());
      } else {
        applyWrites(writes, end.commitTimestamp());
      }
    }
  }

  private long assignTimestamp(long minimumTimestamp) {
    clock = Math.max(clock + 1, minimumTimestamp);
    return clock;
  }

  private void applyWrites(WriteSet writes, long timestamp) {
    if (!writes.isEmpty()) {
      if (timestamp <= finalTimestamp) {
        throw new IllegalStateException(
            "commit changes a snapshot: timestamp=%d, finalTimestamp=%d"
                .formatted(timestamp, finalTimestamp));
      }
      writes.getStagedIds().forEach(unpreparedStagedIds::remove);
      store.applyWrites(writes, timestamp);
    }
  }

  private void discardStaged(List<Long> stagedIds) {
    for (long stagedId : stagedIds) {
      unpreparedStagedIds.remove(stagedId);
      store.discardStagedSegment(stagedId);
    }
  }
}

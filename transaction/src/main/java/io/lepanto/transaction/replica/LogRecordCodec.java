package io.lepanto.transaction.replica;

import static io.lepanto.transaction.replica.DurableFields.readCommitId;
import static io.lepanto.transaction.replica.DurableFields.readList;
import static io.lepanto.transaction.replica.DurableFields.writeCommitId;
import static io.lepanto.transaction.replica.DurableFields.writeList;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.storage.StagedChunk;
import io.lepanto.storage.WriteSet;
import io.lepanto.storage.wal.EntryLocation;
import io.lepanto.transaction.protocol.DecisionProtocol.Ballot;
import io.lepanto.transaction.protocol.DecisionProtocol.PaxosPhase;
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
import org.jspecify.annotations.Nullable;

/**
 * Encodes a {@link LogRecord} as {@code version:u8 type:u8} and its components in declaration
 * order, in the encodings of {@link DurableFields}. Not thread-safe: it reuses a buffer.
 */
final class LogRecordCodec {
  private static final int COMMIT = 1;
  private static final int ABORT_UNDECIDED = 2;
  private static final int PREPARE = 3;
  private static final int END_PREPARED = 4;
  private static final int ADVANCE_CLOCK = 5;
  private static final int STAGE_CHUNK = 6;
  private static final int DISCARD_STAGED = 7;
  private static final int PROPOSE = 8;
  private static final int PROMISE = 9;
  private static final int ACCEPT = 10;
  private static final int DELETE_VOTES = 11;

  private final BinaryWriter writer = new BinaryWriter();

  byte[] encodeRecord(LogRecord record) {

    writer.clear();
    DurableFields.writeVersion(writer);
    switch (record) {
      case Commit commit -> {
        writer.writeByte(COMMIT);
        writeCommitId(writer, commit.commitId());
        writer.writeVarLong(commit.watermark());
        writer.writeVarLong(commit.minimumTimestamp());
        commit.writes().write(writer);
        DurableFields.writeOptionalBytes(writer, commit.response());
        writeList(writer, commit.preparedFragmentIds(), BinaryWriter::writeVarInt);
        writeList(writer, commit.deliveredIds(), DurableFields::writeTransactionId);
      }
      case AbortUndecided abort -> {
        writer.writeByte(ABORT_UNDECIDED);
        writeCommitId(writer, abort.commitId());
      }
      case Prepare prepare -> {
        writer.writeByte(PREPARE);
        writePrepare(prepare);
      }
      case Propose propose -> {
        writer.writeByte(PROPOSE);
        writePrepare(propose.prepare());
        writer.writeVarLong(propose.watermark());
        DurableFields.writeOptionalBytes(writer, propose.response());
        writeList(writer, propose.preparedFragmentIds(), BinaryWriter::writeVarInt);
        writeList(writer, propose.deliveredIds(), DurableFields::writeTransactionId);
      }
      case CastVote vote -> writeVote(vote);
      case DeleteVotes delete -> {
        writer.writeByte(DELETE_VOTES);
        writeList(writer, delete.transactionIds(), DurableFields::writeTransactionId);
      }
      case EndPrepared end -> {
        writer.writeByte(END_PREPARED);
        DurableFields.writeTransactionId(writer, end.transactionId());
        writer.writeLong(end.commitTimestamp());
      }
      case AdvanceClock advance -> {
        writer.writeByte(ADVANCE_CLOCK);
        writer.writeVarLong(advance.timestamp());
      }
      case StageChunk stage -> {
        writer.writeByte(STAGE_CHUNK);
        writer.writeVarLong(stage.stagedId());
        stage.chunk().write(writer);
      }
      case DiscardStaged discard -> {
        writer.writeByte(DISCARD_STAGED);
        writeList(writer, discard.stagedIds(), BinaryWriter::writeVarLong);
      }
    }
    return writer.toByteArray();
  }

  /** The rows of the result refer to {@code entry}, and to its {@code location} on disk. */
  static LogRecord decodeRecord(byte[] entry, @Nullable EntryLocation location) {
    BinaryReader reader = new BinaryReader(entry);
    int version = DurableFields.readVersion(reader);
    int type = reader.readByte();
    return switch (type) {
      case COMMIT ->
          new Commit(
              readCommitId(reader),
              reader.readVarLong(),
              reader.readVarLong(),
              WriteSet.read(reader, location),
              DurableFields.readOptionalBytes(reader),
              readList(reader, BinaryReader::readVarInt),
              readList(reader, DurableFields::readTransactionId));
      case ABORT_UNDECIDED -> new AbortUndecided(readCommitId(reader));
      case PREPARE -> readPrepare(reader, version, location);
      case PROPOSE ->
          new Propose(
              readPrepare(reader, version, location),
              reader.readVarLong(),
              DurableFields.readOptionalBytes(reader),
              readList(reader, BinaryReader::readVarInt),
              readList(reader, DurableFields::readTransactionId));
      case PROMISE, ACCEPT ->
          new CastVote(
              DurableFields.readVoteCommitId(reader, version),
              reader.readVarInt(),
              readPhase(reader, type));
      case DELETE_VOTES -> new DeleteVotes(readList(reader, DurableFields::readTransactionId));
      case END_PREPARED ->
          new EndPrepared(DurableFields.readTransactionId(reader), reader.readLong());
      case ADVANCE_CLOCK -> new AdvanceClock(reader.readVarLong());
      case STAGE_CHUNK -> new StageChunk(reader.readVarLong(), StagedChunk.read(reader));
      case DISCARD_STAGED -> new DiscardStaged(readList(reader, BinaryReader::readVarLong));
      default ->
          throw new DatabaseException(
              SqlState.DATA_CORRUPTED, "unknown transaction record: type=" + type);
    };
  }

  private void writePrepare(Prepare prepare) {
    DurableFields.writePrepared(writer, prepare.transaction());
    writer.writeVarLong(prepare.minimumTimestamp());
  }

  private static Prepare readPrepare(
      BinaryReader reader, int version, @Nullable EntryLocation location) {
    return new Prepare(DurableFields.readPrepared(reader, version, location), reader.readVarLong());
  }

  private void writeVote(CastVote vote) {
    writer.writeByte(vote.phase() instanceof PaxosPhase.Accept ? ACCEPT : PROMISE);
    writeCommitId(writer, vote.commitId());
    writer.writeVarInt(vote.deciderFragmentId());
    DurableFields.writeBallot(writer, vote.phase().ballot());
    if (vote.phase() instanceof PaxosPhase.Accept accept) {
      writer.writeLong(accept.commitTimestamp());
      writeList(writer, accept.unfinishedTimestamps(), BinaryWriter::writeVarLong);
    }
  }

  private static PaxosPhase readPhase(BinaryReader reader, int type) {
    Ballot ballot = DurableFields.readBallot(reader);
    return type == PROMISE
        ? new PaxosPhase.Promise(ballot)
        : new PaxosPhase.Accept(
            ballot, reader.readLong(), readList(reader, BinaryReader::readVarLong));
  }
}

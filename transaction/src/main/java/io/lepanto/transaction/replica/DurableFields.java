package io.lepanto.transaction.replica;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.ByteString;
import io.lepanto.storage.WriteSet;
import io.lepanto.storage.wal.EntryLocation;
import io.lepanto.transaction.LockMode;
import io.lepanto.transaction.TransactionId;
import io.lepanto.transaction.protocol.CommitId;
import io.lepanto.transaction.protocol.DecisionProtocol.Ballot;
import io.lepanto.transaction.protocol.KeySpan;
import io.lepanto.transaction.protocol.Messages;
import io.lepanto.transaction.protocol.ReadSet.ScanRead;
import io.lepanto.transaction.replica.PreparedTransaction.HeldLock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The encodings that log records and checkpoints share. Their containers supply the checksums.
 *
 * <pre>
 * x*            = count:varint x ...           x? = 00 | 01 x
 * transactionId = gatewayNodeId:varint incarnation:i64 sequence:varint
 * commitId      = transactionId commitSequence:varint
 * prepared      = commitId deciderFragmentId:varint priority:varint writeSet lock* scan* usesRegister:u8
 *                 backdatedTimestamp:varint?
 * ballot        = round:varint proposerId:i64
 * lock          = tableId:varint low:bytes high:bytes? isExclusive:u8
 * scan          = tableId:varint (columnIndex:varint range* allowsNull:u8)*
 * range         = low:value includesLow:u8 high:value includesHigh:u8
 * </pre>
 */
final class DurableFields {
  /** The version that added decision registers. Version 1 lacks their fields. */
  static final int REGISTER_VERSION = 2;

  private static final int BACKDATING_VERSION = 3;
  private static final int VOTE_DELETION_VERSION = 4;

  private DurableFields() {}

  static void writeVersion(BinaryWriter writer) {
    writer.writeByte(DiskFormat.LOG_ENTRY.getActiveVersion());
  }

  static int readVersion(BinaryReader reader) {
    return DiskFormat.LOG_ENTRY.checkVersion(reader.readByte());
  }

  static <T> void writeList(
      BinaryWriter writer, Collection<T> elements, BiConsumer<BinaryWriter, T> elementWriter) {
    writer.writeVarInt(elements.size());
    for (T element : elements) {
      elementWriter.accept(writer, element);
    }
  }

  static <T> List<T> readList(BinaryReader reader, Function<BinaryReader, T> elementReader) {
    List<T> elements = new ArrayList<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      elements.add(elementReader.apply(reader));
    }
    return elements;
  }

  static void writeOptionalBytes(BinaryWriter writer, byte @Nullable [] bytes) {
    writer.writeBoolean(bytes != null);
    if (bytes != null) {
      writer.writeBytes(bytes);
    }
  }

  static byte @Nullable [] readOptionalBytes(BinaryReader reader) {
    return reader.readBoolean() ? reader.readBytes() : null;
  }

  static void writeTransactionId(BinaryWriter writer, TransactionId id) {
    writer.writeVarInt(id.gatewayNodeId());
    writer.writeLong(id.incarnation());
    writer.writeVarLong(id.sequence());
  }

  static TransactionId readTransactionId(BinaryReader reader) {
    return new TransactionId(reader.readVarInt(), reader.readLong(), reader.readVarLong());
  }

  static void writeCommitId(BinaryWriter writer, CommitId commitId) {
    writeTransactionId(writer, commitId.transactionId());
    writer.writeVarLong(commitId.commitSequence());
  }

  static CommitId readCommitId(BinaryReader reader) {
    return new CommitId(readTransactionId(reader), reader.readVarLong());
  }

  /** Earlier versions lack the commit sequence of a vote. No commit has the sequence 0. */
  static CommitId readVoteCommitId(BinaryReader reader, int version) {
    return version >= VOTE_DELETION_VERSION
        ? readCommitId(reader)
        : new CommitId(readTransactionId(reader), 0);
  }

  static void writeBallot(BinaryWriter writer, Ballot ballot) {
    writer.writeVarInt(ballot.round());
    writer.writeLong(ballot.proposerId());
  }

  static Ballot readBallot(BinaryReader reader) {
    return new Ballot(reader.readVarInt(), reader.readLong());
  }

  static void writePrepared(BinaryWriter writer, PreparedTransaction prepared) {
    writeCommitId(writer, prepared.commitId());
    writer.writeVarInt(prepared.deciderFragmentId());
    writer.writeVarLong(prepared.priority());
    prepared.writes().write(writer);
    writeList(writer, prepared.locks(), DurableFields::writeLock);
    writeList(writer, prepared.scanReads(), DurableFields::writeScan);
    writer.writeBoolean(prepared.usesRegister());
    writer.writeBoolean(prepared.isBackdated());
    if (prepared.isBackdated()) {
      writer.writeVarLong(prepared.backdatedTimestamp());
    }
  }

  static PreparedTransaction readPrepared(
      BinaryReader reader, int version, @Nullable EntryLocation location) {
    return new PreparedTransaction(
        readCommitId(reader),
        reader.readVarInt(),
        reader.readVarLong(),
        WriteSet.read(reader, location),
        readList(reader, DurableFields::readLock),
        readList(reader, DurableFields::readScan),
        version >= REGISTER_VERSION && reader.readBoolean(),
        version >= BACKDATING_VERSION && reader.readBoolean()
            ? reader.readVarLong()
            : Messages.NO_TIMESTAMP);
  }

  private static void writeLock(BinaryWriter writer, HeldLock lock) {
    ByteString high = lock.span().high();
    writer.writeVarLong(lock.span().tableId());
    writer.writeBytes(lock.span().low().getBytes());
    writeOptionalBytes(writer, high == null ? null : high.getBytes());
    writer.writeBoolean(lock.mode() == LockMode.EXCLUSIVE);
  }

  private static HeldLock readLock(BinaryReader reader) {
    long tableId = reader.readVarLong();
    ByteString low = ByteString.wrap(reader.readBytes());
    byte[] high = readOptionalBytes(reader);
    return new HeldLock(
        new KeySpan(tableId, low, high == null ? null : ByteString.wrap(high)),
        reader.readBoolean() ? LockMode.EXCLUSIVE : LockMode.SHARED);
  }

  private static void writeScan(BinaryWriter writer, ScanRead scan) {
    writer.writeVarLong(scan.tableId());
    writeList(writer, scan.constraint().columns(), DurableFields::writeColumn);
  }

  private static ScanRead readScan(BinaryReader reader) {
    return new ScanRead(
        reader.readVarLong(), new ScanConstraint(readList(reader, DurableFields::readColumn)));
  }

  private static void writeColumn(BinaryWriter writer, ColumnConstraint column) {
    writer.writeVarInt(column.columnIndex());
    writeList(writer, column.ranges(), DurableFields::writeRange);
    writer.writeBoolean(column.allowsNull());
  }

  private static ColumnConstraint readColumn(BinaryReader reader) {
    return new ColumnConstraint(
        reader.readVarInt(), readList(reader, DurableFields::readRange), reader.readBoolean());
  }

  private static void writeRange(BinaryWriter writer, ValueRange range) {
    writer.writeValue(range.low());
    writer.writeBoolean(range.includesLow());
    writer.writeValue(range.high());
    writer.writeBoolean(range.includesHigh());
  }

  private static ValueRange readRange(BinaryReader reader) {
    return new ValueRange(
        reader.readValue(), reader.readBoolean(), reader.readValue(), reader.readBoolean());
  }
}

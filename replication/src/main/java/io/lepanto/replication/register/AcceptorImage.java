package io.lepanto.replication.register;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.RegisterProtocol.AcceptorState;
import io.lepanto.replication.register.RegisterProtocol.RegisterValue;
import io.lepanto.storage.wal.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One version of a node's acceptor file, and its format. */
record AcceptorImage(long sequence, long diskId, List<AcceptorState> states) {
  private static final ChecksummedRecord ENVELOPE = new ChecksummedRecord(0x4C455041, 1);

  byte[] encode() {
    return ENVELOPE.encode(
        writer -> {
          writer.writeLong(sequence);
          writer.writeLong(diskId);
          writeList(writer, states, state -> writeState(writer, state));
        });
  }

  /** Returns null for a torn or damaged image. */
  static @Nullable AcceptorImage decode(byte[] bytes) {
    BinaryReader reader = ENVELOPE.decode(bytes);
    return reader == null
        ? null
        : new AcceptorImage(
            reader.readLong(), reader.readLong(), readList(reader, () -> readState(reader)));
  }

  private static void writeState(BinaryWriter writer, AcceptorState state) {
    writer.writeLong(state.promisedBallot());
    writer.writeLong(state.acceptedBallot());
    writeConfiguration(writer, state.value().configuration());
    writeList(writer, state.value().recoveryBallots(), writer::writeLong);
    writer.writeBoolean(state.hasRecovered());
  }

  private static AcceptorState readState(BinaryReader reader) {
    return new AcceptorState(
        reader.readLong(),
        reader.readLong(),
        new RegisterValue(readConfiguration(reader), readList(reader, reader::readLong)),
        reader.readBoolean());
  }

  private static void writeConfiguration(BinaryWriter writer, FragmentConfiguration configuration) {
    writer.writeInt(configuration.fragmentId());
    writer.writeLong(configuration.epoch());
    writer.writeLong(configuration.revision());
    for (NodeIdentity member : List.of(configuration.primary(), configuration.backup())) {
      writer.writeInt(member.nodeId());
      writer.writeLong(member.diskId());
      writer.writeLong(member.incarnation());
    }
    writeList(writer, configuration.formerNodeIds(), writer::writeInt);
    for (LogPosition position :
        List.of(configuration.startPosition(), configuration.committedPosition())) {
      writer.writeLong(position.epoch());
      writer.writeLong(position.index());
    }
    writer.writeBoolean(configuration.isBackupComplete());
  }

  private static FragmentConfiguration readConfiguration(BinaryReader reader) {
    return new FragmentConfiguration(
        reader.readInt(),
        reader.readLong(),
        reader.readLong(),
        new NodeIdentity(reader.readInt(), reader.readLong(), reader.readLong()),
        new NodeIdentity(reader.readInt(), reader.readLong(), reader.readLong()),
        readList(reader, reader::readInt),
        new LogPosition(reader.readLong(), reader.readLong()),
        new LogPosition(reader.readLong(), reader.readLong()),
        reader.readBoolean());
  }

  private static <T> void writeList(BinaryWriter writer, List<T> elements, Consumer<T> write) {
    writer.writeInt(elements.size());
    elements.forEach(write);
  }

  private static <T> List<T> readList(BinaryReader reader, Supplier<T> read) {
    List<T> elements = new ArrayList<>();
    for (int count = reader.readInt(); count > 0; count--) {
      elements.add(read.get());
    }
    return elements;
  }
}

package io.lepanto.replication.register;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.ChecksummedRecord;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.replication.membership.NodeIdentity;
import io.lepanto.replication.register.RegisterProtocol.AcceptorState;
import io.lepanto.replication.register.RegisterProtocol.RegisterValue;
import io.lepanto.storage.wal.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One version of a node's acceptor file, and its format.
 *
 * @param isClusterFormed whether the node has seen a configuration of every fragment
 */
record AcceptorImage(
    long sequence, long diskId, List<AcceptorState> states, boolean isClusterFormed) {
  private static final ChecksummedRecord ENVELOPE =
      new ChecksummedRecord(0x4C455041, DiskFormat.ACCEPTORS);

  /** Returns this image, with acceptors that have never recovered. */
  AcceptorImage withoutRecovery() {
    return new AcceptorImage(
        sequence,
        diskId,
        states.stream()
            .map(
                state ->
                    new AcceptorState(
                        state.promisedBallot(), state.acceptedBallot(), state.value(), false))
            .toList(),
        isClusterFormed);
  }

  byte[] encode() {
    return ENVELOPE.encode(
        writer -> {
          writer.writeLong(sequence);
          writer.writeLong(diskId);
          writeList(writer, states, state -> writeState(writer, state));
          writer.writeBoolean(isClusterFormed);
        });
  }

  /** Returns null for a torn or damaged image. */
  static @Nullable AcceptorImage decode(byte[] bytes) {
    BinaryReader reader = ENVELOPE.decode(bytes);
    if (reader == null) {
      return null;
    }
    int version = ChecksummedRecord.readVersion(bytes);
    long sequence = reader.readLong();
    long diskId = reader.readLong();
    List<AcceptorState> states = readList(reader, () -> readState(reader, version));
    boolean isClusterFormed =
        version == 1
            ? states.stream().anyMatch(state -> state.value().configuration().epoch() > 0)
            : reader.readBoolean();
    return new AcceptorImage(sequence, diskId, states, isClusterFormed);
  }

  private static void writeState(BinaryWriter writer, AcceptorState state) {
    writer.writeLong(state.promisedBallot());
    writer.writeLong(state.acceptedBallot());
    writeConfiguration(writer, state.value().configuration());
    writeList(writer, state.value().recoveryBallots(), writer::writeLong);
    writer.writeBoolean(state.hasRecovered());
  }

  private static AcceptorState readState(BinaryReader reader, int version) {
    return new AcceptorState(
        reader.readLong(),
        reader.readLong(),
        new RegisterValue(readConfiguration(reader, version), readList(reader, reader::readLong)),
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
    configuration.startPosition().writeTo(writer);
    configuration.committedPosition().writeTo(writer);
    writer.writeBoolean(configuration.isBackupComplete());
    writer.writeLong(configuration.lossEpoch());
  }

  private static FragmentConfiguration readConfiguration(BinaryReader reader, int version) {
    return new FragmentConfiguration(
        reader.readInt(),
        reader.readLong(),
        reader.readLong(),
        new NodeIdentity(reader.readInt(), reader.readLong(), reader.readLong()),
        new NodeIdentity(reader.readInt(), reader.readLong(), reader.readLong()),
        readList(reader, reader::readInt),
        LogPosition.readFrom(reader),
        LogPosition.readFrom(reader),
        reader.readBoolean(),
        version == 1 ? 0 : reader.readLong());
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

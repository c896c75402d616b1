package io.lepanto.transaction.gateway;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.transaction.Snapshot;
import java.util.HexFormat;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * Converts between a snapshot and its exported identifier: the encoded snapshot and its CRC32C, in
 * hexadecimal. The identifier is self-contained, so no node has to remember it.
 */
final class SnapshotIdentifiers {
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private SnapshotIdentifiers() {}

  static String formatIdentifier(Snapshot snapshot) {
    BinaryWriter writer = new BinaryWriter();
    RecordCodec.of(Snapshot.class).write(writer, snapshot);
    return formatBytes(writer.toByteArray());
  }

  static Snapshot parseIdentifier(String identifier) {
    try {
      byte[] content = HEX.parseHex(identifier, 0, identifier.indexOf('-'));
      if (formatBytes(content).equals(identifier)) {
        return Objects.requireNonNull(
            RecordCodec.of(Snapshot.class).read(new BinaryReader(content)));
      }
    } catch (RuntimeException malformed) {
      throw createInvalidError(identifier);
    }
    throw createInvalidError(identifier);
  }

  static DatabaseException createInvalidError(String identifier) {
    return new DatabaseException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid snapshot identifier: \"%s\"".formatted(identifier));
  }

  private static String formatBytes(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return HEX.formatHex(content) + "-" + HEX.toHexDigits((int) checksum.getValue());
  }
}

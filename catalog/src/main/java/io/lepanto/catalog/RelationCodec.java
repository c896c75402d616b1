package io.lepanto.catalog;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.Codec;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.security.SecurityEntry;

/**
 * The stored form of a definition: a format version, then the {@link RecordCodec} encoding. A test
 * pins those bytes, so a change to a descriptor's components cannot go without a new version.
 */
final class RelationCodec {
  private static final int FORMAT_VERSION = 1;
  private static final Codec<Relation> CODEC = RecordCodec.of(Relation.class);
  private static final Codec<SecurityEntry> SECURITY_CODEC = RecordCodec.of(SecurityEntry.class);

  private RelationCodec() {}

  static ByteString encodeRelation(Relation relation) {
    return encodeDefinition(CODEC, relation);
  }

  static Relation decodeRelation(ByteString definition) {
    return decodeDefinition(CODEC, definition);
  }

  static ByteString encodeEntry(SecurityEntry entry) {
    return encodeDefinition(SECURITY_CODEC, entry);
  }

  static SecurityEntry decodeEntry(ByteString definition) {
    return decodeDefinition(SECURITY_CODEC, definition);
  }

  private static <T> ByteString encodeDefinition(Codec<T> codec, T value) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeByte(FORMAT_VERSION);
    codec.write(writer, value);
    return ByteString.wrap(writer.toByteArray());
  }

  private static <T> T decodeDefinition(Codec<T> codec, ByteString definition) {
    BinaryReader reader = new BinaryReader(definition.getBytes());
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new DatabaseException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "catalog format is not supported: formatVersion=%d, expectedVersion=%d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    return codec.read(reader);
  }
}

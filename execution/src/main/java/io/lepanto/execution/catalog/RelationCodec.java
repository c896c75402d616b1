package io.lepanto.execution.catalog;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.Codec;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.sql.catalog.Relation;

/**
 * The stored form of a definition: a format version, then the {@link RecordCodec} encoding. A test
 * pins those bytes, so a change to a descriptor's components cannot go without a new version.
 */
final class RelationCodec {
  private static final int FORMAT_VERSION = 1;
  private static final Codec<Relation> CODEC = RecordCodec.of(Relation.class);

  private RelationCodec() {}

  static ByteString encodeRelation(Relation relation) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeByte(FORMAT_VERSION);
    CODEC.write(writer, relation);
    return ByteString.wrap(writer.toByteArray());
  }

  static Relation decodeRelation(ByteString definition) {
    BinaryReader reader = new BinaryReader(definition.getBytes());
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new DatabaseException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "catalog format is not supported: formatVersion=%d, expectedVersion=%d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    return CODEC.read(reader);
  }
}

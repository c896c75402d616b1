package io.lepanto.catalog;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.type.ByteString;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.security.SecurityEntry;

/** The stored form of a definition: a format version, then the {@link RecordCodec} encoding. */
final class RelationCodec {
  private static final int TAGGED_VERSION = 3;

  private RelationCodec() {}

  static ByteString encodeRelation(Relation relation) {
    return encodeDefinition(Relation.class, relation);
  }

  static Relation decodeRelation(ByteString definition) {
    return decodeDefinition(Relation.class, definition);
  }

  static ByteString encodeEntry(SecurityEntry entry) {
    return encodeDefinition(SecurityEntry.class, entry);
  }

  static SecurityEntry decodeEntry(ByteString definition) {
    return decodeDefinition(SecurityEntry.class, definition);
  }

  private static <T> ByteString encodeDefinition(Class<T> type, T value) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeByte(DiskFormat.CATALOG.getActiveVersion());
    RecordCodec.of(type).write(writer, value);
    return ByteString.wrap(writer.toByteArray());
  }

  private static <T> T decodeDefinition(Class<T> type, ByteString definition) {
    BinaryReader reader = new BinaryReader(definition.getBytes());
    int formatVersion = DiskFormat.CATALOG.checkVersion(reader.readByte());
    return formatVersion < TAGGED_VERSION
        ? type.cast(new PositionalReader(formatVersion, reader).readValue(type))
        : RecordCodec.of(type).read(reader);
  }
}

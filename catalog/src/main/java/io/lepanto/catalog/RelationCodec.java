package io.lepanto.catalog;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.codec.Codec;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.security.SecurityEntry;
import java.util.List;

/**
 * The stored form of a definition: a format version, then the {@link RecordCodec} encoding. A test
 * pins those bytes, so a change to a descriptor's components cannot go without a new version.
 */
final class RelationCodec {
  private static final int FIRST_VERSION = 1;

  /** Only tables have this version, in which their indexes are {@link IndexDescriptor}s. */
  private static final int INDEX_VERSION = 2;

  private static final int TABLE_TAG = 0;
  private static final Codec<Relation> CODEC = RecordCodec.of(Relation.class);
  private static final Codec<SecurityEntry> SECURITY_CODEC = RecordCodec.of(SecurityEntry.class);

  /** A table in {@link #FIRST_VERSION}. */
  record FirstVersionTable(
      String name,
      long version,
      TableSchema schema,
      List<TableDescriptor.ColumnDescriptor> columns,
      String primaryKeyName,
      List<TableDescriptor.CheckConstraint> checks,
      List<FirstVersionIndex> indexes,
      boolean isIndex) {
    TableDescriptor convertTable() {
      return new TableDescriptor(
          name,
          version,
          schema,
          columns,
          primaryKeyName,
          checks,
          indexes.stream().map(FirstVersionIndex::convertIndex).toList(),
          isIndex);
    }
  }

  /** A UNIQUE constraint whose hidden table has no other columns than the constrained ones. */
  record FirstVersionIndex(List<Integer> columns, FirstVersionTable table) {
    IndexDescriptor convertIndex() {
      return new IndexDescriptor(
          IndexDescriptor.Kind.CONSTRAINT, columns, List.of(), columns, true, table.convertTable());
    }
  }

  private RelationCodec() {}

  static ByteString encodeRelation(Relation relation) {
    return encodeDefinition(
        relation instanceof TableDescriptor ? INDEX_VERSION : FIRST_VERSION, CODEC, relation);
  }

  static Relation decodeRelation(ByteString definition) {
    BinaryReader reader = new BinaryReader(definition.getBytes());
    return reader.readByte() == FIRST_VERSION && reader.readVarInt() == TABLE_TAG
        ? RecordCodec.of(FirstVersionTable.class).read(reader).convertTable()
        : decodeDefinition(CODEC, definition);
  }

  static ByteString encodeEntry(SecurityEntry entry) {
    return encodeDefinition(FIRST_VERSION, SECURITY_CODEC, entry);
  }

  static SecurityEntry decodeEntry(ByteString definition) {
    return decodeDefinition(SECURITY_CODEC, definition);
  }

  private static <T> ByteString encodeDefinition(int formatVersion, Codec<T> codec, T value) {
    BinaryWriter writer = new BinaryWriter();
    writer.writeByte(formatVersion);
    codec.write(writer, value);
    return ByteString.wrap(writer.toByteArray());
  }

  private static <T> T decodeDefinition(Codec<T> codec, ByteString definition) {
    BinaryReader reader = new BinaryReader(definition.getBytes());
    int formatVersion = reader.readByte();
    if (formatVersion < FIRST_VERSION || formatVersion > INDEX_VERSION) {
      throw new DatabaseException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "catalog format is not supported: formatVersion=%d, maxVersion=%d"
              .formatted(formatVersion, INDEX_VERSION));
    }
    return codec.read(reader);
  }
}

package io.lepanto.catalog;

import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.TableSchema.ColumnSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import io.lepanto.sql.catalog.TemporaryNames;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The layout of the catalog: a replicated table that every fragment holds from its creation, with
 * one row (name, version, definition) for each table, view, role and access list. The rows of
 * {@link SessionFence}, {@link SequenceCounter} and temporary relations follow them, and no cache
 * lists those.
 */
public final class CatalogTable {
  public static final int VERSION_COLUMN = 1;
  public static final TableSchema SCHEMA =
      new TableSchema(
          0,
          List.of(
              new ColumnSchema(Representation.BYTES, null),
              new ColumnSchema(Representation.LONG, null),
              new ColumnSchema(Representation.BYTES, null)),
          List.of(0),
          List.of());

  private CatalogTable() {}

  public static ByteString encodeKey(String relationName) {
    return RowKeys.encodeKey(SCHEMA, List.of(encodeName(relationName)));
  }

  public static ByteString encodeName(String relationName) {
    return TemporaryNames.isTemporary(relationName)
        ? encodeUnlistedName(relationName)
        : ByteString.encodeUtf8(relationName);
  }

  /**
   * Returns a name that follows all listed ones, since it begins with a byte that UTF-8 does not
   * use.
   */
  static ByteString encodeUnlistedName(String text) {
    byte[] name = (" " + text).getBytes(StandardCharsets.UTF_8);
    name[0] = (byte) 0xff;
    return ByteString.wrap(name);
  }
}

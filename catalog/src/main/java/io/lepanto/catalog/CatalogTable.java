package io.lepanto.catalog;

import io.lepanto.common.table.RowKeys;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.table.TableSchema.ColumnSchema;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.Representation;
import java.util.List;

/**
 * The layout of the catalog: a replicated table that every fragment holds from its creation, with
 * one row (name, version, definition) for each table, view, role and access list. The rows of
 * {@link SessionFence} follow them.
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
    return RowKeys.encodeKey(SCHEMA, List.of(ByteString.encodeUtf8(relationName)));
  }
}

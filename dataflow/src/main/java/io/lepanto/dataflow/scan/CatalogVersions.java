package io.lepanto.dataflow.scan;

import io.lepanto.catalog.CatalogTable;
import io.lepanto.common.table.ColumnConstraint;
import io.lepanto.common.table.ScanConstraint;
import io.lepanto.common.table.ValueRange;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.storage.Morsel;
import io.lepanto.storage.ReadView;
import io.lepanto.storage.ScanCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the versions of relations from the catalog that a view sees. */
final class CatalogVersions {
  private CatalogVersions() {}

  /** Returns the version of a relation, or null if it does not exist. */
  static @Nullable Object readVersion(ReadView view, String relationName) {
    int nameColumn = CatalogTable.SCHEMA.keyColumns().getFirst();
    ByteString name = CatalogTable.encodeName(relationName);
    ScanConstraint constraint =
        new ScanConstraint(
            List.of(
                new ColumnConstraint(nameColumn, List.of(ValueRange.createPoint(name)), false)));
    ScanCursor cursor = view.createCursor();
    BytesVector names = new BytesVector();
    for (Morsel morsel : view.planScan(CatalogTable.SCHEMA.tableId(), 1, constraint)) {
      cursor.openMorsel(morsel);
      while (cursor.nextBatch() > 0) {
        cursor.readColumn(nameColumn, names);
        for (int row = 0; row < names.getSize(); row++) {
          if (name.equals(names.getValue(row))) {
            LongVector version = new LongVector();
            cursor.readSelected(CatalogTable.VERSION_COLUMN, new int[] {row}, 1, version);
            return version.getValue(0);
          }
        }
      }
    }
    return null;
  }
}

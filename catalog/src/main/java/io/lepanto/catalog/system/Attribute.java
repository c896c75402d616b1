package io.lepanto.catalog.system;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.TableProperties;
import io.lepanto.sql.security.RelationComments;
import org.jspecify.annotations.Nullable;

/** A row of pg_attribute. A hidden column is shown as dropped. */
record Attribute(ClassEntry owner, int columnIndex) {
  ColumnDescriptor getColumn() {
    return owner.columns().get(columnIndex);
  }

  String getName() {
    return getColumn().name();
  }

  DataType getType() {
    return getColumn().type();
  }

  int getNumber() {
    return columnIndex + 1;
  }

  boolean isVisible() {
    return !getColumn().isHidden();
  }

  TableProperties.Identity getIdentity() {
    TableProperties.OwnedSequence sequence =
        owner.kind() == ClassEntry.Kind.TABLE
            ? ((TableDescriptor) owner.relation()).properties().findIdentity(columnIndex)
            : null;
    return sequence == null ? TableProperties.Identity.NONE : sequence.identity();
  }

  boolean hasDefault() {
    return owner.kind() == ClassEntry.Kind.TABLE
        && isVisible()
        && getColumn().defaultSql() != null
        && getIdentity() == TableProperties.Identity.NONE;
  }

  @Nullable String findComment() {
    return owner.kind() == ClassEntry.Kind.INDEX
        ? null
        : owner.findComment(RelationComments.formatColumnKey(columnIndex));
  }
}

package io.lepanto.catalog;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.security.SecurityEntry;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table or view on which a plan depends. Plans come from a cache that may be stale, so every
 * statement reads these rows of {@link CatalogTable} together with its data, and checks them.
 *
 * @param key the relation's key in {@link CatalogTable}
 */
public record RelationVersion(String name, ByteString key, long version) {
  public RelationVersion(String name, long version) {
    this(name, CatalogTable.encodeKey(name), version);
  }

  /**
   * Throws {@link SqlState#STALE_PLAN} unless the relation is unchanged.
   *
   * @param storedVersion the scalar in {@link CatalogTable#VERSION_COLUMN}, or null if there is no
   *     row with {@code key}
   */
  public void checkVersion(@Nullable Object storedVersion) {
    if (!(storedVersion instanceof Long actualVersion && actualVersion == version)) {
      throw createStaleError(name);
    }
  }

  /** Returns the versions of the tables and views among {@code relations}. */
  public static List<RelationVersion> listVersions(Collection<Relation> relations) {
    return relations.stream()
        .filter(relation -> !(relation instanceof SystemTable))
        .map(relation -> new RelationVersion(relation.name(), getVersion(relation)))
        .distinct()
        .toList();
  }

  static long getVersion(Relation relation) {
    return switch (relation) {
      case TableDescriptor table -> table.version();
      case ViewDescriptor view -> view.version();
      case SequenceDescriptor sequence -> sequence.version();
      case SystemTable table ->
          throw new IllegalArgumentException("system table has no version: " + table.name());
    };
  }

  static DatabaseException createStaleError(String relationName) {
    return new DatabaseException(
        SqlState.STALE_PLAN,
        "could not serialize access due to a concurrent change of %s"
            .formatted(
                relationName.startsWith(SecurityEntry.KEY_PREFIX)
                    ? relationName.substring(SecurityEntry.KEY_PREFIX.length())
                    : "relation \"" + relationName + "\""));
  }
}

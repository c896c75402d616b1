package io.lepanto.session;

import io.lepanto.catalog.CatalogCache;
import io.lepanto.catalog.CatalogSnapshot;
import io.lepanto.transaction.Transaction;
import io.lepanto.transaction.protocol.Futures;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The tables and views as of a transaction's snapshot, against which its queries are planned. They
 * are read only if they may differ from the cached ones. Thread-safe.
 */
final class SnapshotSchema {
  /**
   * {@code view} has the relations of {@code atSnapshot} and the privileges of {@code committed}.
   */
  private record Merge(
      CatalogSnapshot atSnapshot, CatalogSnapshot committed, CatalogSnapshot view) {
    Merge(CatalogSnapshot atSnapshot, CatalogSnapshot committed) {
      this(atSnapshot, committed, committed.withRelationsOf(atSnapshot));
    }
  }

  /** The cached catalog just before the snapshot. If it was stale, a version check fails. */
  private volatile @Nullable CatalogSnapshot presumed;

  private volatile @Nullable Merge lastMerge;

  /** Returns the catalog for a query, or null if {@link #readView} must find it. */
  @Nullable CatalogSnapshot findView(CatalogSnapshot committed) {
    Merge merge = lastMerge;
    if (merge != null) {
      merge =
          merge.committed().equals(committed) ? merge : new Merge(merge.atSnapshot(), committed);
      lastMerge = merge;
      return merge.view();
    }
    CatalogSnapshot earlier = presumed;
    if (earlier == null || !earlier.hasSameRelations(committed)) {
      return null;
    }
    presumed = committed;
    return committed;
  }

  void setPresumed(@Nullable CatalogSnapshot catalog) {
    if (!Objects.equals(presumed, catalog)) {
      presumed = catalog;
    }
  }

  /** Blocks. */
  CatalogSnapshot readView(CatalogCache cache, Transaction transaction) {
    CatalogSnapshot atSnapshot = Futures.awaitResult(cache.readSnapshotCatalog(transaction));
    // No version check would reveal a revocation that the cache has missed.
    cache.invalidateCatalog();
    Merge merge = new Merge(atSnapshot, Futures.awaitResult(cache.getCatalog()));
    lastMerge = merge;
    return merge.view();
  }
}

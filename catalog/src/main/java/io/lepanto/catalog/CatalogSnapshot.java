package io.lepanto.catalog;

import io.lepanto.catalog.system.SystemContext;
import io.lepanto.catalog.system.SystemTables;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.CatalogChange;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.SecurityEntry;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable state of the catalog. */
public final class CatalogSnapshot implements SystemContext.CatalogState {
  public static final CatalogSnapshot EMPTY = new CatalogSnapshot(Map.of(), AccessPolicy.EMPTY);

  private final Map<String, Relation> relationsByName;
  private final AccessPolicy policy;

  CatalogSnapshot(Map<String, Relation> relationsByName, AccessPolicy policy) {
    this.policy = policy;
    this.relationsByName = Collections.unmodifiableMap(relationsByName);
  }

  @Override
  public @Nullable Relation findRelation(String schema, String name) {
    if (!schema.equals(USER_SCHEMA)) {
      return SystemTables.findTable(schema, name);
    }
    Relation relation = relationsByName.get(name);
    if (relation != null) {
      RestoreGuard.checkAccess(relationsByName, name);
    }
    return relation;
  }

  @Override
  public Collection<Relation> listUserRelations() {
    return relationsByName.values();
  }

  /** Returns whether a plan that depends on {@code relations} is valid in this state. */
  public boolean containsVersions(List<RelationVersion> relations) {
    for (RelationVersion relation : relations) {
      if (findVersion(relation.name(), relation.version()) == null) {
        return false;
      }
    }
    return true;
  }

  /** Throws the error of a stale plan unless this state {@link #containsVersions}. */
  public void checkVersions(List<RelationVersion> relations) {
    for (RelationVersion relation : relations) {
      if (findVersion(relation.name(), relation.version()) == null) {
        throw RelationVersion.createStaleError(relation.name());
      }
    }
  }

  /** Returns this state as a transaction sees it that has made {@code changes}, in that order. */
  public CatalogSnapshot applyChanges(List<CatalogChange> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    Map<String, Relation> relations = new LinkedHashMap<>(relationsByName);
    for (CatalogChange change : changes) {
      relations.compute(change.name(), (_, _) -> change.after());
    }
    return new CatalogSnapshot(relations, policy);
  }

  public CatalogSnapshot applySecurityChanges(List<SecurityEntry.Change> changes) {
    return changes.isEmpty()
        ? this
        : new CatalogSnapshot(relationsByName, policy.applyChanges(changes));
  }

  /** Returns this state with only the privileges that also existed in {@code imported}. */
  public CatalogSnapshot restrictToSnapshot(@Nullable CatalogSnapshot imported) {
    return imported == null
        ? this
        : new CatalogSnapshot(
            relationsByName,
            policy.restrictToSnapshot(imported.policy, imported.relationsByName.keySet()));
  }

  @Override
  public AccessPolicy getPolicy() {
    return policy;
  }

  @Nullable Relation findVersion(String name, long version) {
    Relation relation = relationsByName.get(name);
    return relation != null && RelationVersion.getVersion(relation) == version ? relation : null;
  }
}

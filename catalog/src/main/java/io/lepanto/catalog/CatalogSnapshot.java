package io.lepanto.catalog;

import io.lepanto.catalog.system.SystemContext;
import io.lepanto.catalog.system.SystemTables;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.CatalogChange;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.security.AccessList;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.SecurityEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An immutable state of the catalog. */
public final class CatalogSnapshot implements SystemContext.CatalogState {
  public static final CatalogSnapshot EMPTY = new CatalogSnapshot(Map.of(), AccessPolicy.EMPTY);

  private final Map<String, Relation> relationsByName;
  private final AccessPolicy policy;
  private final String temporaryQualifier;
  private final boolean searchesUserSchema;

  CatalogSnapshot(Map<String, Relation> relationsByName, AccessPolicy policy) {
    this(relationsByName, policy, TemporaryNames.NO_QUALIFIER, true);
  }

  private CatalogSnapshot(
      Map<String, Relation> relationsByName,
      AccessPolicy policy,
      String temporaryQualifier,
      boolean searchesUserSchema) {
    this.searchesUserSchema = searchesUserSchema;
    this.temporaryQualifier = temporaryQualifier;
    this.policy = policy;
    this.relationsByName = Collections.unmodifiableMap(relationsByName);
  }

  @Override
  public @Nullable Relation findRelation(String schema, String name) {
    if (schema.startsWith(TemporaryNames.SCHEMA_ALIAS)) {
      return relationsByName.get(temporaryQualifier + name);
    } else if (!schema.equals(USER_SCHEMA)) {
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

  @Override
  public String getTemporaryQualifier() {
    return temporaryQualifier;
  }

  /** Returns this state as a session sees it that has the temporary {@code relations}. */
  public CatalogSnapshot withTemporarySchema(String qualifier, Map<String, Relation> relations) {
    Map<String, Relation> combined = relationsByName;
    if (!relations.isEmpty()) {
      combined = new LinkedHashMap<>(relationsByName);
      combined.putAll(relations);
    }
    return new CatalogSnapshot(combined, policy, qualifier, searchesUserSchema);
  }

  @Override
  public boolean searchesUserSchema() {
    return searchesUserSchema;
  }

  /** Returns this state as a session sees it whose search path lacks the user schema. */
  public CatalogSnapshot hideUserSchema() {
    return new CatalogSnapshot(relationsByName, policy, temporaryQualifier, false);
  }

  /** Returns whether a temporary relation has the name of one of {@code relations}. */
  public boolean shadowsAny(List<RelationVersion> relations) {
    return !temporaryQualifier.equals(TemporaryNames.NO_QUALIFIER)
        && relations.stream()
            .anyMatch(
                relation -> relationsByName.containsKey(temporaryQualifier + relation.name()));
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
    return new CatalogSnapshot(relations, policy, temporaryQualifier, searchesUserSchema);
  }

  public CatalogSnapshot applySecurityChanges(List<SecurityEntry.Change> changes) {
    return changes.isEmpty()
        ? this
        : new CatalogSnapshot(
            relationsByName, policy.applyChanges(changes), temporaryQualifier, searchesUserSchema);
  }

  public boolean hasSameRelations(CatalogSnapshot other) {
    return relationsByName.equals(other.relationsByName);
  }

  /**
   * Returns the relations of {@code earlier} under the current roles. One that has changed since
   * needs the privileges of that time, and also those of its successor if it has one.
   */
  public CatalogSnapshot withRelationsOf(CatalogSnapshot earlier) {
    Set<String> changedNames = new HashSet<>();
    List<SecurityEntry.Change> lists = new ArrayList<>();
    for (Relation relation : earlier.listUserRelations()) {
      String name = relation.name();
      if (findVersion(name, RelationVersion.getVersion(relation)) == null) {
        changedNames.add(name);
        Relation successor =
            listUserRelations().stream()
                .filter(current -> isSameObject(relation, current))
                .filter(current -> !current.equals(earlier.relationsByName.get(current.name())))
                .findFirst()
                .orElse(relationsByName.get(name));
        AccessList list =
            successor == null
                ? earlier.policy.getAccessList(name)
                : policy.getAccessList(successor.name());
        lists.add(new SecurityEntry.Change(AccessList.formatKey(name), null, list));
      }
    }
    return new CatalogSnapshot(
        earlier.relationsByName,
        lists.isEmpty()
            ? policy
            : policy.applyChanges(lists).restrictToSnapshot(earlier.policy, changedNames));
  }

  /** Returns whether {@code later} may be {@code earlier} under another name. */
  private static boolean isSameObject(Relation earlier, Relation later) {
    if (earlier instanceof ViewDescriptor before && later instanceof ViewDescriptor after) {
      return before.querySql().equals(after.querySql());
    }
    return earlier instanceof TableDescriptor before
        && later instanceof TableDescriptor after
        && before.schema().tableId() == after.schema().tableId();
  }

  /** Returns this state with only the privileges that also existed in {@code imported}. */
  public CatalogSnapshot restrictToSnapshot(@Nullable CatalogSnapshot imported) {
    return imported == null
        ? this
        : new CatalogSnapshot(
            relationsByName,
            policy.restrictToSnapshot(imported.policy, imported.relationsByName.keySet()),
            temporaryQualifier,
            searchesUserSchema);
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

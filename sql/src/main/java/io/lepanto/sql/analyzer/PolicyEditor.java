package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.CatalogChange;
import io.lepanto.sql.ast.AccessStatement.RoleName;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.security.AccessList;
import io.lepanto.sql.security.AccessList.Grant;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.Principal;
import io.lepanto.sql.security.Privilege;
import io.lepanto.sql.security.RoleDescriptor;
import io.lepanto.sql.security.SecurityEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the changes that one statement makes to the {@link AccessPolicy}.
 *
 * <p>When a role loses a privilege on a relation, the relation gets a new version. Every statement
 * checks the versions of its relations together with their data, so no cached plan outlives a
 * revocation, even on a node that missed the invalidation (journal/access-control.md).
 */
final class PolicyEditor {
  private final Catalog catalog;
  private final AccessPolicy initialPolicy;
  private final Principal principal;
  private final LongSupplier idGenerator;
  private final Map<String, SecurityEntry.Change> changes = new LinkedHashMap<>();
  private final Map<String, CatalogChange> relationChanges = new LinkedHashMap<>();
  private final List<Relation> dependencies = new ArrayList<>();
  private final List<String> notices = new ArrayList<>();

  PolicyEditor(Catalog catalog, AccessPolicy policy, long roleId, LongSupplier idGenerator) {
    this.catalog = catalog;
    this.idGenerator = idGenerator;
    initialPolicy = policy;
    principal = policy.resolvePrincipal(roleId);
  }

  /** Returns the role that runs the statement. */
  Principal getPrincipal() {
    return principal;
  }

  /** Returns the policy with the changes so far. */
  AccessPolicy getPolicy() {
    return initialPolicy.applyChanges(listChanges());
  }

  Collection<Relation> listRelations() {
    return catalog.listUserRelations().stream()
        .filter(relation -> !TemporaryNames.isTemporary(relation.name()))
        .toList();
  }

  Map<String, String> getInitialComments(String relationName) {
    return initialPolicy.getComments(relationName);
  }

  long allocateId() {
    return idGenerator.getAsLong();
  }

  void addNotice(String notice) {
    notices.add(notice);
  }

  RoleDescriptor getRole(RoleName roleName) {
    String name = Objects.requireNonNullElse(roleName.name(), principal.name());
    RoleDescriptor role = getPolicy().findRole(name);
    if (role == null) {
      throw createError(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name));
    }
    return role;
  }

  /** Returns a table or view, which must stay as it is until the statement commits. */
  Relation getRelation(RelationName name) {
    Relation found =
        catalog.findRelation(
            Objects.requireNonNullElse(name.schema(), TemporaryNames.SCHEMA_ALIAS), name.name());
    if (found != null && TemporaryNames.isTemporary(found.name())) {
      throw DatabaseException.createUnsupported("this statement on a temporary relation");
    }
    Relation relation =
        catalog.findRelation(
            Objects.requireNonNullElse(name.schema(), Catalog.USER_SCHEMA), name.name());
    if ((relation == null || !catalog.searchesUserSchema()) && name.schema() == null) {
      relation = catalog.findRelation(Catalog.SYSTEM_SCHEMA, name.name());
    }
    if (relation == null) {
      throw AnalysisErrors.createUndefinedRelation(name);
    }
    if (relation instanceof SystemTable) {
      throw DatabaseException.createUnsupported("changing the privileges of a system table");
    }
    dependencies.add(relation);
    return relation;
  }

  void checkOwnership(Relation relation) {
    if (!principal.hasRole(initialPolicy.getAccessList(relation.name()).ownerId())) {
      throw createError(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "must be owner of %s %s".formatted(relation.getKindName(), relation.name()));
    }
  }

  AccessList getAccessList(String relationName) {
    SecurityEntry.Change change = changes.get(AccessList.formatKey(relationName));
    return change != null && change.after() instanceof AccessList list
        ? list
        : initialPolicy.getAccessList(relationName);
  }

  void putAccessList(String relationName, long ownerId, Collection<Grant> grants) {
    AccessList list = new AccessList(relationName, allocateId(), ownerId, List.copyOf(grants));
    replaceEntry(list.getKey(), list);
  }

  /** Sets or removes a row. The commit fails if another transaction has changed it meanwhile. */
  void replaceEntry(String key, @Nullable SecurityEntry entry) {
    changes.put(key, new SecurityEntry.Change(key, initialPolicy.findEntry(key), entry));
  }

  /** Locks {@code role} and all its groups, so that concurrent grants cannot form a cycle. */
  void lockAncestors(RoleDescriptor role) {
    for (RoleDescriptor ancestor : getPolicy().resolvePrincipal(role.id()).rolesById().values()) {
      if (!ancestor.isBuiltIn()) {
        replaceEntry(ancestor.getKey(), ancestor);
      }
    }
  }

  void invalidatePlans(Relation relation) {
    Relation copy =
        switch (relation) {
          case TableDescriptor table -> table.withVersion(allocateId());
          case ViewDescriptor view -> view.withVersion(allocateId());
          case SequenceDescriptor sequence -> sequence.withVersion(allocateId());
          case SystemTable _ ->
              throw new IllegalArgumentException("not a user relation: " + relation.name());
        };
    relationChanges.put(relation.name(), new CatalogChange(relation.name(), relation, copy));
  }

  /** Invalidates the plans on each relation on which the role or its members have lost anything. */
  void invalidatePlans(long roleId) {
    AccessPolicy policy = getPolicy();
    Principal before = initialPolicy.resolvePrincipal(roleId);
    Principal after = policy.resolvePrincipal(roleId);
    for (Relation relation : listRelations()) {
      // Members do not inherit SUPERUSER, so they can lose what the role itself keeps.
      if (losesPrivilege(relation, before, after)
          || losesPrivilege(relation, removeSuperuser(before), removeSuperuser(after))) {
        invalidatePlans(relation);
      }
    }
  }

  List<SecurityEntry.Change> listChanges() {
    return List.copyOf(changes.values());
  }

  AnalyzedDefinition createDefinition(String commandTag) {
    return new AnalyzedDefinition(
        commandTag,
        List.copyOf(relationChanges.values()),
        List.copyOf(dependencies),
        List.copyOf(notices),
        listChanges());
  }

  private boolean losesPrivilege(Relation relation, Principal before, Principal after) {
    for (Privilege privilege : Privilege.listApplicable(relation)) {
      Set<Integer> remaining = initialPolicy.listGrantedColumns(after, relation.name(), privilege);
      if (!remaining.contains(Grant.ALL_COLUMNS)
          && !remaining.containsAll(
              initialPolicy.listGrantedColumns(before, relation.name(), privilege))) {
        return true;
      }
    }
    return false;
  }

  private static Principal removeSuperuser(Principal role) {
    return new Principal(role.id(), role.name(), false, role.rolesById());
  }
}

package io.lepanto.sql.security;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.security.AccessList.Grant;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable state of all roles, owners and privileges, which decides what a role may do. */
public final class AccessPolicy {
  public static final AccessPolicy EMPTY = new AccessPolicy(Map.of());

  private final Map<String, SecurityEntry> entriesByKey;
  private final SortedMap<Long, RoleDescriptor> rolesById = new TreeMap<>();
  private final Map<String, RoleDescriptor> rolesByName = new HashMap<>();

  /** The policy at an imported snapshot, and the relations that existed then. */
  private record SnapshotPolicy(AccessPolicy policy, Set<String> relationNames) {}

  private final @Nullable SnapshotPolicy atSnapshot;

  public AccessPolicy(Map<String, SecurityEntry> entriesByKey) {
    this(entriesByKey, null);
  }

  private AccessPolicy(
      Map<String, SecurityEntry> entriesByKey, @Nullable SnapshotPolicy atSnapshot) {
    this.atSnapshot = atSnapshot;
    this.entriesByKey = Map.copyOf(entriesByKey);
    for (SecurityEntry entry : entriesByKey.values()) {
      if (entry instanceof RoleDescriptor role) {
        rolesById.put(role.id(), role);
      }
    }
    RoleDescriptor.BUILT_IN.forEach(role -> rolesById.put(role.id(), role));
    rolesById.values().forEach(role -> rolesByName.put(role.name(), role));
  }

  public AccessPolicy applyChanges(List<SecurityEntry.Change> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    Map<String, SecurityEntry> entries = new HashMap<>(entriesByKey);
    changes.forEach(change -> entries.compute(change.key(), (_, _) -> change.after()));
    return new AccessPolicy(entries, atSnapshot);
  }

  /**
   * Returns the policy of a transaction that has imported a snapshot. Its requirements on {@code
   * relationNames} must also be met under {@code earlierPolicy}, so that a grant does not reveal
   * values that were overwritten before it.
   */
  public AccessPolicy restrictToSnapshot(AccessPolicy earlierPolicy, Set<String> relationNames) {
    return new AccessPolicy(entriesByKey, new SnapshotPolicy(earlierPolicy, relationNames));
  }

  /** Returns the stored row, which built-in roles and untouched relations do not have. */
  public @Nullable SecurityEntry findEntry(String key) {
    return entriesByKey.get(key);
  }

  public @Nullable RoleDescriptor findRole(String name) {
    return rolesByName.get(name);
  }

  public @Nullable RoleDescriptor findRole(long id) {
    return rolesById.get(id);
  }

  /** Returns all roles in order of id, including the built-in ones. */
  public Collection<RoleDescriptor> listRoles() {
    return Collections.unmodifiableCollection(rolesById.values());
  }

  /** Returns the roles of which {@code role} is a direct member. */
  public List<RoleDescriptor> listGroups(RoleDescriptor role) {
    return role.groupIds().stream().flatMap(id -> Stream.ofNullable(findRole(id))).toList();
  }

  /** Returns the stored list, or one in which the administrator owns the relation. */
  public AccessList getAccessList(String relationName) {
    return findEntry(AccessList.formatKey(relationName)) instanceof AccessList list
        ? list
        : new AccessList(relationName, 0, RoleDescriptor.ADMINISTRATOR.id(), List.of());
  }

  /** Returns the stored settings of {@code role}, or empty ones. */
  public RoleSettings getRoleSettings(RoleDescriptor role) {
    return findEntry(RoleSettings.formatKey(role.name())) instanceof RoleSettings settings
        ? settings
        : new RoleSettings(role.name(), 0, RoleSettings.NO_LIMIT, Map.of());
  }

  /** A role that has been dropped has only the privileges of PUBLIC. */
  public Principal resolvePrincipal(long roleId) {
    RoleDescriptor role = findRole(roleId);
    if (role == null) {
      return new Principal(roleId, "", false, Map.of());
    }
    Map<Long, RoleDescriptor> rolesById = new HashMap<>();
    Deque<RoleDescriptor> pendingRoles = new ArrayDeque<>(List.of(role));
    while (!pendingRoles.isEmpty()) {
      RoleDescriptor next = pendingRoles.remove();
      if (rolesById.put(next.id(), next) == null) {
        pendingRoles.addAll(listGroups(next));
      }
    }
    return new Principal(roleId, role.name(), role.isSuperuser(), Map.copyOf(rolesById));
  }

  /** Returns the columns on which {@code principal} has a privilege, as in {@link Grant}. */
  public Set<Integer> listGrantedColumns(
      Principal principal, String relationName, Privilege privilege) {
    AccessList list = getAccessList(relationName);
    boolean hasGlobalGrant =
        switch (privilege) {
          case SELECT -> principal.hasRole(RoleDescriptor.READ_ALL_DATA.id());
          case INSERT, UPDATE, DELETE -> principal.hasRole(RoleDescriptor.WRITE_ALL_DATA.id());
          default -> false;
        };
    // Only the session that has created a temporary relation can name it.
    if (hasGlobalGrant
        || TemporaryNames.isTemporary(relationName)
        || principal.hasRole(list.ownerId())) {
      return Set.of(Grant.ALL_COLUMNS);
    }
    return list.grants().stream()
        .filter(grant -> grant.privilege() == privilege && principal.hasRole(grant.granteeId()))
        .map(Grant::columnIndex)
        .collect(Collectors.toSet());
  }

  /** Returns whether {@code principal} has a privilege on the whole relation. */
  public boolean hasPrivilege(Principal principal, String relationName, Privilege privilege) {
    return listGrantedColumns(principal, relationName, privilege).contains(Grant.ALL_COLUMNS);
  }

  /**
   * Returns the grants on a whole relation or the schema, with those of its owner and of built-in
   * roles.
   */
  public Stream<Grant> listEffectiveGrants(String relationName) {
    AccessList list = getAccessList(relationName);
    Stream<Grant> implied =
        Stream.of(
                list.ownerId(),
                RoleDescriptor.READ_ALL_DATA.id(),
                RoleDescriptor.WRITE_ALL_DATA.id())
            .map(this::resolvePrincipal)
            .flatMap(
                role ->
                    Stream.of(Privilege.values())
                        .filter(privilege -> hasPrivilege(role, relationName, privilege))
                        .map(
                            privilege ->
                                new Grant(
                                    TemporaryNames.isTemporary(relationName)
                                        ? RoleDescriptor.PUBLIC_ID
                                        : role.id(),
                                    privilege,
                                    Grant.ALL_COLUMNS)));
    return Stream.concat(
        implied, list.grants().stream().filter(grant -> grant.columnIndex() == Grant.ALL_COLUMNS));
  }

  /** Returns the texts of a relation's {@link RelationComments}. */
  public Map<String, String> getComments(String relationName) {
    return findEntry(RelationComments.formatKey(relationName)) instanceof RelationComments comments
        ? comments.textsByPart()
        : Map.of();
  }

  /** Fails with 42501 unless SET ROLE is permitted. Members do not gain SUPERUSER through it. */
  public void checkAssumable(long loginRoleId, long roleId, String roleName) {
    Principal login = resolvePrincipal(loginRoleId);
    RoleDescriptor role = findRole(roleId);
    if (role == null || !login.hasRole(roleId) || (role.isSuperuser() && !login.isSuperuser())) {
      throw new DatabaseException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to set role \"%s\"".formatted(roleName));
    }
  }

  /** Returns whether the role owns a relation, or has any privilege other than SELECT. */
  public boolean canWriteAnyRelation(long roleId) {
    Principal principal = resolvePrincipal(roleId);
    Predicate<Grant> permitsWrites =
        grant -> grant.privilege() != Privilege.SELECT && principal.hasRole(grant.granteeId());
    return principal.hasRole(RoleDescriptor.WRITE_ALL_DATA.id())
        || entriesByKey.values().stream()
            .anyMatch(
                entry ->
                    entry instanceof AccessList list
                        && (principal.hasRole(list.ownerId())
                            || list.grants().stream().anyMatch(permitsWrites)));
  }

  /** Returns whether {@link RoleDescriptor#AUDIT_TABLES} has any part of {@code requirement}. */
  public boolean isAudited(Requirement requirement) {
    return getAccessList(requirement.relation().name()).grants().stream()
        .anyMatch(
            grant ->
                grant.granteeId() == RoleDescriptor.AUDIT_TABLES.id()
                    && grant.privilege() == requirement.privilege()
                    && (grant.columnIndex() == Grant.ALL_COLUMNS
                        || requirement.columnIndexes().contains(grant.columnIndex())));
  }

  public Optional<Requirement> findUnmetRequirement(long roleId, List<Requirement> requirements) {
    Principal principal = resolvePrincipal(roleId);
    return requirements.stream().filter(requirement -> !isMet(principal, requirement)).findFirst();
  }

  /** Fails with 42501 unless every requirement is met. */
  public void checkRequirements(long roleId, List<Requirement> requirements) {
    Optional<Requirement> unmet = findUnmetRequirement(roleId, requirements);
    if (unmet.isPresent()) {
      throw unmet.get().createDenial();
    }
  }

  private boolean isMet(Principal sessionPrincipal, Requirement requirement) {
    String viewName = requirement.viewName();
    Principal principal =
        viewName == null ? sessionPrincipal : resolvePrincipal(getAccessList(viewName).ownerId());
    return isGranted(principal, requirement)
        && (principal.isSuperuser() || wasGrantedAtSnapshot(principal.id(), requirement));
  }

  private boolean wasGrantedAtSnapshot(long roleId, Requirement requirement) {
    return atSnapshot == null
        || !atSnapshot.relationNames().contains(requirement.relation().name())
        || atSnapshot.policy().isGranted(atSnapshot.policy().resolvePrincipal(roleId), requirement);
  }

  private boolean isGranted(Principal principal, Requirement requirement) {
    Relation relation = requirement.relation();
    Set<Integer> granted = listGrantedColumns(principal, relation.name(), requirement.privilege());
    return granted.contains(Grant.ALL_COLUMNS)
        || (granted.containsAll(requirement.columnIndexes())
            && granted.stream().anyMatch(index -> !relation.columns().get(index).isHidden()));
  }
}

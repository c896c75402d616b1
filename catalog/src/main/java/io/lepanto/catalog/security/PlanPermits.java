package io.lepanto.catalog.security;

import io.lepanto.sql.parser.StatementSummary;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.Privilege;
import io.lepanto.sql.security.Requirement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The privileges that a cached plan needs, and the roles that are known to have them, so that a
 * repeated execution costs one lookup. Thread-safe.
 */
public final class PlanPermits {
  private record Permits(AccessPolicy policy, Set<SessionRole> roles) {}

  private record AuditDecision(AccessPolicy policy, boolean isAudited) {}

  private final List<Requirement> requirements;
  private final List<String> relationNames;
  private final boolean changesExistingRows;
  private final boolean insertsPassword;
  private volatile AuditDecision auditDecision = new AuditDecision(AccessPolicy.EMPTY, false);
  private volatile Permits permits = new Permits(AccessPolicy.EMPTY, ConcurrentHashMap.newKeySet());

  public PlanPermits(List<Requirement> requirements) {
    this.requirements = requirements;
    relationNames = requirements.stream().map(item -> item.relation().name()).distinct().toList();
    changesExistingRows =
        requirements.stream()
            .anyMatch(
                item ->
                    item.privilege() == Privilege.UPDATE || item.privilege() == Privilege.DELETE);
    insertsPassword =
        requirements.stream()
            .filter(item -> item.privilege() == Privilege.INSERT)
            .flatMap(item -> item.relation().columns().stream())
            .anyMatch(column -> StatementSummary.isPasswordName(column.name()));
  }

  /** Returns whether the plan inserts into a table that has a password column. */
  public boolean insertsPassword() {
    return insertsPassword;
  }

  public boolean hasRequirements() {
    return !requirements.isEmpty();
  }

  /** Returns the tables and views that the plan uses. */
  public List<String> getRelationNames() {
    return relationNames;
  }

  /** Returns whether the plan needs UPDATE or DELETE. */
  public boolean changesExistingRows() {
    return changesExistingRows;
  }

  public boolean isAudited(AccessPolicy policy) {
    AuditDecision decision = auditDecision;
    if (!decision.policy().equals(policy)) {
      decision = new AuditDecision(policy, requirements.stream().anyMatch(policy::isAudited));
      auditDecision = decision;
    }
    return decision.isAudited();
  }

  public boolean isPermitted(AccessPolicy policy, SessionRole role) {
    Permits current = permits;
    if (!current.policy().equals(policy)) {
      current = new Permits(policy, ConcurrentHashMap.newKeySet());
      permits = current;
    }
    Set<SessionRole> roles = current.roles();
    if (roles.contains(role)) {
      return true;
    }
    if (policy.findUnmetRequirement(role.id(), requirements).isPresent()) {
      return false;
    }
    roles.add(role);
    return true;
  }

  /** Fails with 42501 unless {@link #isPermitted}. */
  public void checkPermitted(AccessPolicy policy, SessionRole role) {
    policy.checkRequirements(role.id(), requirements);
  }
}

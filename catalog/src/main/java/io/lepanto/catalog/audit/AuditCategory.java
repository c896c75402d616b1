package io.lepanto.catalog.audit;

import java.util.Locale;

/** A kind of audited event. Each has its own queue and files, so none can displace another. */
public enum AuditCategory {
  /** Failed logins. */
  LOGIN,
  DDL,
  /** Changes of roles, owners and privileges. */
  ROLE,
  /** Superusers' updates and deletes, and operators' commands. */
  SUPERUSER,
  /** Statements on the tables, or of the roles, that an operator has chosen. */
  CONFIGURED;

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}

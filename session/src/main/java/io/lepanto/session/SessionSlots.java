package io.lepanto.session;

import io.lepanto.catalog.security.SessionRole;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.security.RoleSettings;
import java.util.HashMap;
import java.util.Map;

/** Enforces the connection limits of a node and of each role. Confined to the event loop. */
final class SessionSlots {
  /** The last slots are for superusers, so that they can end the sessions of others. */
  private static final int RESERVED_SLOT_COUNT = 3;

  private final int maxSessionCount;
  private final Map<Long, Integer> sessionCountsByRoleId = new HashMap<>();
  private int sessionCount;

  SessionSlots(int maxSessionCount) {
    this.maxSessionCount = maxSessionCount;
  }

  /** Counts a new session of {@code role}, or fails with 53300. */
  void acquireSlot(SessionRole role) {
    if (sessionCount >= maxSessionCount) {
      throw createRefusal("sorry, too many clients already: max_connections is " + maxSessionCount);
    }
    if (!role.wasSuperuser()) {
      checkUnreservedSlot(role);
    }
    sessionCount++;
    sessionCountsByRoleId.merge(role.id(), 1, Integer::sum);
  }

  void releaseSlot(SessionRole role) {
    sessionCount--;
    sessionCountsByRoleId.computeIfPresent(role.id(), (_, count) -> count == 1 ? null : count - 1);
  }

  private void checkUnreservedSlot(SessionRole role) {
    int limit = role.settings().connectionLimit();
    if (sessionCount >= Math.max(1, maxSessionCount - RESERVED_SLOT_COUNT)) {
      throw createRefusal(
          "remaining connection slots are reserved for superusers: max_connections is "
              + maxSessionCount);
    } else if (limit != RoleSettings.NO_LIMIT
        && sessionCountsByRoleId.getOrDefault(role.id(), 0) >= limit) {
      throw createRefusal(
          "too many connections for role \"%s\": its limit is %d on each node"
              .formatted(role.name(), limit));
    }
  }

  private static DatabaseException createRefusal(String message) {
    return new DatabaseException(SqlState.TOO_MANY_CONNECTIONS, message);
  }
}

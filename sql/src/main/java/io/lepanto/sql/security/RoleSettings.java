package io.lepanto.sql.security;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What applies to the sessions of a role from their login. It changes only together with the
 * version of its {@link RoleDescriptor}, so a login that has the current role has these too.
 *
 * @param connectionLimit the sessions that the role may have on each node, or {@link #NO_LIMIT}
 * @param values the values of settings, by lower-case name
 */
public record RoleSettings(
    String roleName, long version, int connectionLimit, Map<String, String> values)
    implements SecurityEntry {
  public static final int NO_LIMIT = -1;

  static String formatKey(String roleName) {
    return KEY_PREFIX + "settings of role " + roleName;
  }

  @Override
  public String getKey() {
    return formatKey(roleName);
  }

  /** Returns the items {@code name=value} in order of name, or null if there is none. */
  public @Nullable List<String> formatItems() {
    return values.isEmpty()
        ? null
        : new TreeMap<>(values).entrySet().stream().map(Object::toString).toList();
  }
}

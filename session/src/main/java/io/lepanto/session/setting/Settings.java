package io.lepanto.session.setting;

import io.lepanto.catalog.security.SessionRole;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.SessionZone;
import io.lepanto.dataflow.QueryOptions;
import io.lepanto.keyed.TableScanPolicy;
import io.lepanto.session.response.Response;
import io.lepanto.sql.ast.AccessStatement.ChangeRoleSetting;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.parser.Identifiers;
import io.lepanto.sql.security.RoleDescriptor;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A value for every {@link Setting}. Immutable, so a rollback only restores a reference. */
public final class Settings {
  /** The settings for which a role's value is also the most that its sessions may set. */
  private static final Map<Setting, SettingValues.Quantity> LIMITS =
      Map.of(
          Setting.STATEMENT_TIMEOUT,
          SettingValues.DURATION,
          Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
          SettingValues.DURATION,
          Setting.CLIENT_WAIT_TIMEOUT,
          SettingValues.DURATION,
          Setting.LOCK_PREEMPTION_TIMEOUT,
          SettingValues.DURATION,
          Setting.QUERY_MEMORY_LIMIT,
          SettingValues.MEMORY);

  private final EnumMap<Setting, String> changedValues;
  private final SessionRole role;
  private final SessionRole currentRole;
  private final boolean searchesUserSchema;
  private final String timeZoneName;
  private final SessionZone timeZone;
  private final Duration statementTimeout;
  private final int lockTimeoutMillis;
  private final Duration idleTimeout;
  private final Duration preemptionTimeout;
  private final Duration clientWaitTimeout;

  private Settings(
      EnumMap<Setting, String> changedValues, SessionRole role, SessionRole currentRole) {
    this.currentRole = currentRole;
    String searchPath = changedValues.get(Setting.SEARCH_PATH);
    searchesUserSchema =
        searchPath == null || Identifiers.parseNameList(searchPath).contains(Catalog.USER_SCHEMA);
    this.role = role;
    this.changedValues = changedValues;
    timeZoneName = getValue(Setting.TIMEZONE);
    timeZone = SessionZone.parseName(timeZoneName);
    statementTimeout = parseDuration(Setting.STATEMENT_TIMEOUT);
    lockTimeoutMillis = Math.toIntExact(parseDuration(Setting.LOCK_TIMEOUT).toMillis());
    preemptionTimeout = parseDuration(Setting.LOCK_PREEMPTION_TIMEOUT);
    clientWaitTimeout = parseDuration(Setting.CLIENT_WAIT_TIMEOUT);
    idleTimeout = parseDuration(Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT);
  }

  /** Returns a copy in which {@code setting} has {@code value}, which it validates. */
  public Settings withValue(Setting setting, String value) {
    String normalizedValue = setting.normalizeValue(value);
    if (normalizedValue.equals(getValue(setting))) {
      return this;
    }
    checkRoleLimit(setting, normalizedValue);
    EnumMap<Setting, String> values = new EnumMap<>(changedValues);
    values.put(setting, normalizedValue);
    return new Settings(values, role, currentRole);
  }

  /** Returns the settings after SET ROLE, which the caller has authorized. Null means NONE. */
  public Settings withCurrentRole(@Nullable RoleDescriptor newRole) {
    EnumMap<Setting, String> values = new EnumMap<>(changedValues);
    values.compute(Setting.ROLE, (_, _) -> newRole == null ? null : newRole.name());
    values.put(
        Setting.IS_SUPERUSER,
        (newRole == null ? role.wasSuperuser() : newRole.isSuperuser()) ? "on" : "off");
    return new Settings(
        values,
        role,
        newRole == null || newRole.id() == role.id()
            ? role
            : new SessionRole(newRole.id(), newRole.name(), false, role.settings()));
  }

  /** Returns these settings with the current role of {@code other}, which RESET ALL keeps. */
  public Settings withRoleOf(Settings other) {
    EnumMap<Setting, String> values = new EnumMap<>(changedValues);
    List.of(Setting.ROLE, Setting.IS_SUPERUSER)
        .forEach(setting -> values.put(setting, other.getValue(setting)));
    return new Settings(values, role, other.currentRole);
  }

  /** Returns the default settings of a session of {@code role}. */
  public static Settings createForRole(SessionRole role) {
    EnumMap<Setting, String> values = new EnumMap<>(Setting.class);
    role.settings().values().forEach((name, value) -> values.put(Setting.getByName(name), value));
    values.put(Setting.SESSION_AUTHORIZATION, role.name());
    values.put(Setting.IS_SUPERUSER, role.wasSuperuser() ? "on" : "off");
    return new Settings(values, role, role);
  }

  /** Validates {@code change}, and returns it with the usual spellings of its name and value. */
  public static ChangeRoleSetting normalizeChange(ChangeRoleSetting change) {
    if (change.name() == null) {
      return change;
    }
    Setting setting = Setting.getByName(change.name());
    String value = change.value() == null ? null : setting.normalizeValue(change.value());
    return new ChangeRoleSetting(change.role(), setting.getKey(), value);
  }

  /** Returns the role that logged in. */
  public SessionRole getRole() {
    return role;
  }

  /** Returns the role whose privileges apply. */
  public SessionRole getCurrentRole() {
    return currentRole;
  }

  public boolean searchesUserSchema() {
    return searchesUserSchema;
  }

  public String getValue(Setting setting) {
    return changedValues.getOrDefault(setting, setting.getDefaultValue());
  }

  public boolean isOn(Setting setting) {
    return getValue(setting).equals("on");
  }

  public String getTimeZoneName() {
    return timeZoneName;
  }

  public SessionZone getTimeZone() {
    return timeZone;
  }

  /** Returns zero for no timeout. */
  public Duration getStatementTimeout() {
    return statementTimeout;
  }

  /** Returns 0 for no timeout. */
  public int getLockTimeoutMillis() {
    return lockTimeoutMillis;
  }

  /** Returns how long an open transaction may wait for its client, or zero for no timeout. */
  public Duration getIdleTimeout() {
    return idleTimeout;
  }

  /**
   * Returns how long a transaction may wait for its client, in all, before its locks yield to other
   * transactions, or zero if they never do.
   */
  public Duration getPreemptionTimeout() {
    return preemptionTimeout;
  }

  /** Returns how long a transaction may wait for its client in all, or zero for no timeout. */
  public Duration getClientWaitTimeout() {
    return clientWaitTimeout;
  }

  public boolean showsSeverity(Response.Severity severity) {
    return switch (getValue(Setting.CLIENT_MIN_MESSAGES)) {
      case "error" -> severity.compareTo(Response.Severity.ERROR) >= 0;
      case "warning" -> severity.compareTo(Response.Severity.WARNING) >= 0;
      default -> true;
    };
  }

  public QueryOptions createQueryOptions(boolean collectsStatistics) {

    return new QueryOptions(
        QueryOptions.JoinDistribution.valueOf(
            getValue(Setting.JOIN_DISTRIBUTION).toUpperCase(Locale.ROOT)),
        isOn(Setting.RUNTIME_FILTERS),
        QueryOptions.SkewHandling.valueOf(getValue(Setting.SKEW_HANDLING).toUpperCase(Locale.ROOT)),
        QueryOptions.TopGroupPruning.valueOf(
            getValue(Setting.TOP_GROUP_PRUNING).toUpperCase(Locale.ROOT)),
        isOn(Setting.SHARED_EXCHANGE_CREDIT),
        parseBytes(Setting.EXCHANGE_CREDIT),
        Integer.parseInt(getValue(Setting.RELAY_FAN_OUT)),
        isOn(Setting.LOAD_SPREADING),
        QueryOptions.StragglerAvoidance.valueOf(
            getValue(Setting.STRAGGLER_AVOIDANCE).toUpperCase(Locale.ROOT)),
        parseBytes(Setting.QUERY_MEMORY_LIMIT),
        collectsStatistics);
  }

  public TableScanPolicy getTableScanPolicy() {
    return switch (getValue(Setting.TABLE_SCAN_PROCEDURES)) {
      case "on" -> TableScanPolicy.ON;
      case "off" -> TableScanPolicy.OFF;
      default -> TableScanPolicy.AGGRESSIVE;
    };
  }

  /** Returns a new, modifiable map of all values by {@link Setting#getKey}, in order of key. */
  public Map<String, String> collectValues() {
    Map<String, String> values = new TreeMap<>();
    for (Setting setting : Setting.values()) {
      values.put(setting.getKey(), getValue(setting));
    }
    return values;
  }

  /** Zero means no limit. */
  private void checkRoleLimit(Setting setting, String value) {
    String name = setting.getKey();
    SettingValues.Quantity quantity = LIMITS.get(setting);
    String limitText = role.settings().values().getOrDefault(name, "0");
    if (quantity == null || limitText.equals("0") || role.wasSuperuser()) {
      return;
    }
    if (value.equals("0")
        || quantity.parseValue(name, value) > quantity.parseValue(name, limitText)) {
      throw new DatabaseException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to set \"%s\" to %s: the limit of role \"%s\" is %s"
              .formatted(name, value, role.name(), limitText));
    }
  }

  private long parseBytes(Setting setting) {
    return SettingValues.MEMORY.parseValue(setting.getKey(), getValue(setting)) << 10;
  }

  private Duration parseDuration(Setting setting) {
    return Duration.ofMillis(
        SettingValues.DURATION.parseValue(setting.getKey(), getValue(setting)));
  }
}

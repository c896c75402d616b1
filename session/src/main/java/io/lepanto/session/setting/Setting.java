package io.lepanto.session.setting;

import static io.lepanto.session.setting.SettingValues.acceptBoolean;
import static io.lepanto.session.setting.SettingValues.acceptBooleanOr;
import static io.lepanto.session.setting.SettingValues.acceptChoice;
import static io.lepanto.session.setting.SettingValues.acceptOnly;

import io.lepanto.catalog.security.SessionRole;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.session.setting.SettingValues.Normalizer;
import io.lepanto.sql.parser.SyntaxLimits;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The run-time parameters of SET and SHOW. One without a normalizer cannot be changed. */
@SuppressWarnings("ImmutableEnumChecker") // Normalizers are stateless.
public enum Setting {
  APPLICATION_NAME("", SettingValues::normalizeLabel),
  BYTEA_OUTPUT("hex", acceptOnly("hex")),
  CHECK_FUNCTION_BODIES("on", acceptBoolean()),
  CLIENT_ENCODING("UTF8", SettingValues::normalizeEncoding),
  CLIENT_MIN_MESSAGES("notice", acceptChoice("debug1", "log", "notice", "warning", "error")),
  CLIENT_WAIT_TIMEOUT("6h", SettingValues.DURATION::normalizeValue),
  DATESTYLE("ISO, MDY", SettingValues::normalizeDateStyle),
  DEFAULT_TABLE_ACCESS_METHOD("heap", acceptOnly("heap")),
  DEFAULT_TABLESPACE("", acceptOnly("", "pg_default")),
  DEFAULT_TRANSACTION_ISOLATION("serializable", SettingValues::normalizeIsolation),
  DEFAULT_TRANSACTION_READ_ONLY("off", acceptBoolean()),
  EXCHANGE_CREDIT("0", SettingValues.MEMORY::normalizeValue),
  EXTRA_FLOAT_DIGITS("1", acceptOnly("1", "2", "3")),
  IDLE_IN_TRANSACTION_SESSION_TIMEOUT("10min", SettingValues.DURATION::normalizeValue),
  IN_HOT_STANDBY("off", null),
  INTEGER_DATETIMES("on", null),
  INTERVALSTYLE("postgres", acceptOnly("postgres")),
  IS_SUPERUSER("on", null),
  JIT("off", acceptOnly("off")),
  JOIN_DISTRIBUTION(
      "automatic", acceptChoice("automatic", "broadcast", "broadcast_probe", "repartition")),
  LC_COLLATE("C", null),
  LC_CTYPE("C", null),
  /**
   * The name under which {@code CALL lepanto_fence} can end the session's writes; empty for none.
   */
  LEPANTO_FENCE_TOKEN("", SettingValues::normalizeLabel),
  /**
   * Off by default, since only a client that hedges has a use for the messages. It spares such a
   * client the hedges that would slow a failover (journal/failover-latency.md).
   */
  LEPANTO_PROGRESS_MESSAGES("off", acceptBoolean()),
  LOAD_SPREADING("on", acceptBoolean()),
  STRAGGLER_AVOIDANCE("on", acceptBooleanOr("aggressive")),
  LOCK_PREEMPTION_TIMEOUT("30s", SettingValues.DURATION::normalizeValue),
  LOCK_TIMEOUT("0", SettingValues.DURATION::normalizeValue),
  MAX_IDENTIFIER_LENGTH(Integer.toString(SyntaxLimits.MAX_IDENTIFIER_BYTES), null),
  MAX_INDEX_KEYS("32", null),
  PASSWORD_ENCRYPTION("scram-sha-256", acceptOnly("scram-sha-256")),
  QUERY_MEMORY_LIMIT("0", SettingValues.MEMORY::normalizeValue),
  RELAY_FAN_OUT("16", acceptChoice("0", "1", "2", "4", "8", "16", "32", "64")),
  /** Only SET and set_config can give it another value; see {@link Settings#withCurrentRole}. */
  ROLE("none", acceptOnly("none")),
  ROW_SECURITY("on", acceptBoolean()),
  RUNTIME_FILTERS("on", acceptBoolean()),
  SEARCH_PATH("\"$user\", public", SettingValues::normalizeSearchPath),
  SERVER_ENCODING("UTF8", null),
  SERVER_VERSION("15.0", null),
  SERVER_VERSION_NUM("150000", null),
  SESSION_AUTHORIZATION(SessionRole.ADMINISTRATOR.name(), null),
  SHARED_EXCHANGE_CREDIT("on", acceptBoolean()),
  SKEW_HANDLING("on", acceptChoice("on", "off", "aggressive")),
  STANDARD_CONFORMING_STRINGS("on", acceptOnly("on")),
  STATEMENT_TIMEOUT("0", SettingValues.DURATION::normalizeValue),
  SYNCHRONIZE_SEQSCANS("off", acceptOnly("off")),
  SYNCHRONOUS_COMMIT("on", acceptOnly("on")),
  TABLE_SCAN_PROCEDURES("on", acceptBooleanOr("aggressive")),
  TIMEZONE("UTC", SettingValues::normalizeTimeZone),
  TOP_GROUP_PRUNING("on", acceptChoice("on", "off", "aggressive")),
  TRANSACTION_ISOLATION("serializable", SettingValues::normalizeIsolation),
  /** Belongs to the transaction; see {@code SessionTransaction.setReadOnly}. */
  TRANSACTION_READ_ONLY("off", acceptBoolean()),
  TRANSACTION_TIMEOUT("0", acceptOnly("0")),
  XMLOPTION("content", acceptChoice("content", "document"));

  /** The settings whose values the client receives at start-up and after every change. */
  public static final Set<Setting> REPORTED =
      EnumSet.of(
          APPLICATION_NAME,
          CLIENT_ENCODING,
          DATESTYLE,
          DEFAULT_TRANSACTION_READ_ONLY,
          IN_HOT_STANDBY,
          INTEGER_DATETIMES,
          INTERVALSTYLE,
          IS_SUPERUSER,
          SERVER_ENCODING,
          SERVER_VERSION,
          SESSION_AUTHORIZATION,
          STANDARD_CONFORMING_STRINGS,
          TIMEZONE);

  private static final Map<String, Setting> SETTINGS_BY_KEY =
      Arrays.stream(values()).collect(Collectors.toMap(Setting::getKey, setting -> setting));

  /** PostgreSQL's other session parameters, and custom ones. They fail with 0A000, not 42704. */
  private static final Pattern UNSUPPORTED_NAMES =
      Pattern.compile(
          """
          (enable|debug|geqo|jit|lc|log|parallel|m(ax|in)_parallel|tcp|track|vacuum)(_\\w+)?
          | \\w+_(cost|collapse_limit|io_concurrency) | (maintenance_)?work_mem | xmlbinary
          | default_(statistics_target|text_search_config)
          | default_(toast_compression|with_oids) | (default_)?transaction_deferrable
          | array_nulls | backslash_quote  | constraint_exclusion
          | deadlock_timeout | effective_cache_size | escape_string_warning | hash_mem_multiplier
          | max_(connections|prepared_transactions|stack_depth) | plan_cache_mode
          | session_replication_role | temp_(buffers|file_limit|tablespaces) | timezone_abbreviations
          | transform_null_equals | (?!lepanto\\.)\\w+\\.[\\w.]+
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  private final String defaultValue;
  private final @Nullable Normalizer normalizer;

  Setting(String defaultValue, @Nullable Normalizer normalizer) {
    this.defaultValue = defaultValue;
    this.normalizer = normalizer;
  }

  public static Setting getByName(String name) {
    Setting setting = SETTINGS_BY_KEY.get(name.toLowerCase(Locale.ROOT));
    if (setting == null && UNSUPPORTED_NAMES.matcher(name).matches()) {
      throw DatabaseException.createUnsupported("configuration parameter \"" + name + "\"");
    } else if (setting == null) {
      throw new DatabaseException(
          SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"".formatted(name));
    }
    return setting;
  }

  /** Returns the name in lower case. PostgreSQL accepts one with a dot, and ignores it. */
  String getKey() {
    return name().toLowerCase(Locale.ROOT).replace("lepanto_", "lepanto.");
  }

  /** Returns the name as PostgreSQL spells it, on which drivers depend. */
  public String getDisplayName() {
    return switch (this) {
      case DATESTYLE -> "DateStyle";
      case INTERVALSTYLE -> "IntervalStyle";
      case TIMEZONE -> "TimeZone";
      default -> getKey();
    };
  }

  String getDefaultValue() {
    return defaultValue;
  }

  /** Validates {@code value}, and returns the spelling that SHOW prints. */
  String normalizeValue(String value) {
    if (normalizer == null) {
      throw new DatabaseException(
          SqlState.CANT_CHANGE_RUNTIME_PARAM,
          "parameter \"%s\" cannot be changed".formatted(getDisplayName()));
    }
    return normalizer.normalizeValue(getDisplayName(), value);
  }
}

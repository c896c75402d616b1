package io.lepanto.session;

import io.lepanto.catalog.security.SessionRole;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.session.setting.Setting;
import io.lepanto.session.setting.Settings;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The validated parameters of a StartupMessage. Any thread may parse them. */
public final class StartupParameters {
  /** One word of {@code options}, in which a backslash escapes a space: -c a=b or --a=b. */
  private static final Pattern OPTION =
      Pattern.compile("\\G\\s*(?:-c\\s*|--)([^=\\s]+)=((?:\\\\.|[^\\s\\\\])*+)\\s*");

  private final Settings settings;

  private StartupParameters(Settings settings) {
    this.settings = settings;
  }

  /** Throws {@link DatabaseException} if the node must refuse the connection. */
  public static StartupParameters parseParameters(
      SessionRole role, Map<String, String> parameters) {
    Settings settings =
        applyOptions(Settings.createForRole(role), parameters.getOrDefault("options", ""));
    for (Map.Entry<String, String> parameter : parameters.entrySet()) {
      String value = parameter.getValue();
      switch (parameter.getKey()) {
        case "user", "options" -> {}
        case "database" -> checkDatabase(value);
        case "replication" -> throw DatabaseException.createUnsupported("a replication connection");
        default -> settings = settings.withValue(Setting.getByName(parameter.getKey()), value);
      }
    }
    return new StartupParameters(settings);
  }

  Settings getSettings() {
    return settings;
  }

  private static void checkDatabase(String name) {
    if (!name.isEmpty() && !name.equals(SessionManager.DATABASE_NAME)) {
      throw new DatabaseException(
          SqlState.INVALID_CATALOG_NAME, "database \"%s\" does not exist".formatted(name));
    }
  }

  private static Settings applyOptions(Settings initialSettings, String options) {
    Settings settings = initialSettings;
    Matcher matcher = OPTION.matcher(options);
    int parsedLength = 0;
    while (matcher.find()) {
      Setting setting = Setting.getByName(matcher.group(1).replace('-', '_'));
      settings = settings.withValue(setting, matcher.group(2).replaceAll("\\\\(.)", "$1"));
      parsedLength = matcher.end();
    }
    String remainder = options.substring(parsedLength).strip();
    if (!remainder.isEmpty()) {
      throw new DatabaseException(
          SqlState.SYNTAX_ERROR, "invalid command-line argument for server process: " + remainder);
    }
    return settings;
  }
}

package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The functions that act on sessions. A function sees only values that can travel between nodes, so
 * the session registers a {@link SessionControl} under a random key, which it passes among the
 * statement's settings. Other processes do not know that key.
 */
public final class SessionFunctions {
  /** What one statement can do on behalf of its session. Methods may block. */
  public interface SessionControl {
    /** Cancels the statement of any session, or ends that. Returns whether the session exists. */
    boolean signalSession(int processId, boolean terminates);

    /** Returns the new value. A null {@code value} resets the setting. */
    String changeSetting(String name, @Nullable String value, boolean isLocal);

    /** Returns whether the session now holds the advisory lock on {@code key}. */
    boolean acquireLock(String key, boolean isTransactional, boolean waits);

    /** Returns whether the session held the lock. */
    boolean releaseLock(String key);

    void releaseAllLocks();
  }

  /** Ends a registration. */
  @FunctionalInterface
  public interface Registration extends AutoCloseable {
    @Override
    void close();
  }

  public static final Set<String> NAMES =
      Set.of(
          "pg_cancel_backend",
          "pg_terminate_backend",
          "set_config",
          "pg_advisory_lock",
          "pg_advisory_xact_lock",
          "pg_try_advisory_lock",
          "pg_try_advisory_xact_lock",
          "pg_advisory_unlock",
          "pg_advisory_unlock_all");

  private static final String SETTING_NAME = "lepanto.session_control";
  private static final Map<String, SessionControl> CONTROLS_BY_KEY = new ConcurrentHashMap<>();

  /** The text of PostgreSQL's type void. */
  private static final String VOID = "";

  private SessionFunctions() {}

  /**
   * Lets the statement that runs with {@code settings}, which this changes, use {@code control}.
   */
  public static Registration registerControl(Map<String, String> settings, SessionControl control) {
    String key = UUID.randomUUID().toString();
    settings.put(SETTING_NAME, key);
    CONTROLS_BY_KEY.put(key, control);
    return () -> CONTROLS_BY_KEY.remove(key);
  }

  static void define(Definitions functions) {
    functions.define(
        "pg_cancel_backend(int4) bool volatile",
        call -> getControl(call).signalSession(call.getInt(0), false));
    functions.define(
        "pg_terminate_backend(int4) bool volatile",
        call -> getControl(call).signalSession(call.getInt(0), true));
    functions.defineNullable(
        "set_config(text, text, bool) text volatile", SessionFunctions::changeSetting);
    for (String key : List.of("(int8)", "(int4, int4)")) {
      defineLocks(functions, "advisory_lock" + key, false);
      defineLocks(functions, "advisory_xact_lock" + key, true);
      functions.define(
          "pg_advisory_unlock" + key + " bool volatile",
          call -> getControl(call).releaseLock(formatKey(call)));
    }
    functions.define(
        "pg_advisory_unlock_all() text volatile",
        call -> {
          getControl(call).releaseAllLocks();
          return VOID;
        });
  }

  private static void defineLocks(
      Definitions functions, String signature, boolean isTransactional) {
    functions.define(
        "pg_try_" + signature + " bool volatile",
        call -> getControl(call).acquireLock(formatKey(call), isTransactional, false));
    functions.define(
        "pg_" + signature + " text volatile",
        call -> {
          getControl(call).acquireLock(formatKey(call), isTransactional, true);
          return VOID;
        });
  }

  private static String formatKey(Arguments call) {
    return call.getLong(0) + (call.getCount() == 1 ? "" : "," + call.getLong(1));
  }

  private static String changeSetting(Arguments call) {
    if (call.isNull(0)) {
      throw new DatabaseException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
    }
    return getControl(call)
        .changeSetting(
            call.getText(0),
            call.isNull(1) ? null : call.getText(1),
            !call.isNull(2) && call.getLong(2) != 0);
  }

  private static SessionControl getControl(Arguments call) {
    SessionControl control =
        CONTROLS_BY_KEY.get(call.getContext().settings().getOrDefault(SETTING_NAME, ""));
    if (control == null) {
      throw DatabaseException.createUnsupported(
          "a signal, set_config or an advisory lock for each row of a user table");
    }
    return control;
  }
}

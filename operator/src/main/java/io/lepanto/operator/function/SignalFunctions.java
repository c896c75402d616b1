package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * {@code pg_cancel_backend} and {@code pg_terminate_backend}. A function sees only values that can
 * travel between nodes, so the session registers its means of signaling under a random key, which
 * it passes among the statement's settings. Other processes do not know that key.
 */
public final class SignalFunctions {
  /** Sends signals with the privileges of one session. */
  @FunctionalInterface
  public interface Signaler {
    /** Returns whether the session exists. */
    boolean signalSession(int processId, boolean terminates);
  }

  /** Ends a registration. */
  @FunctionalInterface
  public interface Registration extends AutoCloseable {
    @Override
    void close();
  }

  public static final Set<String> NAMES = Set.of("pg_cancel_backend", "pg_terminate_backend");

  private static final String SETTING_NAME = "lepanto.signaler";
  private static final Map<String, Signaler> SIGNALERS_BY_KEY = new ConcurrentHashMap<>();

  private SignalFunctions() {}

  /**
   * Lets the statement that runs with {@code settings}, which this changes, use {@code signaler}.
   */
  public static Registration registerSignaler(Map<String, String> settings, Signaler signaler) {
    String key = UUID.randomUUID().toString();
    settings.put(SETTING_NAME, key);
    SIGNALERS_BY_KEY.put(key, signaler);
    return () -> SIGNALERS_BY_KEY.remove(key);
  }

  static void define(Definitions functions) {
    functions.define("pg_cancel_backend(int4) bool volatile", call -> sendSignal(call, false));
    functions.define("pg_terminate_backend(int4) bool volatile", call -> sendSignal(call, true));
  }

  private static boolean sendSignal(Arguments call, boolean terminates) {
    Signaler signaler =
        SIGNALERS_BY_KEY.get(call.getContext().settings().getOrDefault(SETTING_NAME, ""));
    if (signaler == null) {
      throw DatabaseException.createUnsupported("signaling a session for each row of a user table");
    }
    return signaler.signalSession((int) call.getLong(0), terminates);
  }
}

package io.lepanto.operator.function;

import io.lepanto.common.error.DatabaseException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The functions on sequences. The analyzer passes the name of a sequence as text. */
public final class SequenceFunctions {
  /** One statement's use of sequences on one node. Thread-safe. */
  public interface Access {
    long drawValue(String name, boolean checksPrivilege);

    /**
     * Returns the session's last value of a sequence, or of any sequence for a null {@code name}.
     */
    long getSessionValue(@Nullable String name);

    void setValue(String name, long value, boolean isCalled);

    /** Returns a value that no returned one follows, or null if the sequence has returned none. */
    @Nullable Long readLastValue(String name);
  }

  private SequenceFunctions() {}

  static void define(Definitions functions) {
    // Only the default of an identity column can have the second argument.
    for (String arguments : List.of("text", "text, bool")) {
      functions.defineLong(
          "nextval(" + arguments + ") int8 volatile",
          call -> getAccess(call).drawValue(getName(call), call.getCount() == 1));
    }
    for (String arguments : List.of("text, int8", "text, int8, bool")) {
      functions.defineLong(
          "setval(" + arguments + ") int8 volatile",
          call -> {
            getAccess(call)
                .setValue(
                    getName(call), call.getLong(1), call.getCount() == 2 || call.getLong(2) == 1);
            return call.getLong(1);
          });
    }
    functions.defineLong(
        "currval(text) int8 volatile", call -> getAccess(call).getSessionValue(getName(call)));
    functions.defineLong("lastval() int8 volatile", call -> getAccess(call).getSessionValue(null));
    functions.define(
        "pg_sequence_last_value(text) int8 volatile",
        call -> getAccess(call).readLastValue(getName(call)));
  }

  private static String getName(Arguments call) {
    return call.getParsed(0, Function.identity());
  }

  private static Access getAccess(Arguments call) {
    Access access = call.getContext().sequences();
    if (access == null) {
      throw DatabaseException.createUnsupported("a sequence function in this place");
    }
    return access;
  }
}

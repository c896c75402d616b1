package io.lepanto.session;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A session's prepared statements by name. Changes can be undone until the client hears of them,
 * because a session runs ahead of its keyed statements and repeats aborted transactions.
 */
final class PreparedStatements {
  private static final int MAX_STATEMENT_COUNT = 10_000;
  private static final long MAX_TEXT_LENGTH = 64 << 20;

  /** A session may prepare this much even if the node lacks memory, so that sales always can. */
  private static final long GUARANTEED_TEXT_LENGTH = 16 << 10;

  /** The replacement of the statement {@code name}. Null means that there is none. */
  record Change(
      String name, @Nullable PreparedStatement previous, @Nullable PreparedStatement next) {}

  private final Map<String, PreparedStatement> statementsByName = new HashMap<>();
  private final List<Change> undoLog = new ArrayList<>();
  private long textLength;
  private boolean isReleased;

  PreparedStatement getStatement(String name) {
    PreparedStatement statement = statementsByName.get(name);
    if (statement == null) {
      throw new DatabaseException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          name.isEmpty()
              ? "unnamed prepared statement does not exist"
              : "prepared statement \"%s\" does not exist".formatted(name));
    }
    return statement;
  }

  void addStatement(String name, PreparedStatement statement) {
    if (statementsByName.containsKey(name)) {
      throw new DatabaseException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"%s\" already exists".formatted(name));
    }
    if (statementsByName.size() == MAX_STATEMENT_COUNT
        || textLength + getTextLength(statement) > MAX_TEXT_LENGTH) {
      throw new DatabaseException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can prepare at most %d statements with %d characters in all"
              .formatted(MAX_STATEMENT_COUNT, MAX_TEXT_LENGTH));
    }
    if (!name.isEmpty() && textLength > GUARANTEED_TEXT_LENGTH) {
      statement.statement().getMemory().checkRetainable();
    }
    applyChange(new Change(name, null, statement));
  }

  /** Removes the statement, if it exists. */
  void removeStatement(String name) {
    PreparedStatement previous = statementsByName.get(name);
    if (previous != null) {
      applyChange(new Change(name, previous, null));
    }
  }

  void removeNamedStatements() {
    List.copyOf(statementsByName.keySet()).stream()
        .filter(name -> !name.isEmpty())
        .forEach(this::removeStatement);
  }

  /** Releases the memory of all statements, at the end of the session. */
  void releaseStatements() {
    List.copyOf(statementsByName.keySet()).forEach(name -> replaceStatement(name, null));
    isReleased = true;
  }

  int getChangeCount() {
    return undoLog.size();
  }

  void applyChange(Change change) {
    replaceStatement(change.name(), change.next());
    undoLog.add(change);
  }

  /** Undoes all changes but the first {@code changeCount}, and returns them oldest first. */
  List<Change> undoChanges(int changeCount) {
    if (undoLog.size() == changeCount) {
      return List.of();
    }
    List<Change> changes = new ArrayList<>();
    while (undoLog.size() > changeCount) {
      Change change = undoLog.removeLast();
      replaceStatement(change.name(), change.previous());
      changes.add(change);
    }
    return changes.reversed();
  }

  void confirmChanges() {
    undoLog.clear();
  }

  private void replaceStatement(String name, @Nullable PreparedStatement statement) {
    if (isReleased) {
      return; // The outcome of a keyed statement may still undo and repeat changes.
    }
    PreparedStatement previous =
        statement == null ? statementsByName.remove(name) : statementsByName.put(name, statement);
    textLength += getTextLength(statement) - getTextLength(previous);
    if (statement != null) {
      statement.statement().getMemory().addReference();
    }
    if (previous != null) {
      previous.statement().getMemory().removeReference();
    }
  }

  private static int getTextLength(@Nullable PreparedStatement statement) {
    return statement == null ? 0 : statement.statement().getText().length();
  }
}

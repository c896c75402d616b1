package io.lepanto.session;

import io.lepanto.catalog.CatalogCache;
import io.lepanto.catalog.SessionFence;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.session.SessionTransaction.State;
import io.lepanto.session.response.RowChunkBuilder;
import io.lepanto.session.setting.Setting;
import io.lepanto.session.setting.Settings;
import io.lepanto.sql.ast.SessionStatement;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.ast.TransactionStatement;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.RoleDescriptor;
import io.lepanto.transaction.Transaction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the statements that control the transaction or the session. Each returns its tag. */
final class ControlStatements {
  private final SessionState state;

  ControlStatements(SessionState state) {
    this.state = state;
  }

  CompletableFuture<String> runStatement(TransactionStatement statement) {
    SessionTransaction transaction = state.getTransaction();
    return switch (statement) {
      case TransactionStatement.Begin begin -> {
        if (transaction.getState() == State.EXPLICIT) {
          addWarning(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
        }
        transaction.beginBlock();
        yield setAccessMode(begin.isReadOnly(), begin.commandTag());
      }
      case TransactionStatement.Commit _ when transaction.getState() != State.FAILED -> {
        warnOutsideBlock();
        transaction.endBlock();
        yield state.commitTransaction().thenApply(_ -> "COMMIT");
      }
      case TransactionStatement.Commit _, TransactionStatement.Rollback _ -> {
        warnOutsideBlock();
        state.rollbackTransaction();
        yield CompletableFuture.completedFuture("ROLLBACK");
      }
      case TransactionStatement.CreateSavepoint(String name) ->
          new SavepointStatements(state).createSavepoint(name);
      case TransactionStatement.ReleaseSavepoint(String name) ->
          new SavepointStatements(state).releaseSavepoint(name);
      case TransactionStatement.RollbackToSavepoint(String name) ->
          new SavepointStatements(state).rollbackToSavepoint(name);
      case TransactionStatement.SetTransaction set -> setAccessMode(set.isReadOnly(), "SET");
      case TransactionStatement.SetSessionCharacteristics set -> {
        Boolean isReadOnly = set.isReadOnly();
        if (isReadOnly != null) {
          transaction.changeSetting(
              Setting.DEFAULT_TRANSACTION_READ_ONLY, isReadOnly.toString(), false);
        }
        yield CompletableFuture.completedFuture("SET");
      }
      case TransactionStatement.SetSnapshot(String snapshotId) ->
          importSnapshot(snapshotId).thenApply(_ -> "SET");
    };
  }

  CompletableFuture<String> runStatement(SessionStatement statement, Portal portal) {
    CompletableFuture<?> change = Session.DONE;
    String tag =
        switch (statement) {
          case SessionStatement.SetSetting(String name, List<String> values, boolean isLocal) -> {
            change =
                changeSetting(
                    Setting.getByName(name),
                    values.isEmpty() ? null : String.join(", ", values),
                    isLocal);
            yield "SET";
          }
          case SessionStatement.ResetSetting reset -> {
            String name = reset.name();
            if (name == null) {
              state
                  .getTransaction()
                  .replaceSettings(state.startupSettings.withRoleOf(state.getSettings()));
            } else {
              change = changeSetting(Setting.getByName(name), null, false);
            }
            yield "RESET";
          }
          case SessionStatement.Unlisten _ -> "UNLISTEN";
          case SessionStatement.ShowSetting show -> showSettings(show.name(), portal);
          case SessionStatement.Deallocate deallocate -> deallocateStatements(deallocate.name());
          case SessionStatement.DiscardAll _ -> {
            if (state.getTransaction().getState() != State.IMPLICIT) {
              throw new DatabaseException(
                  SqlState.ACTIVE_SQL_TRANSACTION,
                  "DISCARD ALL cannot run inside a transaction block");
            }
            state.getTransaction().replaceSettings(state.startupSettings);
            state.statements.removeNamedStatements();
            state.portals.closeAllPortals();
            state.sequences.setValues(Map.of());
            state.dropTemporarySchema();
            state.releaseLocks(SessionLocks::releaseSessionLocks);
            yield "DISCARD ALL";
          }
          case SessionStatement.DiscardSequences _ -> {
            state.sequences.setValues(Map.of());
            yield "DISCARD SEQUENCES";
          }
        };
    return change.thenApply(_ -> tag);
  }

  static DatabaseException createNoBlockError(String commandName) {
    return new DatabaseException(
        SqlState.NO_ACTIVE_SQL_TRANSACTION,
        commandName + " can only be used in transaction blocks");
  }

  static boolean isFence(Statement.Call call) {
    return call.name().equals("lepanto_fence") && call.arguments().size() == 1;
  }

  /** Ends the writes of this role's sessions with the given token. A rollback does not undo it. */
  CompletableFuture<String> runFence(Statement.Call call) {
    state.getTransaction().beginStatement("CALL", true);
    Setting setting = Setting.LEPANTO_FENCE_TOKEN;
    String token =
        state.getSettings().withValue(setting, call.arguments().getFirst()).getValue(setting);
    if (token.isEmpty()) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE, "the token of lepanto_fence must not be empty");
    }
    long roleId = state.getTransaction().getRole().id();
    SessionFence fence = SessionFence.createForToken(state.startupSettings.getRole().id(), token);
    return checkCanWrite(roleId)
        .thenCompose(
            _ ->
                state
                    .services
                    .catalogWriter()
                    .insertFence(fence, state.services.environment().nodeId()))
        .whenComplete((_, _) -> state.services.fenceCollector().scheduleCollection())
        .thenApply(_ -> "CALL");
  }

  /** A fence takes disk space, and a role that cannot write has no use for one. */
  private CompletableFuture<?> checkCanWrite(long roleId) {
    CatalogCache cache = state.services.catalogCache();
    if (cache.getLastPolicy().canWriteAnyRelation(roleId)) {
      return Session.DONE;
    }
    return cache
        .refreshCatalog()
        .thenAccept(
            catalog -> {
              if (!catalog.getPolicy().canWriteAnyRelation(roleId)) {
                throw new DatabaseException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied for lepanto_fence: the role has no privilege to write");
              }
            });
  }

  private CompletableFuture<Void> importSnapshot(String snapshotId) {
    SessionTransaction session = state.getTransaction();
    Transaction transaction = session.openTransaction();
    session.markSnapshotSchemaUnknown();
    if (session.getRole().isAdministrator()) {
      return transaction.importSnapshot(snapshotId);
    }
    // Version checks at an old snapshot cannot reveal a revocation that the cache has missed.
    state.services.catalogCache().invalidateCatalog();
    return transaction
        .importSnapshot(snapshotId)
        .thenCompose(_ -> state.services.catalogCache().readSnapshotCatalog(transaction))
        .thenAccept(session::setImportedCatalog);
  }

  private CompletableFuture<String> setAccessMode(@Nullable Boolean isReadOnly, String tag) {
    if (isReadOnly != null) {
      state.getTransaction().setReadOnly(isReadOnly);
    }
    return CompletableFuture.completedFuture(tag);
  }

  /** A null {@code value} means that of the session's start. */
  CompletableFuture<Void> changeSetting(Setting setting, @Nullable String value, boolean isLocal) {
    SessionTransaction transaction = state.getTransaction();
    String newValue = value == null ? state.startupSettings.getValue(setting) : value;
    if (setting != Setting.ROLE) {
      transaction.changeSetting(setting, newValue, isLocal);
    } else if (newValue.equals("none")) {
      transaction.changeRole(null, isLocal);
    } else {
      return state
          .registerCancellable(
              state
                  .services
                  .catalogCache()
                  .confirmEntry(RoleDescriptor.formatKey(newValue))
                  .thenApply(transaction::addOwnChanges))
          .thenAccept(
              catalog ->
                  transaction.changeRole(authorizeRole(catalog.getPolicy(), newValue), isLocal));
    }
    return Session.DONE;
  }

  private RoleDescriptor authorizeRole(AccessPolicy policy, String name) {
    RoleDescriptor role = policy.findRole(name);
    if (role == null) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE, "role \"%s\" does not exist".formatted(name));
    }
    policy.checkAssumable(state.startupSettings.getRole().id(), role.id(), name);
    return role;
  }

  private String showSettings(@Nullable String name, Portal portal) {
    Settings settings = state.getTransaction().describeSettings();
    Stream<List<String>> rows =
        name == null
            ? Stream.of(Setting.values())
                .map(setting -> List.of(setting.getDisplayName(), settings.getValue(setting)))
            : Stream.of(List.of(settings.getValue(Setting.getByName(name))));
    emitRows(rows, portal);
    return "SHOW";
  }

  private void emitRows(Stream<List<String>> rows, Portal portal) {
    RowChunkBuilder builder =
        portal.createRowBuilder(state.getSettings(), portal.output()::addResponse);
    rows.forEach(builder::addTextRow);
    builder.finishRows();
  }

  private String deallocateStatements(@Nullable String name) {
    if (name == null) {
      state.statements.removeNamedStatements();
      return "DEALLOCATE ALL";
    }
    state.statements.getStatement(name);
    state.statements.removeStatement(name);
    return "DEALLOCATE";
  }

  private void warnOutsideBlock() {
    if (state.getTransaction().getState() == State.IMPLICIT) {
      addWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
  }

  private void addWarning(SqlState sqlState, String message) {
    state.responses.addResponse(ResponseQueue.createWarning(sqlState, message));
  }
}

package io.lepanto.session;

import io.lepanto.catalog.CatalogSnapshot;
import io.lepanto.catalog.audit.AuditCategory;
import io.lepanto.catalog.audit.AuditRecord;
import io.lepanto.catalog.security.PlanPermits;
import io.lepanto.catalog.security.SessionRole;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.ast.AccessStatement;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.ast.TransactionStatement;
import io.lepanto.sql.parser.StatementSummary;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.Principal;
import io.lepanto.sql.security.RoleDescriptor;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Logs a session's audited statements before they run, and the outcomes of their transactions. It
 * only captures values; the audit thread formats them. Confined to the event loop.
 */
final class SessionAudit {
  private static final long KEYED_WAIT_MILLIS = 50;
  private static final long WAIT_MILLIS = 10_000;
  private static final int MAX_PARAMETER_COUNT = 64;

  private final SessionServices services;
  private final long roleId;
  private final AuditRecord.Actor actor;

  /** The logs that have a statement of the current transaction. */
  private final Set<AuditCategory> openCategories = EnumSet.noneOf(AuditCategory.class);

  private long transactionId;
  private @Nullable SqlState failure;
  private @Nullable AccessPolicy lastPolicy;
  private boolean canBeSuperuser;
  private boolean isRoleAudited;

  SessionAudit(SessionServices services, SessionRole role, String address, int processId) {
    this.services = services;
    roleId = role.id();
    actor = new AuditRecord.Actor(role.name(), address, processId);
  }

  /** The statement may start once the future completes, which it does on the event loop. */
  CompletableFuture<Void> logStatement(Portal portal) {
    CompiledQuery query = portal.query();
    Statement syntax = portal.prepared().statement().getSyntax();
    if (query != null && !(syntax instanceof Statement.Explain explain && !explain.isAnalyze())) {
      return logDataAccess(portal, query.permits(), query.isWrite());
    } else if (syntax instanceof DefinitionStatement || syntax instanceof AccessStatement) {
      addStatement(
          syntax instanceof AccessStatement ? AuditCategory.ROLE : AuditCategory.DDL, portal, null);
      return awaitSync(WAIT_MILLIS);
    } else if (syntax instanceof TransactionStatement.CreateSavepoint
        || syntax instanceof TransactionStatement.ReleaseSavepoint
        || syntax instanceof TransactionStatement.RollbackToSavepoint) {
      openCategories.forEach(category -> addStatement(category, portal, null));
    }
    return Session.DONE;
  }

  /** Like {@link #logStatement}, for a statement that needs the privileges of {@code permits}. */
  CompletableFuture<Void> logDataAccess(Portal portal, PlanPermits permits, boolean isWrite) {
    if (!permits.hasRequirements()) {
      return Session.DONE;
    }
    AccessPolicy policy = refreshPolicy();
    if (canBeSuperuser && isWrite && permits.changesExistingRows()) {
      addStatement(AuditCategory.SUPERUSER, portal, permits);
      if (portal.query() == null || portal.getQuery().keyed() == null) {
        return awaitSync(WAIT_MILLIS);
      } else if (services.audit().tryAcquireOptionalSync()) {
        return awaitSync(KEYED_WAIT_MILLIS);
      }
    } else if (isRoleAudited || permits.isAudited(policy)) {
      addStatement(AuditCategory.CONFIGURED, portal, permits);
    }
    return Session.DONE;
  }

  void recordFailure(SqlState sqlState) {
    failure = sqlState;
  }

  void endTransaction(SessionTransaction transaction) {
    if (!openCategories.isEmpty()) {
      String outcome;
      if (transaction.isCommitted()) {
        outcome = "committed";
      } else if (transaction.isCommitting() || failure == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
        outcome = "unknown";
      } else {
        outcome = failure == null ? "rolled back" : AuditRecord.formatFailure(failure);
      }
      Instant time = getTime();
      long id = transactionId;
      for (AuditCategory category : openCategories) {
        services
            .audit()
            .addRecord(
                category,
                () -> new AuditRecord(time, null, formatId(id), null, null, null, outcome),
                0);
      }
      openCategories.clear();
    }
    failure = null;
  }

  private AccessPolicy refreshPolicy() {
    CatalogSnapshot catalog = services.catalogCache().findCatalog();
    AccessPolicy policy =
        catalog == null ? services.catalogCache().getLastPolicy() : catalog.getPolicy();
    if (!policy.equals(lastPolicy)) {
      lastPolicy = policy;
      Principal principal = policy.resolvePrincipal(roleId);
      // A member of a superuser can use SET ROLE, and a former superuser may have done so.
      canBeSuperuser |=
          principal.rolesById().values().stream().anyMatch(RoleDescriptor::isSuperuser);
      isRoleAudited = principal.rolesById().containsKey(RoleDescriptor.AUDIT_ROLES.id());
    }
    return policy;
  }

  private void addStatement(AuditCategory category, Portal portal, @Nullable PlanPermits permits) {
    if (openCategories.isEmpty()) {
      transactionId = ThreadLocalRandom.current().nextLong();
    }
    openCategories.add(category);
    Instant time = getTime();
    long id = transactionId;
    StatementSummary summary = portal.prepared().statement().getSummary();
    List<String> relations = permits == null ? null : permits.getRelationNames();
    List<DataType> types = portal.prepared().shape().parameterTypes();
    List<@Nullable Object> values = new ArrayList<>();
    boolean isSecret = summary.isSecret() || (permits != null && permits.insertsPassword());
    String text = isSecret ? summary.redactedText() : summary.text();
    int textBytes = text.length();
    for (Object value : portal.parameters()) {
      int length = value instanceof ByteString bytes ? bytes.getLength() : 0;
      if (values.size() == MAX_PARAMETER_COUNT) {
        break;
      } else if (length > 0 && isSecret) {
        values.add(StatementSummary.REDACTED);
      } else if (length > StatementSummary.MAX_VALUE_LENGTH) {
        values.add("<" + length + " bytes>");
      } else {
        values.add(value);
        textBytes += length;
      }
    }
    services
        .audit()
        .addRecord(
            category,
            () ->
                new AuditRecord(
                    time, actor, formatId(id), text, relations, formatValues(values, types), null),
            textBytes);
  }

  private CompletableFuture<Void> awaitSync(long timeoutMillis) {
    CompletableFuture<Void> sync = services.audit().syncRecords();
    return sync.isDone()
        ? Session.DONE
        : sync.orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
            .handle((_, _) -> true)
            .thenRunAsync(() -> {}, services.environment().eventLoop());
  }

  private Instant getTime() {
    return Instant.EPOCH.plus(services.environment().clock().getEpochMicros(), ChronoUnit.MICROS);
  }

  private static String formatId(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  /** Each of {@code values} is a scalar, or a string that stands for one. */
  private static @Nullable List<@Nullable String> formatValues(
      List<@Nullable Object> values, List<DataType> types) {
    List<@Nullable String> texts = new ArrayList<>();
    for (Object value : values) {
      texts.add(
          value == null || value instanceof String
              ? (String) value
              : TypeCodec.of(types.get(texts.size()), ZoneOffset.UTC).formatText(value));
    }
    return texts.isEmpty() ? null : texts;
  }
}

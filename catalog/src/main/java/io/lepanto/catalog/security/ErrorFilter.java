package io.lepanto.catalog.security;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.ErrorReport;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.Privilege;
import java.util.EnumMap;
import java.util.Map;

/** Removes from errors what their recipient may not see. */
public final class ErrorFilter {
  private ErrorFilter() {}

  /**
   * Removes the values of a row from a constraint violation, unless the role may read its table.
   */
  public static ErrorReport hideRowValues(
      ErrorReport report, SessionRole role, AccessPolicy policy) {
    String tableName = report.fields().get(ErrorField.TABLE);
    if (tableName == null
        || role.isAdministrator()
        || policy.hasPrivilege(policy.resolvePrincipal(role.id()), tableName, Privilege.SELECT)) {
      return report;
    }
    Map<ErrorField, String> fields = new EnumMap<>(report.fields());
    fields.remove(ErrorField.DETAIL);
    return new ErrorReport(report.sqlState(), report.message(), fields);
  }

  /** Replaces a parser's error if it may quote the password in {@code text}. */
  public static DatabaseException hidePassword(DatabaseException error, String text) {
    int secretStart = QueryTexts.findSecretStart(text);
    String position = error.getReport().fields().get(ErrorField.POSITION);
    if (secretStart < 0
        || error.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED
        || (position != null
            && Integer.parseInt(position) <= text.codePointCount(0, secretStart))) {
      return error;
    }
    DatabaseException hidden =
        new DatabaseException(error.getSqlState(), "syntax error after PASSWORD");
    return position == null ? hidden : hidden.withField(ErrorField.POSITION, position);
  }
}

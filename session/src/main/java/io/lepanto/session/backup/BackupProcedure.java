package io.lepanto.session.backup;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ast.Statement;
import java.util.Locale;

/**
 * The procedures through which the backup and restore commands direct the nodes. Their arguments
 * and result columns are text; docs/backup.md describes them.
 */
public enum BackupProcedure {
  DESCRIBE_NODE(0, "node_id node_count"),
  LIST_DEFINITIONS(0, "section statement"),
  LIST_TABLES(0, "name is_replicated fragment_row_count"),
  EXPORT_ROWS(4, "row_count byte_count checksum"),
  IMPORT_ROWS(5, "row_count");

  private final int parameterCount;
  private final String columnNames;

  BackupProcedure(int parameterCount, String columnNames) {
    this.parameterCount = parameterCount;
    this.columnNames = columnNames;
  }

  /** Returns the procedure that {@code call} names, or fails with 42883. */
  public static BackupProcedure resolveCall(Statement.Call call) {
    for (BackupProcedure procedure : values()) {
      if (procedure.getSqlName().equals(call.name())
          && procedure.parameterCount == call.arguments().size()) {
        return procedure;
      }
    }
    throw new DatabaseException(
        SqlState.UNDEFINED_FUNCTION,
        "procedure %s with %d arguments does not exist"
            .formatted(call.name(), call.arguments().size()));
  }

  public String getSqlName() {
    return "lepanto_" + name().toLowerCase(Locale.ROOT);
  }

  public String[] getColumnNames() {
    return columnNames.split(" ", 0);
  }

  public boolean isWrite() {
    return this == IMPORT_ROWS;
  }
}

package io.lepanto.operator.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.TimeZones;
import io.lepanto.common.type.Utf8;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.expression.RowEvaluator;
import io.lepanto.operator.expression.RowFilter;
import io.lepanto.operator.function.StatementContext;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.ReferenceCheck;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the new rows of a {@link PlanNode.Write} against NOT NULL and CHECK constraints, and words
 * its duplicate-key error. An instance belongs to one thread.
 */
public final class RowValidator {
  /** The longest value that an error shows in full, in bytes. */
  private static final int MAX_SHOWN_BYTES = 64;

  private final TableDescriptor table;
  private final List<PlanNode.Check> checks;
  private final int[] requiredColumns;
  private final List<RowFilter> violationFilters;
  private final List<RowEvaluator> violationTests;
  private int[] selection = new int[0];

  /** Compiles the checks of {@code write}, which has new rows. */
  public RowValidator(PlanNode.Write write) {
    table = write.table();
    checks = write.checks().stream().sorted(Comparator.comparing(PlanNode.Check::name)).toList();
    requiredColumns =
        IntStream.range(0, table.isIndex() ? 0 : table.columns().size())
            .filter(
                index ->
                    !table.columns().get(index).isNullable()
                        || table.schema().keyColumns().contains(index))
            .toArray();
    List<Expression> violations =
        checks.stream().<Expression>map(check -> new Expression.Not(check.condition())).toList();
    violationFilters =
        violations.stream().map(violation -> RowFilter.compile(violation, write.newRow())).toList();
    violationTests =
        violations.stream()
            .map(violation -> RowEvaluator.compile(violation, write.newRow()))
            .toList();
  }

  /** Fails with 23502 or 23514 unless {@code row}, which has the table's columns, is valid. */
  public void validateRow(List<@Nullable Object> row, StatementContext context) {
    for (int columnIndex : requiredColumns) {
      if (row.get(columnIndex) == null) {
        throw createNotNullError(columnIndex, row, context);
      }
    }
    for (int index = 0; index < checks.size(); index++) {
      if (violationTests.get(index).isTrue(row, context)) {
        throw createCheckError(checks.get(index), row, context);
      }
    }
  }

  /** Like {@link #validateRow} for each row in turn. The error's cause is a {@link FailingRow}. */
  public void validateRows(RowBatch rows, StatementContext context) {
    if (!hasViolation(rows, context)) {
      return;
    }
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      try {
        validateRow(rows.getRow(rowIndex), context);
      } catch (DatabaseException error) {
        throw error.withCause(new FailingRow(rowIndex));
      }
    }
  }

  /** Returns the 23505 error of {@code table} for the primary-key scalars {@code keyValues}. */
  public static DatabaseException createDuplicateKeyError(
      TableDescriptor table, List<? extends @Nullable Object> keyValues, StatementContext context) {
    String key =
        formatKey(
            table.schema().keyColumns().stream().map(table.columns()::get).toList(),
            keyValues,
            context);
    return new DatabaseException(
            SqlState.UNIQUE_VIOLATION,
            "duplicate key value violates unique constraint \"" + table.primaryKeyName() + "\"")
        .withField(ErrorField.DETAIL, key + " already exists.")
        .withField(ErrorField.TABLE, table.name())
        .withField(ErrorField.CONSTRAINT, table.primaryKeyName());
  }

  /** Returns the 23503 error for a {@code key} that no parent row has. */
  public static DatabaseException createMissingParentError(
      ReferenceCheck.Description check, List<@Nullable Object> key, StatementContext context) {
    List<@Nullable Object> values = new ArrayList<>();
    check.valueIndexes().forEach(index -> values.add(key.get(index)));
    return new DatabaseException(
            SqlState.FOREIGN_KEY_VIOLATION,
            "insert or update on table \"%s\" violates foreign key constraint \"%s\""
                .formatted(check.tableName(), check.constraintName()))
        .withField(
            ErrorField.DETAIL,
            "%s is not present in table \"%s\"."
                .formatted(formatKey(check.columns(), values, context), check.parentName()))
        .withField(ErrorField.TABLE, check.tableName())
        .withField(ErrorField.CONSTRAINT, check.constraintName());
  }

  /** Returns text such as {@code Key (a, b)=(1, 2)}. */
  public static String formatKey(
      List<TableDescriptor.ColumnDescriptor> columns,
      List<? extends @Nullable Object> keyValues,
      StatementContext context) {
    StringJoiner names = new StringJoiner(", ");
    StringJoiner values = new StringJoiner(", ");
    for (int index = 0; index < columns.size(); index++) {
      names.add(columns.get(index).name());
      values.add(formatValue(columns.get(index), keyValues.get(index), context));
    }
    return "Key (" + names + ")=(" + values + ")";
  }

  private boolean hasViolation(RowBatch rows, StatementContext context) {
    int rowCount = rows.getRowCount();
    for (int columnIndex : requiredColumns) {
      ColumnVector column = rows.getColumn(columnIndex);
      for (int rowIndex = 0; column.mayHaveNulls() && rowIndex < rowCount; rowIndex++) {
        if (column.isNull(rowIndex)) {
          return true;
        }
      }
    }
    if (selection.length < rowCount) {
      selection = new int[rowCount];
    }
    return violationFilters.stream()
        .anyMatch(filter -> filter.selectRows(rows, context, selection) > 0);
  }

  private DatabaseException createNotNullError(
      int columnIndex, List<@Nullable Object> row, StatementContext context) {
    String columnName = table.columns().get(columnIndex).name();
    String message =
        "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
            .formatted(columnName, table.name());
    return createRowError(SqlState.NOT_NULL_VIOLATION, message, row, context)
        .withField(ErrorField.COLUMN, columnName);
  }

  private DatabaseException createCheckError(
      PlanNode.Check check, List<@Nullable Object> row, StatementContext context) {
    String message =
        "new row for relation \"%s\" violates check constraint \"%s\""
            .formatted(table.name(), check.name());
    return createRowError(SqlState.CHECK_VIOLATION, message, row, context)
        .withField(ErrorField.CONSTRAINT, check.name());
  }

  private DatabaseException createRowError(
      SqlState sqlState, String message, List<@Nullable Object> row, StatementContext context) {
    StringJoiner values = new StringJoiner(", ");
    for (int index = 0; index < table.columns().size(); index++) {
      TableDescriptor.ColumnDescriptor column = table.columns().get(index);
      if (!column.isHidden()) {
        values.add(abbreviate(formatValue(column, row.get(index), context)));
      }
    }
    return new DatabaseException(sqlState, message)
        .withField(ErrorField.DETAIL, "Failing row contains (" + values + ").")
        .withField(ErrorField.TABLE, table.name());
  }

  private static String formatValue(
      TableDescriptor.ColumnDescriptor column, @Nullable Object value, StatementContext context) {
    ZoneId timeZone = TimeZones.parseZone(context.timeZone());
    return value == null ? "null" : TypeCodec.of(column.type(), timeZone).formatText(value);
  }

  private static String abbreviate(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length <= MAX_SHOWN_BYTES) {
      return text;
    }
    int length = MAX_SHOWN_BYTES;
    while (Utf8.isContinuation(bytes[length])) {
      length--;
    }
    return new String(bytes, 0, length, UTF_8) + "...";
  }
}

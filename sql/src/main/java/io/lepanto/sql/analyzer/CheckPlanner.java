package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.CheckConstraint;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.Validity;
import io.lepanto.sql.parser.Identifiers;
import io.lepanto.sql.parser.Parser;
import io.lepanto.sql.parser.SourceEditor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.PlanNode;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Finds what existing rows must satisfy when a table changes from {@code before} to {@code after}
 * without being copied. Each condition is stated over {@code before}, with a constant for each
 * added column, so it can be enforced and validated before anything else of the change is visible.
 */
record CheckPlanner(
    AnalysisContext context,
    DefinitionAnalyzer definitions,
    TableDescriptor before,
    TableDescriptor after) {

  /** Returns {@code conditionSql} with each column replaced by the text for its index. */
  static String replaceColumns(
      AnalysisContext context,
      TableDescriptor table,
      String conditionSql,
      IntFunction<String> formatter) {
    AnalysisContext checkContext = context.createSibling();
    List<Column> row = checkContext.createColumns(table);
    new WritePlanner(checkContext, table).analyzeCheck(Parser.parseExpression(conditionSql), row);
    Map<Integer, String> textsByPosition = new HashMap<>();
    checkContext
        .getDependencies()
        .getCheckColumnsByPosition()
        .forEach(
            (position, column) ->
                textsByPosition.put(position, formatter.apply(row.indexOf(column))));
    return SourceEditor.replaceColumnNames(conditionSql, textsByPosition);
  }

  /** Adds a validation of each condition, and returns those that writes do not enforce yet. */
  List<CheckConstraint> planValidations() {
    List<CheckConstraint> pending = new ArrayList<>();
    for (int index = 0; index < after.columns().size(); index++) {
      ColumnDescriptor column = after.columns().get(index);
      if (!column.isNullable() && mayContainNull(index)) {
        String name =
            TableBuilder.generateName(after.name(), List.of(column), "not_null", _ -> false);
        String conditionSql = formatValue(index) + " IS NOT NULL";
        pending.add(new CheckConstraint(name, conditionSql, Validity.PENDING));
        addValidation(
            conditionSql,
            createError(
                    SqlState.NOT_NULL_VIOLATION,
                    "column \"%s\" of relation \"%s\" contains null values"
                        .formatted(column.name(), after.name()))
                .withField(ErrorField.COLUMN, column.name()));
      }
    }
    for (CheckConstraint check : after.checks()) {
      if (check.validity() == Validity.VALID) {
        String conditionSql =
            replaceColumns(context, after, check.conditionSql(), this::formatValue);
        if (hasCheck(conditionSql, Validity.VALID)) {
          continue;
        }
        if (!hasCheck(conditionSql, Validity.NOT_VALID)) {
          pending.add(new CheckConstraint(check.name(), conditionSql, Validity.PENDING));
        }
        addValidation(
            conditionSql,
            createError(
                    SqlState.CHECK_VIOLATION,
                    "check constraint \"%s\" of relation \"%s\" is violated by some row"
                        .formatted(check.name(), after.name()))
                .withField(ErrorField.CONSTRAINT, check.name()));
      }
    }
    return pending;
  }

  private boolean mayContainNull(int columnIndex) {
    return columnIndex < before.columns().size()
        ? before.columns().get(columnIndex).isNullable()
            && !hasCheck(formatValue(columnIndex) + " IS NOT NULL", Validity.VALID)
        : after.schema().columns().get(columnIndex).missingValue() == null;
  }

  /**
   * Returns whether {@link #before} has a constraint with this condition, however it is spelled.
   */
  private boolean hasCheck(String conditionSql, Validity validity) {
    AnalysisContext checkContext = context.createSibling();
    List<Column> row = checkContext.createColumns(before);
    Expression condition = analyzeCondition(checkContext, conditionSql, row);
    return before.checks().stream()
        .filter(check -> check.validity() == validity)
        .map(CheckConstraint::conditionSql)
        .anyMatch(
            sql ->
                replaceColumns(context, before, sql, this::formatValue).equals(conditionSql)
                    || analyzeCondition(checkContext, sql, row).equals(condition));
  }

  /** Returns the SQL for what a row of {@link #before} has in a column of {@link #after}. */
  private String formatValue(int columnIndex) {
    if (columnIndex < before.columns().size()) {
      return Identifiers.quoteIdentifier(before.columns().get(columnIndex).name());
    }
    DataType type = after.columns().get(columnIndex).type();
    Object value = after.schema().columns().get(columnIndex).missingValue();
    String literal =
        value == null
            ? "NULL"
            : "'" + TypeCodec.of(type, ZoneOffset.UTC).formatText(value).replace("'", "''") + "'";
    return "(CAST(%s AS %s))".formatted(literal, type.formatDeclaration());
  }

  private void addValidation(String conditionSql, DatabaseException error) {
    PlanNode.Scan scan = context.createScan(before);
    Expression violation =
        new Expression.Not(analyzeCondition(context, conditionSql, scan.columns()));
    definitions.addValidation(
        new PlanNode.Filter(scan, violation), error.withField(ErrorField.TABLE, after.name()));
  }

  private Expression analyzeCondition(AnalysisContext owner, String sql, List<Column> row) {
    return new WritePlanner(owner, before).analyzeCheck(Parser.parseExpression(sql), row);
  }
}

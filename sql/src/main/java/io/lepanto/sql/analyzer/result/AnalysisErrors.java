package io.lepanto.sql.analyzer.result;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.BooleanTest;
import io.lepanto.sql.ast.ValueExpression.Collate;
import io.lepanto.sql.ast.ValueExpression.DistinctTest;
import io.lepanto.sql.ast.ValueExpression.Logical;
import io.lepanto.sql.ast.ValueExpression.NullTest;
import io.lepanto.sql.ast.ValueExpression.OperatorCall;
import io.lepanto.sql.ast.ValueExpression.QuantifiedArray;
import io.lepanto.sql.ast.ValueExpression.QuantifiedSubquery;
import io.lepanto.sql.ast.ValueExpression.TypeCast;

/** Factories for the errors that several parts of the analyzer raise. */
public final class AnalysisErrors {
  /** The position of an error that points at no token. */
  public static final int NO_POSITION = 0;

  private AnalysisErrors() {}

  public static DatabaseException createError(SqlState sqlState, String message, int position) {
    return addPosition(new DatabaseException(sqlState, message), position);
  }

  public static DatabaseException createError(SqlState sqlState, String message) {
    return new DatabaseException(sqlState, message);
  }

  public static DatabaseException createUnsupported(String feature, int position) {
    return addPosition(DatabaseException.createUnsupported(feature), position);
  }

  public static DatabaseException addPosition(DatabaseException error, int position) {
    return position == NO_POSITION ? error : error.withPosition(position);
  }

  public static DatabaseException createUndefinedRelation(RelationName name) {
    return createError(
        SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist", name.position());
  }

  public static DatabaseException createUndefinedColumn(Identifier column, String relationName) {
    return createError(
        SqlState.UNDEFINED_COLUMN,
        "column \"%s\" of relation \"%s\" does not exist".formatted(column.name(), relationName),
        column.position());
  }

  public static DatabaseException createDuplicateColumn(String name, int position) {
    return createError(
        SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once", position);
  }

  /** Returns the position of the first token of {@code expression}, ignoring parentheses. */
  public static int getStartPosition(ValueExpression expression) {
    ValueExpression firstOperand =
        switch (expression) {
          case OperatorCall call -> call.operands().getFirst();
          case Logical logical -> logical.operands().getFirst();
          case ValueExpression.Not not -> not.operand();
          case ValueExpression.InList in -> in.operand();
          case NullTest test -> test.operand();
          case BooleanTest test -> test.operand();
          case DistinctTest test -> test.left();
          case QuantifiedSubquery comparison -> comparison.operand();
          case QuantifiedArray comparison -> comparison.operand();
          case TypeCast cast -> cast.operand();
          case Collate collate -> collate.operand();
          default -> null;
        };
    return firstOperand == null
        ? expression.position()
        : Math.min(expression.position(), getStartPosition(firstOperand));
  }
}

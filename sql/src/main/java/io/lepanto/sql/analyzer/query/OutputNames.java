package io.lepanto.sql.analyzer.query;

import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.SelectItem;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.ArrayConstructor;
import io.lepanto.sql.ast.ValueExpression.ArraySubquery;
import io.lepanto.sql.ast.ValueExpression.CaseExpression;
import io.lepanto.sql.ast.ValueExpression.Collate;
import io.lepanto.sql.ast.ValueExpression.ColumnName;
import io.lepanto.sql.ast.ValueExpression.Exists;
import io.lepanto.sql.ast.ValueExpression.FieldSelection;
import io.lepanto.sql.ast.ValueExpression.FunctionCall;
import io.lepanto.sql.ast.ValueExpression.Subscript;
import io.lepanto.sql.ast.ValueExpression.TypeCast;
import org.jspecify.annotations.Nullable;

/** Derives the names of result columns as PostgreSQL does. */
final class OutputNames {
  private OutputNames() {}

  static String chooseName(SelectItem item) {
    if (item.alias() != null) {
      return item.alias();
    }
    String name = findName(item.expression());
    return name != null ? name : chooseFallbackName(item.expression());
  }

  /** Returns the name of a column or function, which also shows through casts and CASE. */
  private static @Nullable String findName(ValueExpression expression) {
    return switch (expression) {
      case ColumnName column -> column.name();
      case FunctionCall call -> call.name();
      case FieldSelection selection -> selection.field();
      case Subscript subscript -> findName(subscript.array());
      case TypeCast cast -> findName(cast.operand());
      case Collate collate -> findName(collate.operand());
      case CaseExpression branches when branches.elseResult() != null ->
          findName(branches.elseResult());
      case Exists _ -> "exists";
      case ArrayConstructor _, ArraySubquery _ -> "array";
      case ValueExpression.ScalarSubquery subquery -> findFirstName(subquery.query());
      default -> null;
    };
  }

  private static String findFirstName(Query query) {
    return switch (query.body()) {
      case Query.Select select -> chooseName(select.items().getFirst());
      case Query.SetOperation operation -> findFirstName(operation.left());
      case Query.Values _ -> getValuesColumnName(0);
    };
  }

  private static String chooseFallbackName(ValueExpression expression) {
    return switch (expression) {
      case TypeCast cast -> cast.type().name();
      case CaseExpression _ -> "case";
      default -> "?column?";
    };
  }

  static String getValuesColumnName(int columnIndex) {
    return "column" + (columnIndex + 1);
  }
}

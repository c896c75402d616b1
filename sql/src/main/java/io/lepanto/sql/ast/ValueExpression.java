package io.lepanto.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scalar expression before name and type resolution.
 *
 * <p>The parser reduces special syntax as PostgreSQL does: LIKE is the operator {@code ~~}, BETWEEN
 * is two comparisons, negated predicates are wrapped in {@link Not}, and forms such as {@code
 * EXTRACT(field FROM source)} and {@code CURRENT_DATE} are function calls.
 */
public sealed interface ValueExpression {
  /** Returns the position of the token that errors about this expression point at. */
  int position();

  /** Returns the fields of a row constructor, or any other expression as a row of one field. */
  default List<ValueExpression> getFields() {
    return this instanceof RowConstructor row ? row.fields() : List.of(this);
  }

  /** An integer or decimal constant, with its sign. */
  record NumberLiteral(String text, int position) implements ValueExpression {}

  /** A string constant, whose type depends on its context. */
  record StringLiteral(String value, int position) implements ValueExpression {}

  /** {@code TRUE} or {@code FALSE}. */
  record BooleanLiteral(boolean value, int position) implements ValueExpression {}

  /** {@code NULL}. */
  record NullLiteral(int position) implements ValueExpression {}

  /** {@code DEFAULT}, which is valid only as a value that is assigned to a column. */
  record DefaultValue(int position) implements ValueExpression {}

  /** {@code $number}, counted from 1. */
  record ParameterMarker(int number, int position) implements ValueExpression {}

  /** A column, qualified by nothing, by a table, or by a schema and a table. */
  record ColumnName(List<String> qualifier, String name, int position) implements ValueExpression {}

  /** {@code *} or {@code table.*}. */
  record Wildcard(List<String> qualifier, int position) implements ValueExpression {}

  /** An operator with one or two {@code operands}. */
  record OperatorCall(String symbol, List<ValueExpression> operands, int position)
      implements ValueExpression {}

  /** A chain of AND, or a chain of OR. */
  record Logical(boolean isAnd, List<ValueExpression> operands, int position)
      implements ValueExpression {}

  /** {@code NOT}. */
  record Not(ValueExpression operand, int position) implements ValueExpression {}

  /** {@code IS [NOT] NULL}. For a row, the two forms are not each other's negation. */
  record NullTest(ValueExpression operand, boolean isNegated, int position)
      implements ValueExpression {}

  /** {@code IS TRUE}, {@code IS FALSE}, or {@code IS UNKNOWN} if {@code expected} is null. */
  record BooleanTest(ValueExpression operand, @Nullable Boolean expected, int position)
      implements ValueExpression {}

  /** {@code IS DISTINCT FROM}. */
  record DistinctTest(ValueExpression left, ValueExpression right, int position)
      implements ValueExpression {}

  /** {@code IN} with a list of expressions. */
  record InList(ValueExpression operand, List<ValueExpression> candidates, int position)
      implements ValueExpression {}

  /** A comparison with {@code ANY} or {@code ALL} rows of a query. IN is {@code = ANY}. */
  record QuantifiedSubquery(
      String symbol, boolean isAll, ValueExpression operand, Query query, int position)
      implements ValueExpression {}

  /** A comparison with {@code ANY} or {@code ALL} elements of an array. */
  record QuantifiedArray(
      String symbol, boolean isAll, ValueExpression operand, ValueExpression array, int position)
      implements ValueExpression {}

  /** {@code EXISTS}. */
  record Exists(Query query, int position) implements ValueExpression {}

  /** A parenthesized query that yields one value. */
  record ScalarSubquery(Query query, int position) implements ValueExpression {}

  /** {@code ARRAY(query)}. */
  record ArraySubquery(Query query, int position) implements ValueExpression {}

  /** {@code ARRAY[elements]}. */
  record ArrayConstructor(List<ValueExpression> elements, int position)
      implements ValueExpression {}

  /** {@code array[index]}, or the slice {@code array[index:lastIndex]}. */
  record Subscript(
      ValueExpression array,
      ValueExpression index,
      @Nullable ValueExpression lastIndex,
      int position)
      implements ValueExpression {}

  /** {@code (operand).field}. */
  record FieldSelection(ValueExpression operand, String field, int position)
      implements ValueExpression {}

  /** {@code ROW(fields)}, or a parenthesized list of two or more expressions. */
  record RowConstructor(List<ValueExpression> fields, int position) implements ValueExpression {}

  /** {@code CASE}. If {@code operand} is present, each condition is a value to compare it with. */
  record CaseExpression(
      @Nullable ValueExpression operand,
      List<WhenClause> whenClauses,
      @Nullable ValueExpression elseResult,
      int position)
      implements ValueExpression {}

  /** One branch of a {@link CaseExpression}. */
  record WhenClause(ValueExpression condition, ValueExpression result) {}

  /** {@code CAST}, {@code ::}, or a type name followed by a string constant. */
  record TypeCast(ValueExpression operand, TypeName type, int position)
      implements ValueExpression {}

  /** {@code COLLATE}. */
  record Collate(ValueExpression operand, String collation, int position)
      implements ValueExpression {}

  /**
   * A call of a scalar, aggregate, window or table function. The argument of {@code count(*)} is a
   * {@link Wildcard}.
   *
   * @param isWithinGroup whether {@code orderBy} comes from a {@code WITHIN GROUP} clause
   */
  record FunctionCall(
      String name,
      List<ValueExpression> arguments,
      boolean isDistinct,
      List<SortItem> orderBy,
      boolean isWithinGroup,
      @Nullable ValueExpression filter,
      @Nullable WindowSpecification window,
      int position)
      implements ValueExpression {

    /** Creates a call that has no aggregate or window clause. */
    public FunctionCall(String name, List<ValueExpression> arguments, int position) {
      this(name, arguments, false, List.of(), false, null, null, position);
    }
  }
}

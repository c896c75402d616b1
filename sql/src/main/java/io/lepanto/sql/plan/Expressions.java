package io.lepanto.sql.plan;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.function.FunctionSignature.Volatility;
import io.lepanto.sql.plan.Expression.And;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.Case;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.Or;
import io.lepanto.sql.plan.Expression.When;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds and inspects expressions. The methods do not look into the plans of subqueries. */
public final class Expressions {
  private Expressions() {}

  /** Returns the operands of nested conjunctions, and none for a null {@code condition}. */
  public static List<Expression> splitConjuncts(@Nullable Expression condition) {
    return switch (condition) {
      case null -> List.of();
      case And and ->
          and.operands().stream().flatMap(operand -> splitConjuncts(operand).stream()).toList();
      default -> List.of(condition);
    };
  }

  /** Returns the conjunction or the disjunction of any number of operands. */
  public static Expression combineOperands(boolean isAnd, Collection<Expression> operands) {
    if (operands.isEmpty()) {
      return isAnd ? Constant.TRUE : Constant.FALSE;
    }
    List<Expression> list = List.copyOf(operands);
    return list.size() == 1 ? list.getFirst() : isAnd ? new And(list) : new Or(list);
  }

  /** Inverts {@link #splitConjuncts}. */
  public static @Nullable Expression combineConjuncts(Collection<Expression> conjuncts) {
    return conjuncts.isEmpty() ? null : combineOperands(true, conjuncts);
  }

  /** Returns {@code CASE WHEN condition THEN ifTrue ELSE otherwise END}. */
  public static Expression createChoice(
      Expression condition, Expression ifTrue, Expression otherwise) {
    return new Case(List.of(new When(condition, ifTrue)), otherwise, ifTrue.type());
  }

  /** Returns {@code CASE WHEN condition THEN value END}. */
  public static Expression createOptional(Expression condition, Expression value) {
    return createChoice(condition, value, new Constant(value.type(), null));
  }

  /** Returns a call of {@code raiseError}, the boolean function that fails with the given error. */
  public static Expression createFailure(
      FunctionSignature raiseError, SqlState sqlState, String message) {
    List<Expression> arguments =
        Stream.of(sqlState.getCode(), message)
            .<Expression>map(text -> new Constant(DataType.TEXT, ByteString.encodeUtf8(text)))
            .toList();
    return new Call(raiseError, arguments, DataType.BOOLEAN);
  }

  public static Expression createBigintEquality(Column column, long value) {
    return new Comparison(
        ComparisonOperator.EQUAL,
        new ColumnReference(column),
        new Constant(DataType.BIGINT, value));
  }

  public static List<Expression> createReferences(Collection<Column> columns) {
    return columns.stream().<Expression>map(ColumnReference::new).toList();
  }

  /** Returns references to the columns of {@code row} at {@code indexes}. */
  public static List<Expression> selectReferences(List<Column> row, List<Integer> indexes) {
    return createReferences(indexes.stream().map(row::get).toList());
  }

  /** Replaces each column that is a key of {@code values} by its value. */
  public static Expression substituteColumns(
      Expression expression, Map<Column, Expression> values) {
    return expression instanceof ColumnReference reference
        ? values.getOrDefault(reference.column(), expression)
        : ExpressionTrees.mapOperands(expression, operand -> substituteColumns(operand, values));
  }

  /** Returns whether every column of {@code expression} is one of {@code columns}. */
  public static boolean usesOnly(Expression expression, Collection<Column> columns) {
    return columns.containsAll(listColumns(List.of(expression)));
  }

  /** Returns whether some column of {@code expression} is one of {@code columns}. */
  public static boolean usesAny(Expression expression, Collection<Column> columns) {
    return listColumns(List.of(expression)).stream().anyMatch(columns::contains);
  }

  /** Returns the distinct columns that {@code expressions} refer to, in order of appearance. */
  public static List<Column> listColumns(List<Expression> expressions) {
    Set<Column> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> addColumns(expression, columns));
    return List.copyOf(columns);
  }

  /** Returns whether two evaluations on the same row can differ. */
  public static boolean isVolatile(Expression expression) {
    return (expression instanceof Call call && call.function().volatility() == Volatility.VOLATILE)
        || expression instanceof Expression.Variable
        || ExpressionTrees.getOperands(expression).stream().anyMatch(Expressions::isVolatile);
  }

  /** Returns whether {@code expression} has one value throughout an execution of the plan. */
  public static boolean isInvariant(Expression expression) {
    return usesOnly(expression, List.of()) && !isVolatile(expression);
  }

  public static boolean callsNextval(Expression expression) {
    return callsFunction(expression, "nextval"::equals);
  }

  public static boolean callsFunction(Expression expression, Predicate<String> hasName) {
    return (expression instanceof Call call && hasName.test(call.function().name()))
        || ExpressionTrees.getOperands(expression).stream()
            .anyMatch(operand -> callsFunction(operand, hasName));
  }

  public static boolean hasSubquery(Expression expression) {
    return ExpressionTrees.getSubquery(expression) != null
        || ExpressionTrees.getOperands(expression).stream().anyMatch(Expressions::hasSubquery);
  }

  private static void addColumns(Expression expression, Set<Column> columns) {
    if (expression instanceof ColumnReference reference) {
      columns.add(reference.column());
    }
    for (Expression operand : ExpressionTrees.getOperands(expression)) {
      addColumns(operand, columns);
    }
  }
}

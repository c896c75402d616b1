package io.lepanto.keyed;

import io.lepanto.common.table.TableSchema;
import io.lepanto.operator.expression.Comparisons;
import io.lepanto.operator.function.Casts;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.KeyTypes;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How to find the rows of a table that satisfy a conjunction.
 *
 * @param prefix the values of the leading key columns
 * @param low a lower bound of the next key column
 * @param high an upper bound of the next key column
 * @param residual the conjuncts that the prefix does not imply
 */
record KeyAccess(
    List<Expression> prefix, @Nullable Bound low, @Nullable Bound high, List<Expression> residual) {

  /** One end of a range. */
  record Bound(Expression value, boolean isInclusive) {}

  /** Returns the access to {@code scan} by {@code conjuncts}. */
  static KeyAccess derive(PlanNode.Scan scan, List<Expression> conjuncts) {
    TableSchema schema = scan.table().schema();
    List<Expression> prefix = new ArrayList<>();
    List<Expression> residual = new ArrayList<>(conjuncts);
    Bound low = null;
    Bound high = null;
    for (int columnIndex : schema.keyColumns()) {
      Column column = scan.tableColumns().get(columnIndex);
      Bound equal = removeBound(residual, scan, column, Expression.ComparisonOperator.EQUAL, true);
      if (equal == null) {
        low =
            removeBound(
                residual, scan, column, Expression.ComparisonOperator.GREATER_OR_EQUAL, true);
        low =
            low != null
                ? low
                : removeBound(residual, scan, column, Expression.ComparisonOperator.GREATER, false);
        high =
            removeBound(residual, scan, column, Expression.ComparisonOperator.LESS_OR_EQUAL, true);
        high =
            high != null
                ? high
                : removeBound(residual, scan, column, Expression.ComparisonOperator.LESS, false);
        break;
      }
      prefix.add(equal.value());
    }
    return new KeyAccess(prefix, low, high, residual);
  }

  /** {@code isLimited} says whether only the first rows are read. */
  AccessPath.Extent getExtent(TableSchema schema, boolean isLimited) {
    if (hasKey(schema)) {
      return isPoint(schema) ? AccessPath.Extent.ROW : AccessPath.Extent.RANGE;
    } else if (schema.isReplicated()) {
      return AccessPath.Extent.REPLICATED_TABLE;
    }
    return isLimited ? AccessPath.Extent.TOP_ROWS : AccessPath.Extent.DISTRIBUTED_TABLE;
  }

  boolean isBounded() {
    return !prefix.isEmpty() || (low != null && high != null);
  }

  /** Returns whether there is a prefix, and it includes the distribution columns. */
  boolean hasKey(TableSchema schema) {
    return !prefix.isEmpty()
        && schema.keyColumns().subList(0, prefix.size()).containsAll(schema.distributionColumns());
  }

  /** Removes and returns a conjunct {@code column operator value} whose value precedes the scan. */
  private static @Nullable Bound removeBound(
      List<Expression> conjuncts,
      PlanNode.Scan scan,
      Column column,
      Expression.ComparisonOperator operator,
      boolean isInclusive) {
    for (int index = 0; index < conjuncts.size(); index++) {
      if (conjuncts.get(index) instanceof Expression.Comparison(var actual, var left, var right)) {
        boolean isColumnLeft = isColumn(left, column);
        Expression value = isColumnLeft ? right : left;
        if ((isColumnLeft ? actual : Comparisons.mirror(actual)) == operator
            && isColumn(isColumnLeft ? left : right, column)
            && !Expressions.isVolatile(value)
            && Collections.disjoint(Expressions.listColumns(List.of(value)), scan.tableColumns())) {
          conjuncts.remove(index);
          return new Bound(value, isInclusive);
        }
      }
    }
    return null;
  }

  /** Returns whether {@code expression} is {@code column}, and compares as its keys do. */
  static boolean isColumn(Expression expression, Column column) {
    return Casts.removeIdentityCasts(expression) instanceof Expression.ColumnReference reference
        && reference.column().id() == column.id()
        && KeyTypes.isCanonical(column.type());
  }

  /** Returns whether at most one row of a table with {@code schema} can match. */
  boolean isPoint(TableSchema schema) {
    return prefix.size() == schema.keyColumns().size();
  }

  List<Expression> listExpressions() {
    Stream<Expression> bounds = Stream.of(low, high).filter(Objects::nonNull).map(Bound::value);
    return Stream.of(prefix.stream(), bounds, residual.stream()).flatMap(part -> part).toList();
  }
}

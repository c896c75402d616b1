package io.lepanto.sql.analyzer.query;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.Constant;
import java.util.List;

/** Enumerates the elements of {@code array} with their indexes, as a series of subscripts. */
record ArrayExpansion(FunctionAnalyzer functions, Expression array, int position) {
  /**
   * PostgreSQL's helper for catalog queries, which pgjdbc's metadata methods call. Its result is a
   * record of an element and its index; here that is an array of the two, with these field names.
   */
  static final String PAIR_FUNCTION = "_pg_expandarray";

  static final List<String> PAIR_FIELDS = List.of("x", "n");

  Call createIndexSeries() {
    Expression length = functions.createCall("cardinality", List.of(array), position);
    return functions.createCall(
        "generate_series", List.of(new Constant(DataType.INTEGER, 1L), length), position);
  }

  Expression createElement(Expression index) {
    return functions.createCall("array_subscript", List.of(array, index), position);
  }

  Expression createPair(Expression index) {
    return functions.createCall(
        "array_constructor", List.of(createElement(index), index), position);
  }
}

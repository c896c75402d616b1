package io.lepanto.sql.plan;

import io.lepanto.sql.function.FunctionSignature;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over columns of the input. {@code count(*)} has no arguments, except that with
 * DISTINCT it has the fields of the rows that it counts.
 *
 * @param filter a boolean column; rows in which it is not true are skipped
 * @param orderBy the order in which an order-sensitive aggregate sees its rows; usually empty
 */
public record AggregateCall(
    Column output,
    FunctionSignature function,
    List<Column> arguments,
    boolean isDistinct,
    @Nullable Column filter,
    List<SortKey> orderBy) {

  /** Returns the distinct input columns that this call reads. */
  public List<Column> listInputs() {
    return Stream.of(
            arguments.stream(), Stream.ofNullable(filter), orderBy.stream().map(SortKey::column))
        .flatMap(Function.identity())
        .distinct()
        .toList();
  }

  /** Returns this call over other input columns. */
  public AggregateCall mapInputs(UnaryOperator<Column> mapper) {
    return new AggregateCall(
        output,
        function,
        arguments.stream().map(mapper).toList(),
        isDistinct,
        filter == null ? null : mapper.apply(filter),
        orderBy.stream().map(key -> key.withColumn(mapper.apply(key.column()))).toList());
  }

  /** Returns whether the result depends on the order of the input rows. */
  public boolean observesInputOrder() {
    return orderBy.isEmpty() && isOrderSensitive(function);
  }

  public static boolean isOrderSensitive(FunctionSignature function) {
    return function.name().endsWith("_agg");
  }

  public AggregateCall withOrderBy(List<SortKey> newOrderBy) {
    return new AggregateCall(output, function, arguments, isDistinct, filter, newOrderBy);
  }

  public AggregateCall withFilter(@Nullable Column newFilter) {
    return new AggregateCall(output, function, arguments, isDistinct, newFilter, orderBy);
  }

  public AggregateCall withOutput(Column newOutput) {
    return new AggregateCall(newOutput, function, arguments, isDistinct, filter, orderBy);
  }

  public AggregateCall withDistinct(boolean newIsDistinct) {
    boolean keepsArguments = newIsDistinct || !function.argumentTypes().isEmpty();
    return new AggregateCall(
        output, function, keepsArguments ? arguments : List.of(), newIsDistinct, filter, orderBy);
  }

  /** Returns this call with {@code defaultFilter} as its filter, unless it already has one. */
  public AggregateCall withDefaultFilter(@Nullable Column defaultFilter) {
    return filter != null ? this : withFilter(defaultFilter);
  }
}

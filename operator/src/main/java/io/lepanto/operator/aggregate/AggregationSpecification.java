package io.lepanto.operator.aggregate;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Representation;
import io.lepanto.operator.Columns;
import io.lepanto.operator.sort.SortColumn;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a {@link HashAggregation} computes. Its result has the group columns and then one column for
 * each call. Without group columns it has exactly one row.
 *
 * @param inputRepresentations the columns of the raw input, to which all indexes refer
 */
public record AggregationSpecification(
    List<Representation> inputRepresentations, int[] groupColumns, List<Call> calls) {

  /** The {@code filterColumn} of a call without FILTER. */
  public static final int NO_FILTER = -1;

  /**
   * One aggregate.
   *
   * @param argumentTypes the actual types, which resolve a polymorphic signature
   * @param isDistinct whether to collect and deduplicate each group's arguments in memory
   */
  public record Call(
      FunctionSignature function,
      List<DataType> argumentTypes,
      int[] argumentColumns,
      int filterColumn,
      boolean isDistinct,
      List<SortColumn> orderBy) {
    /** Returns the representation of the result. */
    public Representation getResultRepresentation() {
      DataType resultType = function.resultType();
      return (resultType.equals(DataType.UNKNOWN) ? argumentTypes.getFirst() : resultType)
          .getRepresentation();
    }
  }

  List<Representation> getKeyRepresentations() {
    return Columns.selectRepresentations(inputRepresentations, groupColumns);
  }

  public List<Representation> getResultRepresentations() {
    return Stream.concat(
            getKeyRepresentations().stream(), calls.stream().map(Call::getResultRepresentation))
        .toList();
  }

  /** Resolves the columns of a plan node to indexes in {@code inputColumns}. */
  public static AggregationSpecification resolve(
      List<Column> inputColumns, List<Column> groupColumns, List<AggregateCall> aggregates) {
    return new AggregationSpecification(
        Columns.getRepresentations(inputColumns),
        Columns.findIndexes(inputColumns, groupColumns),
        aggregates.stream().map(call -> resolveCall(inputColumns, call)).toList());
  }

  private static Call resolveCall(List<Column> inputColumns, AggregateCall call) {
    return new Call(
        call.function(),
        call.arguments().stream().map(Column::type).toList(),
        Columns.findIndexes(inputColumns, call.arguments()),
        call.filter() == null ? NO_FILTER : Columns.findIndex(inputColumns, call.filter()),
        call.isDistinct(),
        SortColumn.resolve(inputColumns, call.orderBy()));
  }
}

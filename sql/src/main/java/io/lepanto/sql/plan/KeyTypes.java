package io.lepanto.sql.plan;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;

/** Tells which types can be keys, which are hashed and sorted as they are represented. */
public final class KeyTypes {
  private static final Set<TypeKind> NON_CANONICAL_KINDS =
      EnumSet.of(TypeKind.INTERVAL, TypeKind.JSONB);

  private KeyTypes() {}

  /** Returns whether equal values of {@code type} have representations that compare as equal. */
  public static boolean isCanonical(DataType type) {
    DataType elementType = type.elementType();
    return elementType == null
        ? !NON_CANONICAL_KINDS.contains(type.kind()) && !type.containsPadding()
        : isCanonical(elementType) && elementType.kind() != TypeKind.NUMERIC;
  }

  /**
   * Fails if {@code node} compares json, which has no equality. Only the nodes that decorrelation
   * adds may do that, by its text.
   */
  public static void checkComparedColumns(PlanNode node) {
    Stream<Column> columns =
        switch (node) {
          case PlanNode.Sort sort -> sort.keys().stream().map(SortKey::column);
          case PlanNode.Window window ->
              Stream.concat(
                  window.partitionBy().stream(), window.orderBy().stream().map(SortKey::column));
          case PlanNode.Aggregate aggregate ->
              Stream.concat(
                  aggregate.groupColumns().stream(),
                  aggregate.aggregates().stream().flatMap(KeyTypes::streamComparedColumns));
          case PlanNode.SetOperation operation -> operation.columns().stream();
          case PlanNode.RecursiveUnion union when !union.distinctKeys().isEmpty() ->
              union.columns().stream();
          default -> Stream.empty();
        };
    if (columns.anyMatch(column -> column.type().getScalarType().kind() == TypeKind.JSON)) {
      throw new DatabaseException(
          SqlState.UNDEFINED_FUNCTION, "could not identify an equality operator for type json");
    }
  }

  private static Stream<Column> streamComparedColumns(AggregateCall call) {
    return Stream.concat(
        call.isDistinct() ? call.arguments().stream() : Stream.empty(),
        call.orderBy().stream().map(SortKey::column));
  }
}

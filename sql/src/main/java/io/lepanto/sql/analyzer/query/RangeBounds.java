package io.lepanto.sql.analyzer.query;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.Values;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.typing.Coercer;
import io.lepanto.sql.analyzer.typing.Operand;
import io.lepanto.sql.analyzer.typing.TypeRules;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.WindowCall;
import java.util.List;

/** Computes the values of the sort key at which a RANGE frame with offsets starts and ends. */
record RangeBounds(Coercer coercer, FunctionAnalyzer functions) {

  /** Converts the sort key to the type that its bounds have. */
  Expression widenKey(Expression key) {
    DataType type =
        switch (key.type().kind()) {
          case SMALLINT, INTEGER -> DataType.BIGINT;
          case REAL -> DataType.DOUBLE;
          case DATE -> DataType.TIMESTAMP;
          default -> key.type();
        };
    return coercer.coerce(new Operand(key, AnalysisErrors.NO_POSITION), type);
  }

  /**
   * Returns the operand of a {@link WindowCall.Bound}.
   *
   * @param isLowerBound whether the keys of the frame are at least the result, and not at most
   */
  Expression shiftKey(Expression sortKey, Operand offset, boolean subtracts, boolean isLowerBound) {
    Expression key = widenKey(sortKey);
    DataType type = TypeRules.getBaseType(key.type());
    Expression distance = checkDistance(coerceOffset(offset, type));
    int position = offset.position();
    Expression shifted =
        functions.createCall(subtracts ? "-" : "+", List.of(key, distance), position);
    return switch (type.kind()) {
      case BIGINT ->
          functions.createCall(
              "lepanto_add_or_null",
              List.of(
                  key,
                  subtracts ? functions.createCall("-", List.of(distance), position) : distance),
              position);
      case DOUBLE ->
          functions.createCall(
              "lepanto_add_or_default",
              List.of(
                  key,
                  subtracts ? functions.createCall("-", List.of(distance), position) : distance,
                  new Constant(
                      type,
                      Values.encodeDouble(
                          isLowerBound ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY))),
              position);
      // The optimizer normalizes the sort key in the same way.
      case INTERVAL -> functions.createCall("justify_interval", List.of(shifted), position);
      default -> shifted;
    };
  }

  private Expression coerceOffset(Operand offset, DataType keyType) {
    TypeRules.Category category = TypeRules.getCategory(keyType);
    DataType offsetType = category == TypeRules.Category.NUMBER ? keyType : DataType.INTERVAL;
    boolean hasArithmetic =
        offsetType.equals(keyType)
            || (category == TypeRules.Category.DATETIME && keyType.kind() != TypeKind.TIME);
    if (!hasArithmetic
        || !TypeRules.canCast(offset.getType(), offsetType, TypeRules.CastContext.IMPLICIT)) {
      throw AnalysisErrors.createUnsupported(
          "RANGE with an offset of type %s on a column of type %s"
              .formatted(offset.getType(), keyType),
          offset.position());
    }
    return coercer.coerce(offset, offsetType);
  }

  /** Returns {@code distance} in a form that fails if it is NULL, negative or NaN. */
  private Expression checkDistance(Expression distance) {
    return functions.createCall(
        "lepanto_frame_offset", List.of(distance), AnalysisErrors.NO_POSITION);
  }
}

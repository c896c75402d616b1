package io.lepanto.sql.analyzer.typing;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.typing.TypeRules.CastContext;
import io.lepanto.sql.ast.ValueExpression.ParameterMarker;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Cast;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.Parameter;
import java.util.ArrayList;
import java.util.List;

/**
 * Inserts casts. A string literal, NULL or undeclared parameter has the type unknown until it is
 * first coerced, which parses the literal or fixes the type of the parameter.
 */
public final class Coercer {
  private final List<DataType> parameterTypes;
  private final boolean allowsParameters;

  public Coercer(List<DataType> declaredParameterTypes, boolean allowsParameters) {
    parameterTypes = new ArrayList<>(declaredParameterTypes);
    this.allowsParameters = allowsParameters;
  }

  public Parameter createParameter(ParameterMarker marker) {
    if (!allowsParameters) {
      throw createError(
          SqlState.UNDEFINED_PARAMETER,
          "there is no parameter $" + marker.number(),
          marker.position());
    }
    while (parameterTypes.size() < marker.number()) {
      parameterTypes.add(DataType.UNKNOWN);
    }
    return new Parameter(marker.number() - 1, parameterTypes.get(marker.number() - 1));
  }

  /** Returns the parameter types, all of which must be known by now. */
  public List<DataType> getParameterTypes() {
    int unknownIndex = parameterTypes.indexOf(DataType.UNKNOWN);
    if (unknownIndex >= 0) {
      throw createIndeterminateError(unknownIndex);
    }
    return List.copyOf(parameterTypes);
  }

  private static DatabaseException createIndeterminateError(int parameterIndex) {
    return createError(
        SqlState.INDETERMINATE_DATATYPE,
        "could not determine data type of parameter $" + (parameterIndex + 1));
  }

  /** Converts {@code operand} to {@code target}. The caller has checked that a cast exists. */
  public Expression coerce(Operand operand, DataType target) {
    return coerce(operand, target, false);
  }

  private Expression coerce(Operand operand, DataType target, boolean isExplicit) {
    Expression expression = operand.expression();
    if (TypeRules.isUnknown(expression.type())) {
      expression = assignType(operand, target);
    }
    DataType source = expression.type();
    if (source.equals(target)
        || (TypeRules.getBaseType(source).equals(target) && !source.containsPadding())) {
      return expression;
    }
    if (expression instanceof Constant constant && hasSameValueAs(constant, target)) {
      return new Constant(target, constant.value());
    }
    return new Cast(expression, target, isExplicit);
  }

  private static boolean hasSameValueAs(Constant constant, DataType target) {
    if (!(constant.value() instanceof Long value) || !TypeRules.isInteger(constant.type())) {
      return constant.value() == null;
    }
    return switch (target.kind()) {
      case SMALLINT -> value == value.shortValue();
      case INTEGER -> value == value.intValue();
      default -> target.kind() == TypeKind.BIGINT;
    };
  }

  private Expression assignType(Operand operand, DataType target) {
    if (target.getScalarType().kind().isObjectReference()) {
      // A cast resolves the name at each execution, since a cached plan outlives catalog changes.
      return assignType(
          operand,
          target.kind() == TypeKind.ARRAY ? DataType.createArray(DataType.TEXT) : DataType.TEXT);
    }
    DataType baseType = TypeRules.getBaseType(target);
    if (operand.expression() instanceof Parameter parameter) {
      DataType previous = parameterTypes.set(parameter.index(), baseType);
      if (!TypeRules.isUnknown(previous) && !previous.equals(baseType)) {
        throw createError(
                SqlState.AMBIGUOUS_PARAMETER,
                "inconsistent types deduced for parameter $" + (parameter.index() + 1),
                operand.position())
            .withField(ErrorField.DETAIL, previous + " versus " + baseType);
      }
      return new Parameter(parameter.index(), baseType);
    }
    if (!(((Constant) operand.expression()).value() instanceof ByteString text)) {
      return new Constant(target, null);
    }
    return Literals.parseString(
        text,
        target.containsPadding() || target.isVector() ? target : baseType,
        operand.position());
  }

  /** Gives {@code operand} the type text if it has none. */
  public Expression resolveUnknown(Operand operand) {
    return TypeRules.isUnknown(operand.getType())
        ? assignType(operand, DataType.TEXT)
        : operand.expression();
  }

  /** Resolves an operand whose context accepts any type, so that it cannot type a parameter. */
  public Expression resolveAnyType(Operand operand) {
    if (operand.expression() instanceof Parameter(int index, DataType type)
        && TypeRules.isUnknown(type)) {
      throw createIndeterminateError(index);
    }
    return resolveUnknown(operand);
  }

  public Expression castExplicitly(Operand operand, DataType target, int castPosition) {
    if (!TypeRules.canCast(operand.getType(), target, CastContext.EXPLICIT)) {
      List<DataType> types = List.of(operand.getType(), target);
      if (types.contains(DataType.BYTEA) && types.stream().anyMatch(TypeRules::isInteger)) {
        throw AnalysisErrors.createUnsupported("a cast between bytea and an integer", castPosition);
      }
      throw createError(
          SqlState.CANNOT_COERCE,
          "cannot cast type %s to %s"
              .formatted(TypeRules.getBaseType(operand.getType()), TypeRules.getBaseType(target)),
          castPosition);
    }
    boolean isUnconstrained = target.equals(TypeRules.getBaseType(target));
    return coerce(operand, isUnconstrained ? TypeRules.getUnconstrainedType(target) : target, true);
  }

  /** Converts the argument of {@code construct}, such as "WHERE", by assignment. */
  public Expression coerceArgument(Operand operand, DataType target, String construct) {
    if (!TypeRules.canCast(operand.getType(), target, CastContext.ASSIGNMENT)) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type %s, not type %s"
              .formatted(construct, target, TypeRules.getBaseType(operand.getType())),
          operand.position());
    }
    return coerce(operand, target);
  }

  /** Converts a value for storage. {@code source} is what errors call it, such as "expression". */
  public Expression coerceToColumn(Operand operand, ColumnDescriptor column, String source) {
    if (!TypeRules.canCast(operand.getType(), column.type(), CastContext.ASSIGNMENT)) {
      throw createError(
              SqlState.DATATYPE_MISMATCH,
              "column \"%s\" is of type %s but %s is of type %s"
                  .formatted(
                      column.name(),
                      TypeRules.getBaseType(column.type()),
                      source,
                      TypeRules.getBaseType(operand.getType())),
              operand.position())
          .withField(ErrorField.HINT, "You will need to rewrite or cast the expression.");
    }
    return coerce(operand, column.type());
  }

  /** Converts an operand of a comparison, unless its values are directly comparable. */
  public Expression coerceForComparison(Operand operand, DataType comparisonType) {
    return TypeRules.isComparableAs(operand.getType(), comparisonType)
        ? operand.expression()
        : coerce(operand, comparisonType);
  }

  public List<Expression> coerceAll(List<Operand> operands, DataType target) {
    return operands.stream().map(operand -> coerce(operand, target)).toList();
  }

  /** Returns the result type of {@code construct}, such as "CASE", over {@code operands}. */
  public static DataType chooseCommonType(List<Operand> operands, String construct) {
    DataType common = operands.getFirst().getType();
    for (Operand operand : operands) {
      DataType next = TypeRules.findCommonType(common, operand.getType());
      if (next == null) {
        throw createError(
            SqlState.DATATYPE_MISMATCH,
            "%s types %s and %s cannot be matched"
                .formatted(
                    construct,
                    TypeRules.getBaseType(common),
                    TypeRules.getBaseType(operand.getType())),
            operand.position());
      }
      common = next;
    }
    return TypeRules.isUnknown(common) ? DataType.TEXT : common;
  }
}

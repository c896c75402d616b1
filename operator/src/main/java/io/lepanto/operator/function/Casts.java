package io.lepanto.operator.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.json.JsonValue;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Decimal128;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.TypeOids;
import io.lepanto.common.type.Utf8;
import io.lepanto.common.type.Values;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.DecimalVector;
import io.lepanto.common.vector.LongVector;
import io.lepanto.sql.plan.Expression;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The conversions between types. The analyzer decides which of them a context allows. */
public final class Casts {
  static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
  static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private Casts() {}

  /** Returns whether the conversion keeps every scalar as it is, and so needs no kernel. */
  public static boolean isIdentity(DataType source, DataType target) {
    if (source.elementType() != null && target.elementType() != null) {
      return isIdentity(source.elementType(), target.elementType());
    }
    if (source.containsPadding() || target.containsPadding()) {
      return source.equals(target);
    }
    boolean isUnconstrained = target.precision() == DataType.UNSPECIFIED;
    return source.equals(target)
        || (source.kind() == target.kind() && isUnconstrained)
        || (isString(source)
            && isString(target)
            && isUnconstrained
            && target.kind() != TypeKind.CHAR
            && TypeOids.getLength(target) < 0)
        || (source.kind() == TypeKind.OID && target.kind() == TypeKind.BIGINT)
        || (isInteger(source)
            && isInteger(target)
            && TypeOids.getLength(source) <= TypeOids.getLength(target))
        || (source.kind() == TypeKind.BOOLEAN && isInteger(target))
        || (source.kind() == TypeKind.REAL && target.kind() == TypeKind.DOUBLE);
  }

  /** Returns {@code expression} without the outer casts that keep every scalar as it is. */
  public static Expression removeIdentityCasts(Expression expression) {
    return expression instanceof Expression.Cast cast
            && isIdentity(cast.operand().type(), cast.type())
        ? removeIdentityCasts(cast.operand())
        : expression;
  }

  /** Returns how the kernel of a conversion treats NULL, which always stays NULL. */
  public static Kernel.NullHandling getNullHandling(DataType source, DataType target) {
    return isInteger(source) && (isInteger(target) || isFloat(target))
        ? Kernel.NullHandling.SPECULATIVE
        : Kernel.NullHandling.REMOVED;
  }

  /** Returns the kernel of a conversion that is not the identity, or fails with 42846. */
  public static Kernel createKernel(DataType source, DataType target, boolean isExplicit) {
    if (target.equals(DataType.TEXT) && (isNumber(source) || isDateTime(source))) {
      return new RowKernel(
          List.of(source),
          (call, result, row) -> {
            call.startResult();
            call.appendText(0);
            call.finishResult(result, row);
          });
    } else if (isString(source)
        && !source.containsPadding()
        && source.kind() != TypeKind.CHAR
        && (isNumber(target) || isDateTime(target))) {
      return new RowKernel(
          List.of(source),
          (call, result, row) ->
              call.getResultCodec(target)
                  .parseText(call.readData(0), call.getStart(0), call.getLength(0), result, row));
    } else if (isString(target)) {
      return new RowKernel(List.of(source), call -> convertToString(call, target, isExplicit));
    } else if (target.kind().isObjectReference()) {
      return new RowKernel(
          List.of(source), call -> ObjectNames.convertToReference(call, target.kind()).encode());
    } else if (isString(source)) {
      return new RowKernel(
          List.of(source),
          call -> TypeCodec.of(target, call.getSessionZone()).parseText(call.formatText(0)));
    } else if (source.elementType() != null && target.elementType() != null) {
      return createArrayKernel(source.elementType(), target.elementType(), isExplicit);
    } else if (isInteger(source) && target.kind() == TypeKind.BOOLEAN) {
      return LongKernel.createUnary(value -> value == 0 ? 0 : 1);
    } else if (target.kind() == TypeKind.OID) {
      return new RowKernel(List.of(source), call -> ObjectNames.getOid(call, 0));
    } else if (isInteger(target)
        && (source.kind() == TypeKind.OID || source.kind().isObjectReference())) {
      return new RowKernel(
          List.of(source),
          call -> {
            long oid = ObjectNames.getOid(call, 0);
            return target.kind() == TypeKind.INTEGER ? (int) oid : oid;
          });
    } else if (isNumber(source) && isNumber(target)) {
      return createNumberKernel(source, target);
    } else if (source.kind() == TypeKind.TIME || target.kind() == TypeKind.TIME) {
      return new RowKernel(List.of(source), call -> TimeFunctions.convertValue(call, target));
    } else if (source.kind() == TypeKind.JSONB && isNumber(target)) {
      return new RowKernel(
          List.of(source),
          call ->
              convertDecimal(
                  call.getJson(0).requireKind(JsonValue.Kind.NUMBER).decodeNumber(), target));
    } else if (source.kind() == TypeKind.JSON || source.kind() == TypeKind.JSONB) {
      return new RowKernel(List.of(source), call -> JsonConversions.convertValue(call, target));
    } else if (isDateTime(source) && isDateTime(target)) {
      return new DateTimeCastKernel(source, target);
    }
    throw new DatabaseException(
        SqlState.CANNOT_COERCE, "cannot cast type %s to %s".formatted(source, target));
  }

  private static Kernel createNumberKernel(DataType source, DataType target) {
    if (target.kind() == TypeKind.NUMERIC) {
      return createNumericKernel(source, target);
    }
    boolean isReal = target.kind() == TypeKind.REAL;
    if (source.kind() == TypeKind.NUMERIC) {
      return isInteger(target)
          ? (arguments, result, _) ->
              roundToIntegers(
                  (DecimalVector) arguments[0], target.kind(), ((LongVector) result).getValues())
          : (arguments, result, _) ->
              convertToFloats(
                  (DecimalVector) arguments[0], isReal, ((LongVector) result).getValues());
    } else if (isInteger(target)) {
      return IntegerArithmetic.addRangeCheck(
          target.kind(),
          isInteger(source)
              ? (values, _, result, count) -> System.arraycopy(values, 0, result, 0, count)
              : LongKernel.createUnary(value -> roundToLong(Values.decodeDouble(value))));
    } else if (isInteger(source)) {
      return (LongKernel)
          (values, _, result, count) -> {
            for (int index = 0; index < count; index++) {
              result[index] =
                  Values.encodeDouble(
                      isReal ? (double) (float) values[index] : (double) values[index]);
            }
          };
    }
    return FloatArithmetic.createUnary(
        value -> FloatArithmetic.checkResult((float) value, Double.isInfinite(value), value == 0));
  }

  private static Kernel createNumericKernel(DataType source, DataType target) {
    if (source.kind() == TypeKind.NUMERIC) {
      return DecimalArithmetic.createRescalingKernel(target);
    } else if (isFloat(source)) {
      MathContext digits = source.kind() == TypeKind.REAL ? REAL_DIGITS : DOUBLE_DIGITS;
      return new RowKernel(
          List.of(source),
          call -> Numerics.applyModifiers(convertToDecimal(call.getDouble(0), digits), target));
    } else if (target.precision() == DataType.UNSPECIFIED) {
      return (arguments, result, _) -> copyIntegers(arguments[0], result);
    }
    ColumnVector[] integers = {new DecimalVector()};
    Kernel rescaling = DecimalArithmetic.createRescalingKernel(target);
    return (arguments, result, context) -> {
      copyIntegers(arguments[0], integers[0]);
      rescaling.apply(integers, result, context);
    };
  }

  private static void copyIntegers(ColumnVector source, ColumnVector target) {
    DecimalVector decimals = (DecimalVector) target;
    decimals.resetCompact(source.getSize(), 0);
    System.arraycopy(
        ((LongVector) source).getValues(), 0, decimals.getUnscaledValues(), 0, source.getSize());
  }

  static BigDecimal convertToDecimal(double value, MathContext digits) {
    if (!Double.isFinite(value)) {
      throw DatabaseException.createUnsupported("numeric value " + value);
    }
    return new BigDecimal(value, digits).stripTrailingZeros();
  }

  private static void convertToFloats(DecimalVector source, boolean isReal, long[] results) {
    Decimal128 value = new Decimal128();
    for (int index = 0; index < source.getSize(); index++) {
      // The quotient of two exact doubles is rounded correctly.
      boolean areOperandsExact =
          !isReal
              && source.tryLoadValue(index, value)
              && value.fitsLong()
              && value.getLowWord() >> 53 == value.getHighWord()
              && value.getScale() <= Numerics.MAX_LONG_DIGITS;
      results[index] =
          Values.encodeDouble(
              areOperandsExact
                  ? (double) value.getLowWord() / (double) Numerics.getPowerOfTen(value.getScale())
                  : convertToFloat(source.getDecimal(index), isReal));
    }
  }

  private static void roundToIntegers(DecimalVector source, TypeKind kind, long[] results) {
    Decimal128 value = new Decimal128();
    long maximum = Numerics.getMaximum(kind);
    if (DecimalArithmetic.tryRoundCompact(source, 0, RoundingMode.HALF_UP, results)
        && IntegerArithmetic.countSignificantBits(results, source.getSize())
            <= Long.bitCount(maximum)) {
      return;
    }
    for (int index = 0; index < source.getSize(); index++) {
      boolean isInRange =
          source.tryLoadValue(index, value)
              && value.tryRound(0, RoundingMode.HALF_UP)
              && value.fitsLong()
              && (value.getLowWord() ^ value.getHighWord()) <= maximum;
      results[index] =
          isInRange ? value.getLowWord() : roundToInteger(source.getDecimal(index), kind);
    }
  }

  private static Object convertDecimal(BigDecimal value, DataType target) {
    if (isInteger(target)) {
      return roundToInteger(value, target.kind());
    } else if (isFloat(target)) {
      return convertToFloat(value, target.kind() == TypeKind.REAL);
    }
    return Numerics.applyModifiers(value, target);
  }

  private static double convertToFloat(BigDecimal value, boolean isReal) {
    return FloatArithmetic.checkResult(
        isReal ? value.floatValue() : value.doubleValue(), false, value.signum() == 0);
  }

  private static long roundToInteger(BigDecimal value, TypeKind kind) {
    BigInteger rounded = value.setScale(0, RoundingMode.HALF_UP).unscaledValue();
    if (rounded.bitLength() > Long.bitCount(Numerics.getMaximum(kind))) {
      throw Numerics.createOutOfRangeError(kind);
    }
    return rounded.longValue();
  }

  private static long roundToLong(double value) {
    if (!(value >= -0x1p63 && value < 0x1p63)) {
      throw new ArithmeticException("the value does not fit a long");
    }
    return (long) Math.rint(value);
  }

  private static ByteString convertToString(Arguments call, DataType target, boolean isExplicit) {
    if (target.containsPadding() && isString(call.getType(0))) {
      return ByteString.encodeUtf8(call.formatText(0));
    }
    byte[] bytes =
        isString(call.getType(0)) ? call.getBytes(0) : convertToText(call, 0).getBytes(UTF_8);
    int length =
        call.getType(0).containsPadding() ? Utf8.trimSpaces(bytes, 0, bytes.length) : bytes.length;
    return ByteString.copyOf(bytes, 0, Utf8.fitToType(bytes, 0, length, target, isExplicit));
  }

  /** Returns an argument of any type cast to text, which differs from its output in two types. */
  static String convertToText(Arguments call, int index) {
    return switch (call.getType(index).kind()) {
      case BOOLEAN -> Boolean.toString(call.getLong(index) != 0);
      case CHAR -> removePadding(call.getByteString(index)).decodeUtf8();
      default -> call.formatText(index);
    };
  }

  static ByteString removePadding(ByteString text) {
    return ByteString.copyOf(
        text.getBytes(), 0, Utf8.trimSpaces(text.getBytes(), 0, text.getLength()));
  }

  private static Kernel createArrayKernel(DataType source, DataType target, boolean isExplicit) {
    Kernel elementKernel = createKernel(source, target, isExplicit);
    ColumnVector[] input = {ColumnVector.create(source.getRepresentation())};
    ColumnVector output = ColumnVector.create(target.getRepresentation());
    return new RowKernel(
        List.of(DataType.createArray(source)),
        call -> {
          List<@Nullable Object> elements = call.getArray(0);
          for (int index = 0; index < elements.size(); index++) {
            if (elements.get(index) != null) {
              input[0].fill(elements.get(index), 1);
              output.reset(1);
              elementKernel.apply(input, output, call.getContext());
              elements.set(index, output.getValue(0));
            }
          }
          return elements;
        });
  }

  static boolean isString(DataType type) {
    return switch (type.kind()) {
      case UNKNOWN, TEXT, VARCHAR, CHAR, NAME, CODE -> true;
      default -> false;
    };
  }

  private static boolean isInteger(DataType type) {
    return IntegerArithmetic.INTEGER_TYPES.contains(type);
  }

  private static boolean isFloat(DataType type) {
    return type.kind() == TypeKind.REAL || type.kind() == TypeKind.DOUBLE;
  }

  private static boolean isNumber(DataType type) {
    return isInteger(type) || isFloat(type) || type.kind() == TypeKind.NUMERIC;
  }

  private static boolean isDateTime(DataType type) {
    return switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      default -> false;
    };
  }
}

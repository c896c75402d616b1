package io.lepanto.operator.aggregate;

import static io.lepanto.common.type.DataType.BIGINT;
import static io.lepanto.common.type.DataType.BOOLEAN;
import static io.lepanto.common.type.DataType.BYTEA;
import static io.lepanto.common.type.DataType.DOUBLE;
import static io.lepanto.common.type.DataType.INTEGER;
import static io.lepanto.common.type.DataType.INTERVAL;
import static io.lepanto.common.type.DataType.NUMERIC;
import static io.lepanto.common.type.DataType.REAL;
import static io.lepanto.common.type.DataType.SMALLINT;
import static io.lepanto.common.type.DataType.TEXT;
import static io.lepanto.common.type.DataType.UNKNOWN;
import static java.util.Objects.requireNonNull;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.Numerics;
import io.lepanto.common.type.Representation;
import io.lepanto.common.type.Values;
import io.lepanto.common.vector.BytesVector;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.sql.function.FunctionSignature;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The registry of aggregate functions, with PostgreSQL's result types. */
public final class AggregateFunctions {
  private static final List<DataType> INTEGER_TYPES = List.of(SMALLINT, INTEGER, BIGINT);
  private static final List<DataType> EXACT_TYPES = List.of(SMALLINT, INTEGER, BIGINT, NUMERIC);
  private static final List<DataType> FLOAT_TYPES = List.of(REAL, DOUBLE);
  private static final Map<FunctionSignature, Factory> FACTORIES = new LinkedHashMap<>();

  /** Creates an accumulator for the representations of the actual arguments. */
  @FunctionalInterface
  private interface Factory {
    Accumulator createAccumulator(List<Representation> arguments);
  }

  static {
    register("count", List.of(), BIGINT, _ -> new CountAccumulator());
    register("count", List.of(UNKNOWN), BIGINT, _ -> new CountAccumulator());
    registerSums();
    registerAverages();
    registerFolds();
    registerCollections();
    registerVariance("variance", true, false);
    registerVariance("var_samp", true, false);
    registerVariance("var_pop", false, false);
    registerVariance("stddev", true, true);
    registerVariance("stddev_samp", true, true);
    registerVariance("stddev_pop", false, true);
    Statistics.BIVARIATE_FORMULAS.forEach(
        (name, formula) ->
            register(name, List.of(DOUBLE, DOUBLE), DOUBLE, _ -> new MomentAccumulator(formula)));
    register("regr_count", List.of(DOUBLE, DOUBLE), BIGINT, _ -> new CountAccumulator());
  }

  private AggregateFunctions() {}

  public static List<FunctionSignature> getSignatures() {
    return List.copyOf(FACTORIES.keySet());
  }

  /** Returns the aggregate of one group, whose rows have one column for each argument. */
  public static @Nullable Object aggregateRows(
      FunctionSignature function, List<DataType> argumentTypes, RowBatch arguments) {
    int[] columns = IntStream.range(0, argumentTypes.size()).toArray();
    AggregationSpecification.Call call =
        new AggregationSpecification.Call(
            function, argumentTypes, columns, AggregationSpecification.NO_FILTER, false, List.of());
    FilteredAccumulator accumulator = new FilteredAccumulator(arguments.getRepresentations(), call);
    accumulator.growTo(1);
    accumulator.addRows(new int[arguments.getRowCount()], arguments, true);
    ColumnVector result = ColumnVector.create(call.getResultRepresentation());
    accumulator.writeResults(0, 1, result);
    return result.getValue(0);
  }

  /** Returns an accumulator that disregards the FILTER, DISTINCT and ORDER BY of {@code call}. */
  static Accumulator createAccumulator(AggregationSpecification.Call call) {
    Factory factory = FACTORIES.get(call.function());
    if (factory == null) {
      throw new IllegalArgumentException("unknown aggregate: function=" + call.function());
    }
    return factory.createAccumulator(
        call.argumentTypes().stream().map(DataType::getRepresentation).toList());
  }

  private static void registerSums() {
    registerFold("sum", SMALLINT, BIGINT, LongFold.SUM);
    registerFold("sum", INTEGER, BIGINT, LongFold.SUM);
    registerFold("sum", DOUBLE, DOUBLE, LongFold.DOUBLE_SUM);
    register("sum", List.of(BIGINT), NUMERIC, _ -> new DecimalSumAccumulator(false));
    register("sum", List.of(NUMERIC), NUMERIC, _ -> new DecimalSumAccumulator(false));
    register("sum", List.of(INTERVAL), INTERVAL, _ -> createIntervalSum());
    register(
        "sum",
        List.of(REAL),
        REAL,
        _ ->
            new CompositeAccumulator(
                List.of(createDoubleSum()), parts -> roundToReal(decodeDouble(parts.getFirst()))));
    // These re-aggregate counts and integer sums in plans with two levels. SQL cannot name them.
    register("$sum0", List.of(BIGINT), BIGINT, _ -> new LongAccumulator(LongFold.SUM, false));
    registerFold("$sum", BIGINT, BIGINT, LongFold.SUM);
  }

  private static void registerAverages() {
    for (DataType type : EXACT_TYPES) {
      registerAverage(
          type,
          NUMERIC,
          () -> new DecimalSumAccumulator(false),
          (sum, count) -> Numerics.divide((BigDecimal) sum, BigDecimal.valueOf(count)));
    }
    for (DataType type : FLOAT_TYPES) {
      registerAverage(
          type,
          DOUBLE,
          AggregateFunctions::createDoubleSum,
          (sum, count) -> Values.encodeDouble(decodeDouble(sum) / count));
    }
    registerAverage(
        INTERVAL,
        INTERVAL,
        AggregateFunctions::createIntervalSum,
        (sum, count) -> Interval.decode((ByteString) sum).divide(count.doubleValue()).encode());
  }

  private static void registerAverage(
      DataType type,
      DataType resultType,
      Supplier<Accumulator> sums,
      BiFunction<Object, Long, Object> division) {
    register(
        "avg",
        List.of(type),
        resultType,
        _ ->
            new CompositeAccumulator(
                List.of(sums.get(), new CountAccumulator()),
                parts -> division.apply(parts.get(0), (Long) parts.get(1))));
  }

  private static void registerFolds() {
    register("min", List.of(UNKNOWN), UNKNOWN, types -> createExtreme(types, LongFold.MIN));
    register("max", List.of(UNKNOWN), UNKNOWN, types -> createExtreme(types, LongFold.MAX));
    // The maximum costs little more than the first value, and does not depend on timing.
    register("any_value", List.of(UNKNOWN), UNKNOWN, types -> createExtreme(types, LongFold.MAX));
    for (DataType type : INTEGER_TYPES) {
      registerFold("bit_and", type, type, LongFold.BIT_AND);
      registerFold("bit_or", type, type, LongFold.BIT_OR);
      registerFold("bit_xor", type, type, LongFold.BIT_XOR);
    }
    registerFold("bool_and", BOOLEAN, BOOLEAN, LongFold.MIN);
    registerFold("every", BOOLEAN, BOOLEAN, LongFold.MIN);
    registerFold("bool_or", BOOLEAN, BOOLEAN, LongFold.MAX);
  }

  private static void registerCollections() {
    for (DataType type : List.of(TEXT, BYTEA)) {
      register(
          "string_agg",
          List.of(type, type),
          type,
          types -> new CollectingAccumulator(types, 1, AggregateFunctions::concatenateStrings));
    }
    register(
        "array_agg",
        List.of(UNKNOWN),
        DataType.createArray(UNKNOWN),
        types -> new CollectingAccumulator(types, 0, AggregateFunctions::encodeArray));
  }

  private static void registerVariance(String name, boolean isSample, boolean takesRoot) {
    for (DataType type : EXACT_TYPES) {
      register(
          name,
          List.of(type),
          NUMERIC,
          _ ->
              new CompositeAccumulator(
                  List.of(
                      new DecimalSumAccumulator(false),
                      new DecimalSumAccumulator(true),
                      new CountAccumulator()),
                  parts ->
                      Statistics.computeVariance(
                          (BigDecimal) parts.get(0),
                          (BigDecimal) parts.get(1),
                          (Long) parts.get(2),
                          isSample,
                          takesRoot)));
    }
    for (DataType type : FLOAT_TYPES) {
      register(
          name,
          List.of(type),
          DOUBLE,
          _ ->
              new MomentAccumulator(
                  moments -> Statistics.computeVariance(moments, isSample, takesRoot)));
    }
  }

  private static void registerFold(String name, DataType type, DataType resultType, LongFold fold) {
    register(name, List.of(type), resultType, _ -> new LongAccumulator(fold, true));
  }

  private static void register(
      String name, List<DataType> argumentTypes, DataType resultType, Factory factory) {
    FACTORIES.put(
        new FunctionSignature(
            name,
            FunctionSignature.Kind.AGGREGATE,
            argumentTypes,
            resultType,
            false,
            FunctionSignature.Volatility.IMMUTABLE),
        factory);
  }

  private static Accumulator createExtreme(List<Representation> arguments, LongFold fold) {
    return arguments.getFirst() == Representation.LONG
        ? new LongAccumulator(fold, true)
        : ReplacingAccumulator.createExtreme(arguments.getFirst(), fold == LongFold.MAX ? 1 : -1);
  }

  private static Accumulator createDoubleSum() {
    return new LongAccumulator(LongFold.DOUBLE_SUM, true);
  }

  private static Accumulator createIntervalSum() {
    return new ReplacingAccumulator(
        Representation.BYTES,
        (states, group, values, row) ->
            states.setValue(
                group, readInterval(states, group).add(readInterval(values, row)).encode()));
  }

  private static Interval readInterval(ColumnVector vector, int index) {
    return Interval.decode((ByteString) requireNonNull(vector.getValue(index)));
  }

  private static double decodeDouble(Object encoded) {
    return Values.decodeDouble((Long) encoded);
  }

  private static long roundToReal(double value) {
    if (Float.isInfinite((float) value) && Double.isFinite(value)) {
      throw LongFold.createFloatOverflowError();
    }
    return Values.encodeDouble((float) value);
  }

  private static @Nullable Object concatenateStrings(RowBatch rows) {
    BinaryWriter result = new BinaryWriter();
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (row > 0 && !rows.getColumn(1).isNull(row)) {
        appendString((BytesVector) rows.getColumn(1), row, result);
      }
      appendString((BytesVector) rows.getColumn(0), row, result);
    }
    return rows.getRowCount() == 0 ? null : ByteString.wrap(result.toByteArray());
  }

  private static void appendString(BytesVector strings, int row, BinaryWriter target) {
    target.writeRawBytes(strings.getData(), strings.getStarts()[row], strings.getLengths()[row]);
  }

  private static @Nullable Object encodeArray(RowBatch rows) {
    List<@Nullable Object> elements = new ArrayList<>();
    for (int row = 0; row < rows.getRowCount(); row++) {
      elements.add(rows.getColumn(0).getValue(row));
    }
    return elements.isEmpty() ? null : ArrayValues.encode(elements);
  }
}

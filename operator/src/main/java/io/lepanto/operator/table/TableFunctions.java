package io.lepanto.operator.table;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.json.JsonBuilder;
import io.lepanto.common.json.JsonValue;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.Interval;
import io.lepanto.common.type.Representation;
import io.lepanto.common.type.Values;
import io.lepanto.common.vector.ColumnVector;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.OperatorContext;
import io.lepanto.operator.RowSource;
import io.lepanto.operator.function.DateTimeArithmetic;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.function.JsonSetFunction;
import io.lepanto.sql.plan.PlanNode;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** The set-returning functions. Each has one result column, and no rows if an argument is NULL. */
public final class TableFunctions {
  private static final String GENERATE_SERIES = "generate_series";
  private static final Map<FunctionSignature, Factory> FACTORIES = new LinkedHashMap<>();

  @FunctionalInterface
  private interface Factory {
    ValueGenerator createGenerator(List<Object> arguments, ZoneId zone);
  }

  static {
    for (DataType type : List.of(DataType.INTEGER, DataType.BIGINT, DataType.NUMERIC)) {
      Factory factory =
          type.equals(DataType.NUMERIC)
              ? (arguments, _) -> createNumericSeries(arguments)
              : (arguments, _) -> createIntegerSeries(arguments);
      register(GENERATE_SERIES, List.of(type, type), type, factory);
      register(GENERATE_SERIES, List.of(type, type, type), type, factory);
    }
    register(
        GENERATE_SERIES,
        List.of(DataType.TIMESTAMP, DataType.TIMESTAMP, DataType.INTERVAL),
        DataType.TIMESTAMP,
        (arguments, _) -> createTimestampSeries(arguments, ZoneOffset.UTC));
    register(
        GENERATE_SERIES,
        List.of(DataType.TIMESTAMPTZ, DataType.TIMESTAMPTZ, DataType.INTERVAL),
        DataType.TIMESTAMPTZ,
        TableFunctions::createTimestampSeries);
    for (DataType type : List.of(DataType.JSON, DataType.JSONB)) {
      for (JsonSetFunction function : JsonSetFunction.values()) {
        register(
            function.getName(type),
            List.of(type),
            type,
            (arguments, _) ->
                createMemberGenerator(
                    JsonValue.wrapScalar(arguments.getFirst(), false)
                        .requireKind(function.getArgumentKind())));
      }
    }
    register(
        "unnest",
        List.of(DataType.createArray(DataType.UNKNOWN)),
        DataType.UNKNOWN,
        (arguments, _) -> createElementGenerator((ByteString) arguments.getFirst()));
  }

  private TableFunctions() {}

  public static List<FunctionSignature> getSignatures() {
    return List.copyOf(FACTORIES.keySet());
  }

  /** Returns the ordered rows of a call with evaluated scalar {@code arguments}. */
  public static RowSource evaluate(
      OperatorContext context,
      PlanNode.TableFunction node,
      List<@Nullable Object> arguments,
      ZoneId zone) {
    RowSource singleRow = RowSource.of(new RowBatch(new ColumnVector[0], 1));
    return expandRows(context, node, () -> _ -> _ -> arguments, zone, singleRow);
  }

  /** Evaluates the arguments of a lateral call for one driver. */
  @FunctionalInterface
  public interface ArgumentEvaluator {
    /** Returns a function from the index of a row of {@code batch} to its scalar arguments. */
    IntFunction<List<@Nullable Object>> evaluateArguments(RowBatch batch);
  }

  /**
   * Lazily repeats each row of {@code input} for each value of its call, which is a last column.
   */
  public static RowSource expandRows(
      OperatorContext context,
      PlanNode.TableFunction node,
      Supplier<ArgumentEvaluator> evaluators,
      ZoneId zone,
      RowSource input) {
    Representation representation = node.columns().getFirst().type().getRepresentation();
    Function<List<@Nullable Object>, ValueGenerator> generators = resolveFunction(node, zone);
    return input.addOperator(
        downstream ->
            new RowExpander(context, evaluators.get(), generators, representation, downstream));
  }

  /**
   * Returns the first {@code maxCount} values of a call with evaluated scalar {@code arguments}.
   */
  public static ColumnVector generateValues(
      PlanNode.TableFunction node, List<@Nullable Object> arguments, ZoneId zone, int maxCount) {
    ColumnVector values = ColumnVector.create(node.columns().getFirst().type().getRepresentation());
    resolveFunction(node, zone).apply(arguments).appendValues(values, maxCount);
    return values;
  }

  private static Function<List<@Nullable Object>, ValueGenerator> resolveFunction(
      PlanNode.TableFunction node, ZoneId zone) {
    Factory factory = requireNonNull(FACTORIES.get(node.function()), node.function().name());
    return arguments -> {
      List<Object> values = new ArrayList<>(arguments.size());
      for (Object argument : arguments) {
        if (argument == null) {
          return ValueGenerator.fromIterator(Collections.emptyIterator());
        }
        values.add(argument);
      }
      return factory.createGenerator(values, zone);
    };
  }

  private static ValueGenerator createElementGenerator(ByteString array) {
    List<@Nullable Object> elements = ArrayValues.decode(array);
    AllocationMeter.releaseTemporaryBytes();
    AllocationMeter.reserveBytes(
        elements, array.getLength() + (long) AllocationMeter.OBJECT_BYTES * elements.size());
    return ValueGenerator.fromIterator(elements.iterator());
  }

  /** Yields the tuples that {@link JsonSetFunction} describes. */
  private static ValueGenerator createMemberGenerator(JsonValue container) {
    return ValueGenerator.fromIterator(
        StreamSupport.stream(container.getMembers().spliterator(), false)
            .map(
                member -> {
                  JsonBuilder tuple = new JsonBuilder(false, JsonBuilder.Style.SPACED);
                  tuple.addElement(JsonValue.createLiteral(Integer.toString(member.index() + 1)));
                  tuple.addElement(member.key());
                  tuple.addElement(member.value());
                  return tuple.buildValue().copyText();
                })
            .iterator());
  }

  private static ValueGenerator createIntegerSeries(List<Object> arguments) {
    long step = arguments.size() > 2 ? (Long) arguments.get(2) : 1;
    checkStep(Long.signum(step));
    return new IntegerSeries((Long) arguments.get(0), (Long) arguments.get(1), step);
  }

  private static ValueGenerator createNumericSeries(List<Object> arguments) {
    BigDecimal step = arguments.size() > 2 ? (BigDecimal) arguments.get(2) : BigDecimal.ONE;
    return createSeries(arguments, step.signum(), value -> step.add((BigDecimal) value));
  }

  private static ValueGenerator createTimestampSeries(List<Object> arguments, ZoneId zone) {
    ByteString encodedStep = (ByteString) arguments.get(2);
    Interval step = Interval.decode(encodedStep);
    int direction =
        Arrays.compareUnsigned(
            encodedStep.getBytes(),
            0,
            Interval.SPAN_BYTES,
            Interval.ZERO.encode().getBytes(),
            0,
            Interval.SPAN_BYTES);
    return createSeries(
        arguments,
        Integer.signum(direction),
        value -> DateTimeArithmetic.addInterval((Long) value, step, zone));
  }

  private static ValueGenerator createSeries(
      List<Object> arguments, int direction, UnaryOperator<Object> successor) {
    checkStep(direction);
    Predicate<Object> isInRange =
        value -> Integer.signum(Values.compare(value, arguments.get(1))) != direction;
    return ValueGenerator.fromIterator(
        Stream.iterate(arguments.getFirst(), isInRange, successor).iterator());
  }

  private static void checkStep(int direction) {
    if (direction == 0) {
      throw new DatabaseException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
  }

  private static void register(
      String name, List<DataType> argumentTypes, DataType resultType, Factory factory) {
    FACTORIES.put(
        new FunctionSignature(
            name,
            FunctionSignature.Kind.TABLE,
            argumentTypes,
            resultType,
            false,
            FunctionSignature.Volatility.IMMUTABLE),
        factory);
  }
}

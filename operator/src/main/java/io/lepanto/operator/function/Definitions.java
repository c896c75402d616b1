package io.lepanto.operator.function;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.TypeOids;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Expression;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Collects functions from declarations such as {@code "substr(text, int4) text"}.
 *
 * <p>Types have their catalog names, and {@code any} is polymorphic. A type may end in {@code []},
 * and the last argument in {@code ...}. Names that are separated by spaces are aliases. The result
 * type may be followed by {@code stable} or {@code volatile}.
 */
final class Definitions {
  private static final Pattern DECLARATION =
      Pattern.compile("([^(]+)\\((.*?)(\\.\\.\\.)?\\) (\\S+)(?: (stable|volatile))?");

  private final Map<FunctionSignature, ScalarFunction> functions = new LinkedHashMap<>();
  private final Map<String, DataType> typesByName = new HashMap<>();

  Definitions() {
    for (TypeKind kind : TypeKind.values()) {
      DataType type = DataType.of(kind);
      String name = kind == TypeKind.UNKNOWN ? "any" : TypeOids.getCatalogName(type);
      typesByName.put(name, type);
      typesByName.put(name + "[]", DataType.createArray(type));
    }
  }

  Map<FunctionSignature, ScalarFunction> getFunctions() {
    return functions;
  }

  /** Defines a function that is NULL if an argument is. */
  void define(String declaration, RowKernel.RowFunction function) {
    defineCostlyKernel(declaration, call -> RowKernel.create(call, function));
  }

  /** Like {@link #define}, for a result that is a long. */
  void defineLong(String declaration, RowKernel.LongRowFunction function) {
    defineWriter(declaration, RowKernel.createLongWriter(function));
  }

  /** Like {@link #define}, for a function that stores its result itself. */
  void defineWriter(String declaration, RowKernel.RowWriter writer) {
    defineCostlyKernel(declaration, call -> RowKernel.create(call, writer));
  }

  /** Defines a function that is NULL if an argument is, and costs more than a table lookup. */
  void defineCostlyKernel(String declaration, Function<Expression.Call, Kernel> kernelFactory) {
    add(
        declaration,
        Kernel.NullHandling.REMOVED,
        call -> DistinctValueKernel.wrapKernel(call, kernelFactory.apply(call)));
  }

  /** Defines a function that is also called with NULL arguments. */
  void defineNullable(String declaration, RowKernel.RowFunction function) {
    defineNullableKernel(declaration, call -> RowKernel.create(call, function));
  }

  /** Defines a function whose kernel also sees NULL arguments. */
  void defineNullableKernel(String declaration, Function<Expression.Call, Kernel> kernelFactory) {
    add(declaration, Kernel.NullHandling.VISIBLE, kernelFactory);
  }

  /** Defines a function of longs that is NULL if an argument is, and is quick on any input. */
  void defineLoop(String declaration, LongKernel kernel) {
    add(declaration, Kernel.NullHandling.SPECULATIVE, _ -> kernel);
  }

  /** Defines a function that is NULL if an argument is, with a kernel that has no state. */
  void defineKernel(String declaration, Kernel kernel) {
    add(declaration, Kernel.NullHandling.REMOVED, _ -> kernel);
  }

  private void add(
      String declaration,
      Kernel.NullHandling nullHandling,
      Function<Expression.Call, Kernel> kernelFactory) {
    Matcher parts = DECLARATION.matcher(declaration);
    if (!parts.matches()) {
      throw new IllegalArgumentException("malformed declaration: " + declaration);
    }
    List<DataType> argumentTypes =
        parts.group(2).isEmpty()
            ? List.of()
            : Stream.of(parts.group(2).split(", ", -1)).map(this::getType).toList();
    String volatility = Objects.requireNonNullElse(parts.group(5), "immutable");
    for (String name : parts.group(1).split(" ", -1)) {
      FunctionSignature signature =
          new FunctionSignature(
              name,
              FunctionSignature.Kind.SCALAR,
              argumentTypes,
              getType(parts.group(4)),
              parts.group(3) != null,
              FunctionSignature.Volatility.valueOf(volatility.toUpperCase(Locale.ROOT)));
      if (functions.put(signature, new ScalarFunction(signature, nullHandling, kernelFactory))
          != null) {
        throw new IllegalArgumentException("duplicate declaration: " + declaration);
      }
    }
  }

  private DataType getType(String name) {
    return requireNonNull(typesByName.get(name), name);
  }
}

package io.lepanto.operator.function;

import static java.util.Objects.requireNonNull;

import io.lepanto.common.format.TypeCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions of one-dimensional arrays, whose first subscript is 1. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static void define(Definitions functions) {
    functions.defineNullable(
        "array_constructor(any...) any[]",
        call -> IntStream.range(0, call.getCount()).mapToObj(call::getScalar).toList());
    functions.define(
        "array_subscript(any[], int4) any", call -> findElement(call, call.getLong(1) - 1));
    functions.define(
        "lepanto_zero_based_subscript(any[], int4) any",
        call -> findElement(call, call.getLong(1)));
    functions.define(
        "lepanto_zero_based_subscript(name, int4) char",
        call ->
            call.getInt(1) < 0
                ? null
                : call.getText(0)
                    .codePoints()
                    .skip(call.getInt(1))
                    .mapToObj(Character::toString)
                    .findFirst()
                    .orElse(""));
    functions.define(
        "lepanto_array_slice(any[], int4, int4) any[]",
        call -> {
          List<@Nullable Object> elements = call.getArray(0);
          int start = Math.clamp(call.getInt(1) - 1L, 0, elements.size());
          return elements.subList(start, Math.clamp(call.getInt(2), start, elements.size()));
        });
    functions.define("cardinality(any[]) int4", call -> call.getArray(0).size());
    functions.define(
        "array_length(any[], int4) int4",
        call -> hasDimension(call, call.getInt(1)) ? call.getArray(0).size() : null);
    functions.define(
        "array_upper(any[], int4) int4",
        call -> hasDimension(call, call.getInt(1)) ? getUpperBound(call) : null);
    functions.define(
        "array_lower(any[], int4) int4",
        call -> hasDimension(call, call.getInt(1)) ? getLowerBound(call) : null);
    functions.define(
        "lepanto_generate_subscripts_array(any[], int4) int4[]",
        call ->
            hasDimension(call, call.getInt(1))
                ? IntStream.rangeClosed(getLowerBound(call), getUpperBound(call)).boxed().toList()
                : null);
    functions.define("array_ndims(any[]) int4", call -> hasDimension(call, 1) ? 1 : null);
    functions.defineNullable(
        "|| array_cat(any[], any[]) any[]",
        call -> call.isNull(0) && call.isNull(1) ? null : concatenate(call, true, true));
    functions.defineNullable(
        "|| array_append(any[], any) any[]", call -> concatenate(call, true, false));
    functions.defineNullable(
        "|| array_prepend(any, any[]) any[]", call -> concatenate(call, false, true));
    defineSearching(functions);
    for (String optionalArgument : List.of("", ", text")) {
      functions.defineNullable(
          "array_to_string(any[], text%s) text".formatted(optionalArgument),
          call -> call.isNull(0) || call.isNull(1) ? null : convertToString(call));
      functions.defineNullableKernel(
          "string_to_array(text, text%s) text[]".formatted(optionalArgument),
          expression -> RowKernel.create(expression, TextBuilders::splitText));
    }
  }

  private static void defineSearching(Definitions functions) {
    functions.define("@>(any[], any[]) bool", call -> containsAll(call, 0, 1));
    functions.define("<@(any[], any[]) bool", call -> containsAll(call, 1, 0));
    functions.define(
        "&&(any[], any[]) bool",
        call -> call.getArray(1).stream().anyMatch(createMembershipTest(call, 0)));
    functions.defineNullable(
        "array_position(any[], any) int4",
        call -> {
          List<@Nullable Object> elements = getElements(call, 0, true);
          for (int index = 0; index < elements.size(); index++) {
            if (isSecondArgument(call, elements.get(index))) {
              return index + 1;
            }
          }
          return null;
        });
    functions.defineNullable(
        "array_remove(any[], any) any[]",
        call ->
            call.isNull(0)
                ? null
                : call.getArray(0).stream()
                    .filter(value -> !isSecondArgument(call, value))
                    .toList());
    functions.defineNullable(
        "array_replace(any[], any, any) any[]",
        call ->
            call.isNull(0)
                ? null
                : call.getArray(0).stream()
                    .map(value -> isSecondArgument(call, value) ? call.getScalar(2) : value)
                    .toList());
  }

  private static @Nullable Object findElement(Arguments call, long index) {
    List<@Nullable Object> elements = call.getArray(0);
    return index < 0 || index >= elements.size() ? null : elements.get((int) index);
  }

  private static int getLowerBound(Arguments call) {
    return call.getType(0).isVector() ? 0 : 1;
  }

  private static int getUpperBound(Arguments call) {
    return getLowerBound(call) + call.getArray(0).size() - 1;
  }

  private static boolean hasDimension(Arguments call, int dimension) {
    return dimension == 1 && call.getByteString(0).getLength() > 0;
  }

  /** Returns the elements of an array argument, none if it is NULL, or else the argument itself. */
  private static List<@Nullable Object> getElements(Arguments call, int index, boolean isArray) {
    if (!isArray) {
      return Collections.<@Nullable Object>singletonList(call.getScalar(index));
    }
    return call.isNull(index) ? List.of() : call.getArray(index);
  }

  private static List<@Nullable Object> concatenate(
      Arguments call, boolean isLeftArray, boolean isRightArray) {
    List<@Nullable Object> elements = new ArrayList<>(getElements(call, 0, isLeftArray));
    elements.addAll(getElements(call, 1, isRightArray));
    return elements;
  }

  private static boolean containsAll(Arguments call, int containerIndex, int subsetIndex) {
    return call.getArray(subsetIndex).stream().allMatch(createMembershipTest(call, containerIndex));
  }

  private static Predicate<@Nullable Object> createMembershipTest(Arguments call, int index) {
    Set<Object> members = new TreeSet<>(ValueOrder.getElementComparator(call.getType(index)));
    call.getArray(index).stream().filter(Objects::nonNull).forEach(members::add);
    return value -> value != null && members.contains(value);
  }

  private static boolean isSecondArgument(Arguments call, @Nullable Object element) {
    Object argument = call.getScalar(1);
    return (element == null || argument == null)
        ? (element == null && argument == null)
        : ValueOrder.getComparator(call.getType(1)).compare(element, argument) == 0;
  }

  private static @Nullable String getNullText(Arguments call) {
    return call.getCount() > 2 && !call.isNull(2) ? call.getText(2) : null;
  }

  private static String convertToString(Arguments call) {
    TypeCodec codec =
        TypeCodec.of(requireNonNull(call.getType(0).elementType()), call.getTimeZone());
    List<String> parts = new ArrayList<>();
    for (Object element : call.getArray(0)) {
      String part = element == null ? getNullText(call) : codec.formatText(element);
      if (part != null) {
        parts.add(part);
      }
    }
    return StringFunctions.joinWithLimit(parts, call.getText(1));
  }
}

package io.lepanto.sql.analyzer.typing;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.typing.TypeRules.CastContext;
import io.lepanto.sql.analyzer.typing.TypeRules.Category;
import io.lepanto.sql.function.FunctionSignature;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses among the overloads of a function or operator, by PostgreSQL's procedure. */
public final class OverloadResolver {
  /** An overload, with its polymorphic and variadic types replaced by those of one call. */
  public record Overload(
      FunctionSignature signature, List<DataType> argumentTypes, DataType resultType) {}

  /** The functions of text that see the padding of a first argument of type char(n). */
  private static final Set<String> PADDING_READERS =
      Set.of("~~", "!~~", "~~*", "!~~*", "~", "!~", "~*", "!~*", "octet_length");

  private final Map<String, List<FunctionSignature>> signaturesByName;

  public OverloadResolver(Collection<FunctionSignature> signatures) {
    signaturesByName = signatures.stream().collect(Collectors.groupingBy(FunctionSignature::name));
  }

  public boolean hasFunction(String name) {
    return signaturesByName.containsKey(name);
  }

  public boolean isSetReturning(String name) {
    return signaturesByName.getOrDefault(name, List.of()).stream()
        .anyMatch(signature -> signature.kind() == FunctionSignature.Kind.TABLE);
  }

  /** Returns the best overload, or fails with 42883 or 42725. */
  public Overload resolveOverload(String name, List<DataType> argumentTypes, int position) {
    List<DataType> types = argumentTypes.stream().map(TypeRules::getBaseType).toList();
    List<Overload> candidates =
        signaturesByName.getOrDefault(name, List.of()).stream()
            .map(signature -> bindSignature(signature, argumentTypes))
            .filter(Objects::nonNull)
            .toList();
    if (candidates.isEmpty()) {
      if (UnsupportedFunctions.containsCall(name, types)
          || (!hasFunction(name) && UnsupportedFunctions.containsName(name))) {
        throw createError(
            SqlState.FEATURE_NOT_SUPPORTED,
            describeCall(name, types, "is not supported"),
            position);
      }
      throw createUndefinedError(name, types, position);
    }
    List<Overload> best =
        keepBestCandidates(candidates, types, FunctionSignature.isOperatorName(name));
    if (best.size() > 1) {
      throw createError(
              SqlState.AMBIGUOUS_FUNCTION, describeCall(name, types, "is not unique"), position)
          .withField(ErrorField.HINT, "You might need to add explicit type casts.");
    }
    if (best.getFirst().resultType().getScalarType().kind() == TypeKind.ARRAY) {
      throw AnalysisErrors.createUnsupported("a multidimensional array", position);
    }
    return best.getFirst();
  }

  public static DatabaseException createUndefinedError(
      String name, List<DataType> types, int position) {
    String hint =
        "No %s matches the given name and argument types. You might need to add explicit type casts."
            .formatted(FunctionSignature.isOperatorName(name) ? "operator" : "function");
    return createError(
            SqlState.UNDEFINED_FUNCTION, describeCall(name, types, "does not exist"), position)
        .withField(ErrorField.HINT, hint);
  }

  private static String describeCall(String name, List<DataType> types, String problem) {
    List<String> typeNames =
        types.stream().map(type -> TypeRules.getBaseType(type).toString()).toList();
    if (!FunctionSignature.isOperatorName(name) || types.isEmpty()) {
      return "function %s(%s) %s".formatted(name, String.join(", ", typeNames), problem);
    }
    String leftOperand = types.size() > 1 ? typeNames.getFirst() + " " : "";
    return "operator %s: %s%s %s".formatted(problem, leftOperand, name, typeNames.getLast());
  }

  /** Returns null unless {@code signature} accepts arguments of {@code types} implicitly. */
  private static @Nullable Overload bindSignature(
      FunctionSignature signature, List<DataType> types) {
    int declaredCount = signature.argumentTypes().size();
    if (signature.isVariadic() ? types.size() < declaredCount : types.size() != declaredCount) {
      return null;
    }
    boolean sharesElementType =
        isPolymorphic(signature.resultType())
            || signature.argumentTypes().contains(DataType.createArray(DataType.UNKNOWN));
    DataType elementType = sharesElementType ? findElementType(signature, types) : DataType.UNKNOWN;
    if (elementType == null) {
      return null;
    }
    List<DataType> boundTypes = new ArrayList<>();
    for (int index = 0; index < types.size(); index++) {
      DataType bound = substituteElementType(getDeclaredType(signature, index), elementType);
      if (!TypeRules.isUnknown(bound)
          && !TypeRules.canCast(types.get(index), bound, CastContext.IMPLICIT)) {
        return null;
      }
      boolean readsPadding =
          index == 0
              && types.getFirst().kind() == TypeKind.CHAR
              && PADDING_READERS.contains(signature.name());
      boundTypes.add(readsPadding ? DataType.PADDED_CHAR : bound);
    }
    return new Overload(
        signature, boundTypes, substituteElementType(signature.resultType(), elementType));
  }

  private static @Nullable DataType findElementType(
      FunctionSignature signature, List<DataType> types) {
    DataType common = null;
    for (int index = 0; index < types.size(); index++) {
      DataType declared = getDeclaredType(signature, index);
      DataType actual = types.get(index);
      if (isPolymorphic(declared)) {
        DataType element =
            TypeRules.isUnknown(declared) || TypeRules.isUnknown(actual)
                ? actual
                : actual.elementType();
        common =
            element == null || common == null ? element : TypeRules.findCommonType(common, element);
        if (common == null) {
          return null;
        }
      }
    }
    if (common != null && common.getScalarType().kind() != TypeKind.CHAR) {
      common = TypeRules.getBaseType(common);
    }
    // PostgreSQL has min and max for text, but not for varchar.
    boolean isTextOnly =
        signature.kind() == FunctionSignature.Kind.AGGREGATE
            && TypeRules.isUnknown(signature.resultType());
    boolean becomesText =
        common != null
            && (TypeRules.isUnknown(common) || (isTextOnly && common.kind() == TypeKind.VARCHAR));
    return becomesText ? DataType.TEXT : common;
  }

  private static DataType getDeclaredType(FunctionSignature signature, int argumentIndex) {
    List<DataType> declaredTypes = signature.argumentTypes();
    return declaredTypes.get(Math.min(argumentIndex, declaredTypes.size() - 1));
  }

  private static boolean isPolymorphic(DataType declared) {
    return TypeRules.isUnknown(declared.getScalarType());
  }

  private static DataType substituteElementType(DataType declared, DataType elementType) {
    if (!isPolymorphic(declared)) {
      return declared;
    }
    return TypeRules.isUnknown(declared) ? elementType : DataType.createArray(elementType);
  }

  private static List<Overload> keepBestCandidates(
      List<Overload> candidates, List<DataType> types, boolean isOperator) {
    List<DataType> assumedTypes = assumeKnownType(types);
    List<Overload> best = candidates;
    if (isOperator) {
      best =
          keepMatching(best, overload -> overload.signature().argumentTypes().equals(assumedTypes));
    }
    best = keepMostMatches(best, types, DataType::equals);
    best = keepMostMatches(best, types, OverloadResolver::isExactOrPreferred);
    for (int index = 0; index < types.size(); index++) {
      if (TypeRules.isUnknown(types.get(index))) {
        best = keepBestForUnknown(best, index);
      }
    }
    best =
        keepMatching(best, overload -> bindSignature(overload.signature(), assumedTypes) != null);
    return keepMatching(best, overload -> !overload.signature().isVariadic());
  }

  /** If all known types are the same, gives that type to the unknown arguments too. */
  private static List<DataType> assumeKnownType(List<DataType> types) {
    List<DataType> known =
        types.stream().filter(type -> !TypeRules.isUnknown(type)).distinct().toList();
    return known.size() == 1 ? Collections.nCopies(types.size(), known.getFirst()) : types;
  }

  private static boolean isExactOrPreferred(DataType actual, DataType declared) {
    return actual.equals(declared)
        || (TypeRules.isPreferred(declared)
            && TypeRules.getCategory(declared) == TypeRules.getCategory(actual));
  }

  private static List<Overload> keepMostMatches(
      List<Overload> candidates, List<DataType> types, BiPredicate<DataType, DataType> isMatch) {
    TreeMap<Integer, List<Overload>> byMatchCount = new TreeMap<>();
    for (Overload candidate : candidates) {
      int matchCount = 0;
      for (int index = 0; index < types.size(); index++) {
        DataType actual = types.get(index);
        if (!TypeRules.isUnknown(actual)
            && isMatch.test(actual, getDeclaredType(candidate.signature(), index))) {
          matchCount++;
        }
      }
      byMatchCount.computeIfAbsent(matchCount, _ -> new ArrayList<>()).add(candidate);
    }
    return byMatchCount.lastEntry().getValue();
  }

  /** Favors strings for an untyped argument, and then the preferred type of the only category. */
  private static List<Overload> keepBestForUnknown(List<Overload> candidates, int argumentIndex) {
    Function<Overload, DataType> getType =
        overload -> getDeclaredType(overload.signature(), argumentIndex);
    Function<Overload, Category> getCategory = getType.andThen(TypeRules::getCategory);
    List<Overload> best =
        keepMatching(candidates, overload -> getCategory.apply(overload) == Category.STRING);
    if (best.stream().map(getCategory).distinct().count() > 1) {
      return best;
    }
    return keepMatching(best, overload -> TypeRules.isPreferred(getType.apply(overload)));
  }

  /** Returns the candidates that satisfy {@code condition}, or all of them if none does. */
  private static List<Overload> keepMatching(
      List<Overload> candidates, Predicate<Overload> condition) {
    List<Overload> matching = candidates.stream().filter(condition).toList();
    return matching.isEmpty() ? candidates : matching;
  }
}

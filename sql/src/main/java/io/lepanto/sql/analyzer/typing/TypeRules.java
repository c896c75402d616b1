package io.lepanto.sql.analyzer.typing;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's type categories, cast contexts and choice of a common type. */
public final class TypeRules {
  /** The contexts in which a cast applies. Each also permits the casts of the earlier ones. */
  public enum CastContext {
    IMPLICIT,
    ASSIGNMENT,
    EXPLICIT
  }

  /**
   * A group of types. Its members are listed so that each but time casts implicitly to the later
   * ones.
   */
  public enum Category {
    NUMBER(
        TypeKind.SMALLINT,
        TypeKind.INTEGER,
        TypeKind.BIGINT,
        TypeKind.NUMERIC,
        TypeKind.REAL,
        TypeKind.DOUBLE),
    STRING(TypeKind.CODE, TypeKind.NAME, TypeKind.CHAR, TypeKind.VARCHAR, TypeKind.TEXT),
    DATETIME(TypeKind.TIME, TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ),
    BOOLEAN(TypeKind.BOOLEAN),
    TIMESPAN(TypeKind.INTERVAL),
    OTHER;

    @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
    private final List<TypeKind> kinds;

    Category(TypeKind... kinds) {
      this.kinds = List.of(kinds);
    }
  }

  /** The casts, by source and target, that do not follow from the categories. */
  private static final Map<List<TypeKind>, CastContext> LISTED_CASTS =
      Map.of(
          List.of(TypeKind.TIME, TypeKind.INTERVAL), CastContext.IMPLICIT,
          List.of(TypeKind.INTERVAL, TypeKind.TIME), CastContext.ASSIGNMENT,
          List.of(TypeKind.TIMESTAMP, TypeKind.TIME), CastContext.ASSIGNMENT,
          List.of(TypeKind.TIMESTAMPTZ, TypeKind.TIME), CastContext.ASSIGNMENT,
          List.of(TypeKind.JSON, TypeKind.JSONB), CastContext.ASSIGNMENT,
          List.of(TypeKind.JSONB, TypeKind.JSON), CastContext.ASSIGNMENT,
          List.of(TypeKind.JSONB, TypeKind.BOOLEAN), CastContext.EXPLICIT);

  private TypeRules() {}

  public static boolean isUnknown(DataType type) {
    return type.kind() == TypeKind.UNKNOWN;
  }

  public static boolean isInteger(DataType type) {
    return type.kind() == TypeKind.SMALLINT
        || type.kind() == TypeKind.INTEGER
        || type.kind() == TypeKind.BIGINT;
  }

  private static boolean isObjectId(DataType type) {
    return type.kind() == TypeKind.OID || type.kind().isObjectReference();
  }

  private static boolean isCatalogString(DataType type) {
    return type.kind() == TypeKind.NAME || type.kind() == TypeKind.CODE;
  }

  public static Category getCategory(DataType type) {
    for (Category category : Category.values()) {
      if (category.kinds.contains(type.kind())) {
        return category;
      }
    }
    return Category.OTHER;
  }

  /** Returns whether overload resolution favors {@code type} within its category. */
  static boolean isPreferred(DataType type) {
    Category category = getCategory(type);
    return category != Category.OTHER && category.kinds.getLast() == type.kind();
  }

  /** Returns {@code type} without its length, precision and scale. */
  public static DataType getBaseType(DataType type) {
    DataType elementType = type.elementType();
    return elementType == null
        ? DataType.of(type.kind())
        : DataType.createArray(getBaseType(elementType));
  }

  public static boolean canCast(DataType source, DataType target, CastContext context) {
    CastContext required = findCastContext(source, target);
    return required != null && required.compareTo(context) <= 0;
  }

  private static @Nullable CastContext findCastContext(DataType source, DataType target) {
    if (source.elementType() != null && target.elementType() != null) {
      return findCastContext(source.elementType(), target.elementType());
    }
    if (isUnknown(source) || source.kind() == target.kind()) {
      return CastContext.IMPLICIT;
    }
    if (isObjectId(target)
        && (isObjectId(source)
            || isInteger(source)
            || (target.kind() == TypeKind.REGCLASS && getCategory(source) == Category.STRING))) {
      return CastContext.IMPLICIT;
    }
    if ((isObjectId(source) && isInteger(target) && target.kind() != TypeKind.SMALLINT)
        || isCatalogString(target)) {
      return CastContext.ASSIGNMENT;
    }
    Category sourceCategory = getCategory(source);
    Category targetCategory = getCategory(target);
    CastContext listed = LISTED_CASTS.get(List.of(source.kind(), target.kind()));
    if (listed != null) {
      return listed;
    } else if (source.kind() == TypeKind.JSONB && targetCategory == Category.NUMBER) {
      return CastContext.EXPLICIT;
    }
    boolean hasTime = source.kind() == TypeKind.TIME || target.kind() == TypeKind.TIME;
    if (sourceCategory == targetCategory && sourceCategory != Category.OTHER && !hasTime) {
      boolean isImplicit = sourceCategory == Category.STRING || isWider(target, source);
      return isImplicit ? CastContext.IMPLICIT : CastContext.ASSIGNMENT;
    }
    if (targetCategory == Category.STRING) {
      return CastContext.ASSIGNMENT;
    }
    boolean isExplicit =
        sourceCategory == Category.STRING
            || Set.of(source.kind(), target.kind())
                .equals(Set.of(TypeKind.BOOLEAN, TypeKind.INTEGER));
    return isExplicit ? CastContext.EXPLICIT : null;
  }

  private static boolean isWider(DataType first, DataType second) {
    List<TypeKind> kinds = getCategory(first).kinds;
    return kinds.indexOf(first.kind()) > kinds.indexOf(second.kind());
  }

  /**
   * Returns the type to which both convert implicitly, or null if there is none. It keeps modifiers
   * only if both have the same, and it is unknown only if both are.
   */
  public static @Nullable DataType findCommonType(DataType first, DataType second) {
    if (first.equals(second)) {
      return first;
    }
    if (!isUnknown(first) && canCast(second, first, CastContext.IMPLICIT)) {
      return getUnconstrainedType(first);
    }
    return canCast(first, second, CastContext.IMPLICIT) ? getUnconstrainedType(second) : null;
  }

  /** Like {@link #getBaseType}, but returns a type in which char(n) keeps its padding. */
  public static DataType getUnconstrainedType(DataType type) {
    DataType elementType = type.elementType();
    if (elementType != null) {
      return DataType.createArray(getUnconstrainedType(elementType));
    }
    return type.kind() == TypeKind.CHAR ? DataType.PADDED_CHAR : getBaseType(type);
  }

  /** Returns the type in which a comparison of the two types takes place, or null if none. */
  public static @Nullable DataType findComparisonType(DataType left, DataType right) {
    DataType common = findCommonType(left, right);
    if (common == null || isUnknown(common)) {
      return common == null ? null : DataType.TEXT;
    }
    if (common.getScalarType().kind() == TypeKind.JSON) {
      return null;
    }
    if (isObjectId(common)) {
      return DataType.OID;
    }
    if (getCategory(common) == Category.STRING) {
      List<TypeKind> kinds = List.of(left.kind(), right.kind());
      boolean ignoresPadding = kinds.contains(TypeKind.CHAR) && !kinds.contains(TypeKind.TEXT);
      return ignoresPadding ? DataType.of(TypeKind.CHAR) : DataType.TEXT;
    }
    boolean mixesReal =
        common.kind() == TypeKind.REAL
            && left.kind() != right.kind()
            && !isUnknown(left)
            && !isUnknown(right);
    return mixesReal ? DataType.DOUBLE : getBaseType(common);
  }

  /** Returns whether values of {@code type} compare as {@code comparisonType} without a cast. */
  static boolean isComparableAs(DataType type, DataType comparisonType) {
    if (type.elementType() != null && comparisonType.elementType() != null) {
      return isComparableAs(type.elementType(), comparisonType.elementType());
    }
    return (type.kind() == comparisonType.kind() && !type.containsPadding())
        || (isInteger(type) && (isInteger(comparisonType) || comparisonType.kind() == TypeKind.OID))
        || ((type.kind() == TypeKind.VARCHAR || isCatalogString(type))
            && comparisonType.kind() == TypeKind.TEXT);
  }
}

package io.lepanto.sql.plan;

import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;

/** Tells which types can be keys, which are hashed and sorted as they are represented. */
public final class KeyTypes {
  private KeyTypes() {}

  /** Returns whether equal values of {@code type} have representations that compare as equal. */
  public static boolean isCanonical(DataType type) {
    DataType elementType = type.elementType();
    return elementType == null
        ? type.kind() != TypeKind.INTERVAL && !type.containsPadding()
        : isCanonical(elementType) && elementType.kind() != TypeKind.NUMERIC;
  }
}

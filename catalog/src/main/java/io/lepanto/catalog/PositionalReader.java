package io.lepanto.catalog;

import static java.util.Map.entry;

import io.lepanto.common.codec.BinaryReader;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.sql.catalog.IndexDescriptor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads catalog formats 1 and 2, which have no tags: components follow in a fixed order, a presence
 * byte precedes each reference, and an enum constant or a subtype is an index.
 */
record PositionalReader(int formatVersion, BinaryReader reader) {
  /**
   * The components, constants or subtypes that each type had. This table never changes, except that
   * {@code name=CONSTANT} gives a later component another value than zero, null or empty.
   */
  private static final Map<String, String> LAYOUTS =
      Map.ofEntries(
          entry("Relation", "TableDescriptor ViewDescriptor"),
          entry(
              "TableDescriptor",
              "name version schema columns primaryKeyName checks indexes isIndex"),
          entry("TableSchema", "tableId columns keyColumns distributionColumns"),
          entry("ColumnSchema", "representation missingValue"),
          entry("Representation", "LONG DECIMAL BYTES"),
          entry("ColumnDescriptor", "name type isNullable defaultSql isHidden"),
          entry("DataType", "kind precision scale elementType"),
          entry(
              "TypeKind",
              "UNKNOWN BOOLEAN SMALLINT INTEGER BIGINT NUMERIC REAL DOUBLE TEXT VARCHAR CHAR BYTEA"
                  + " UUID DATE TIMESTAMP TIMESTAMPTZ INTERVAL ARRAY"),
          entry("CheckConstraint", "name conditionSql validity=VALID"),
          entry("IndexDescriptor1", "columns table kind=CONSTRAINT"),
          entry("IndexDescriptor2", "kind columns includedColumns storedColumns isValid table"),
          entry("Kind", "CONSTRAINT UNIQUE NON_UNIQUE"),
          entry("ViewDescriptor", "name version columns querySql dependencies"),
          entry("Dependency", "relationName columnCount usedColumns"),
          entry("SecurityEntry", "RoleDescriptor AccessList RoleSettings"),
          entry("RoleDescriptor", "id name version isSuperuser canLogin verifier groupIds"),
          entry("AccessList", "relationName version ownerId grants"),
          entry("Grant", "granteeId privilege columnIndex"),
          entry("Privilege", "INSERT SELECT UPDATE DELETE TRUNCATE REFERENCES TRIGGER CREATE"),
          entry("RoleSettings", "roleName version connectionLimit values"));

  Object readValue(Class<?> type) {
    String layout =
        LAYOUTS.getOrDefault(
            type.getSimpleName() + formatVersion, LAYOUTS.get(type.getSimpleName()));
    if (layout == null) {
      return RecordCodec.of(type).read(reader);
    }
    List<String> names = List.of(layout.split(" "));
    if (type.isRecord()) {
      return readRecord(type, names);
    }
    String name = names.get(reader.readVarInt());
    return type.isEnum()
        ? findConstant(type, name)
        : readValue(findMember(type.getPermittedSubclasses(), Class::getSimpleName, name));
  }

  private Object readRecord(Class<?> type, List<String> items) {
    Map<String, @Nullable Object> values = new HashMap<>();
    for (String item : items) {
      String[] parts = item.split("=", -1);
      RecordComponent component =
          findMember(type.getRecordComponents(), RecordComponent::getName, parts[0]);
      values.put(
          parts[0],
          parts.length == 1
              ? readField(component.getGenericType())
              : findConstant(component.getType(), parts[1]));
    }
    if (type == IndexDescriptor.class && formatVersion == 1) {
      values.put("storedColumns", values.get("columns"));
      values.put("isValid", true);
    }
    return RecordCodec.createRecord(type, values);
  }

  private @Nullable Object readField(Type type) {
    if (type instanceof Class<?> plain) {
      return plain.isPrimitive() || reader.readBoolean() ? readValue(plain) : null;
    }
    reader.readBoolean(); // No stored collection is null.
    Type[] arguments = ((ParameterizedType) type).getActualTypeArguments();
    List<@Nullable Object> list = new ArrayList<>();
    Map<@Nullable Object, @Nullable Object> map = new HashMap<>();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      list.add(readField(arguments[0]));
      if (arguments.length == 2) {
        map.put(list.getLast(), readField(arguments[1]));
      }
    }
    return arguments.length == 1 ? list : map;
  }

  private static Object findConstant(Class<?> type, String name) {
    return findMember(type.getEnumConstants(), constant -> ((Enum<?>) constant).name(), name);
  }

  private static <T> T findMember(T[] members, Function<T, String> getName, String name) {
    return Arrays.stream(members)
        .filter(member -> getName.apply(member).equals(name))
        .findFirst()
        .orElseThrow();
  }
}

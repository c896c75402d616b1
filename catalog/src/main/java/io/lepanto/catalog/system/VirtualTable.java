package io.lepanto.catalog.system;

import io.lepanto.common.format.ArrayValues;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.Values;
import io.lepanto.common.vector.RowBatch;
import io.lepanto.operator.BatchConsumer;
import io.lepanto.operator.RowSource;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A system table with one row for each object of type {@code T}, and an accessor per column. */
record VirtualTable<T>(
    SystemTable relation,
    Function<DatabaseState, Stream<T>> lister,
    List<BiFunction<DatabaseState, T, @Nullable Object>> accessors) {
  /** Begins a table of pg_catalog whose rows come from the relations. */
  static <T> Builder<T> defineObjectTable(String name, Function<CatalogObjects, Stream<T>> lister) {
    return defineTable(name, state -> lister.apply(state.getObjects()));
  }

  /** Begins a table of pg_catalog. */
  static <T> Builder<T> defineTable(String name, Function<DatabaseState, Stream<T>> lister) {
    return new Builder<>(Catalog.SYSTEM_SCHEMA, name, lister);
  }

  RowSource createSource(DatabaseState state) {
    return consumers -> {
      BatchConsumer consumer = consumers.get();
      lister
          .apply(state)
          .gather(Gatherers.windowFixed(RowBatch.TARGET_ROW_COUNT))
          .forEach(objects -> consumer.accept(createBatch(state, objects)));
      consumer.finish();
    };
  }

  private RowBatch createBatch(DatabaseState state, List<T> objects) {
    RowBatch batch =
        RowBatch.create(
            relation.columns().stream().map(column -> column.type().getRepresentation()).toList());
    for (T object : objects) {
      batch.appendValues(
          accessors.stream().map(accessor -> convertValue(accessor.apply(state, object))).toList());
    }
    return batch;
  }

  /** Converts a string, boolean, number or list of those to its scalar. */
  private static @Nullable Object convertValue(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case String text -> ByteString.encodeUtf8(text);
      case Boolean flag -> flag ? 1L : 0L;
      case Double number -> Values.encodeDouble(number);
      case Number number -> number.longValue();
      case List<?> elements ->
          ArrayValues.encode(elements.stream().map(VirtualTable::convertValue).toList());
      default -> throw new IllegalArgumentException("not a catalog value: " + value);
    };
  }

  /** Declares a table column by column. */
  static final class Builder<T> {
    private final String schema;
    private final String tableName;
    private final Function<DatabaseState, Stream<T>> lister;
    private final List<ColumnDescriptor> columns = new ArrayList<>();
    private final List<BiFunction<DatabaseState, T, @Nullable Object>> accessors =
        new ArrayList<>();

    Builder(String schema, String tableName, Function<DatabaseState, Stream<T>> lister) {
      this.schema = schema;
      this.tableName = tableName;
      this.lister = lister;
    }

    /** Adds a column with {@code accessor} for each of the space-separated {@code names}. */
    Builder<T> addColumns(DataType type, String names, Function<T, @Nullable Object> accessor) {
      return addStateColumns(type, names, (_, object) -> accessor.apply(object));
    }

    /** Adds columns whose values depend on more than the row's object. */
    Builder<T> addStateColumns(
        DataType type, String names, BiFunction<DatabaseState, T, @Nullable Object> accessor) {
      Stream.of(names.split(" "))
          .filter(name -> !name.isEmpty())
          .forEach(
              name -> {
                columns.add(new ColumnDescriptor(name, type, true, null, false));
                accessors.add(accessor);
              });
      return this;
    }

    Builder<T> addText(String names, Function<T, @Nullable Object> accessor) {
      return addColumns(DataType.TEXT, names, accessor);
    }

    Builder<T> addOid(String names, Function<T, @Nullable Object> accessor) {
      return addColumns(DataType.OID, names, accessor);
    }

    /**
     * Adds the columns oid and tableoid, which together identify an object in the whole catalog.
     */
    Builder<T> addRowOid(Function<T, @Nullable Object> accessor) {
      return addOid("oid", accessor)
          .addOid("tableoid", _ -> CatalogObjects.getSystemTableOid(tableName));
    }

    Builder<T> addName(String names, Function<T, @Nullable Object> accessor) {
      return addColumns(DataType.NAME, names, accessor);
    }

    Builder<T> addCode(String names, Function<T, @Nullable Object> accessor) {
      return addColumns(DataType.of(TypeKind.CODE), names, accessor);
    }

    Builder<T> addTextArray(String names, Function<T, @Nullable Object> accessor) {
      return addColumns(DataType.createArray(DataType.TEXT), names, accessor);
    }

    Builder<T> addInteger(String names, Function<T, @Nullable Object> accessor) {
      return addColumns(DataType.INTEGER, names, accessor);
    }

    Builder<T> addBigint(String names, Function<T, @Nullable Object> accessor) {
      return addColumns(DataType.BIGINT, names, accessor);
    }

    Builder<T> addDouble(String names, Function<T, @Nullable Object> accessor) {
      return addColumns(DataType.DOUBLE, names, accessor);
    }

    Builder<T> addSmallint(String names, Function<T, @Nullable Object> accessor) {
      return addColumns(DataType.SMALLINT, names, accessor);
    }

    Builder<T> addBoolean(String names, Function<T, @Nullable Object> accessor) {
      return addColumns(DataType.BOOLEAN, names, accessor);
    }

    VirtualTable<T> build() {
      SystemTable relation = new SystemTable(schema, tableName, List.copyOf(columns));
      return new VirtualTable<>(relation, lister, List.copyOf(accessors));
    }
  }
}

package io.lepanto.catalog.system;

import io.lepanto.catalog.system.DatabaseState.Attribute;
import io.lepanto.catalog.system.DatabaseState.ClassEntry;
import io.lepanto.catalog.system.DatabaseState.Constraint;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.TypeOids;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.ViewDescriptor;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The most used tables and columns of the SQL standard's information_schema. */
final class InformationSchemaTables {
  private record KeyColumn(Constraint key, int keyIndex) {}

  private InformationSchemaTables() {}

  static Stream<VirtualTable<?>> defineTables() {
    return Stream.<VirtualTable.Builder<?>>of(
            defineTable(
                    "schemata", "catalog_name", _ -> DatabaseState.NAMESPACE_OIDS.keySet().stream())
                .addText("schema_name", name -> name),
            defineTable(
                    "tables",
                    "table_catalog",
                    state -> state.listClasses().filter(entry -> entry.relation() != null))
                .addText("table_schema", ClassEntry::schema)
                .addText("table_name", ClassEntry::name)
                .addText("table_type", entry -> entry.findTable() == null ? "VIEW" : "BASE TABLE"),
            defineTable("views", "table_catalog", DatabaseState::listViews)
                .addText("table_schema", _ -> Catalog.USER_SCHEMA)
                .addText("table_name", ViewDescriptor::name)
                .addText("view_definition", ViewDescriptor::querySql),
            defineColumns(),
            defineConstraintTable("table_constraints", DatabaseState::listConstraints, key -> key)
                .addText("constraint_type", Constraint::getTypeName),
            defineConstraintTable(
                    "key_column_usage", InformationSchemaTables::listKeyColumns, KeyColumn::key)
                .addText("column_name", use -> use.key().getColumns().get(use.keyIndex()).name())
                .addInteger("ordinal_position", use -> use.keyIndex() + 1))
        .map(VirtualTable.Builder::build);
  }

  private static VirtualTable.Builder<Attribute> defineColumns() {
    return defineTable(
            "columns",
            "table_catalog",
            state ->
                state
                    .listAttributes()
                    .filter(attribute -> attribute.owner().relation() != null)
                    .filter(attribute -> !attribute.column().isHidden()))
        .addText("table_schema", attribute -> attribute.owner().schema())
        .addText("table_name", attribute -> attribute.owner().name())
        .addText("column_name", attribute -> attribute.column().name())
        .addInteger("ordinal_position", Attribute::number)
        .addText("column_default", attribute -> attribute.column().defaultSql())
        .addText("is_nullable", attribute -> attribute.column().isNullable() ? "YES" : "NO")
        .addText("data_type", attribute -> getStandardName(attribute.column().type()))
        .addInteger("character_maximum_length", attribute -> getLength(attribute.column().type()))
        .addInteger("numeric_precision", attribute -> getPrecision(attribute.column().type()))
        .addInteger("numeric_scale", attribute -> getScale(attribute.column().type()))
        .addText("udt_name", attribute -> TypeOids.getCatalogName(attribute.column().type()));
  }

  private static <T> VirtualTable.Builder<T> defineConstraintTable(
      String name, Function<DatabaseState, Stream<T>> lister, Function<T, Constraint> constraint) {
    return defineTable(name, "constraint_catalog table_catalog", lister)
        .addText("constraint_schema table_schema", _ -> Catalog.USER_SCHEMA)
        .addText("constraint_name", row -> constraint.apply(row).name())
        .addText("table_name", row -> constraint.apply(row).table().name());
  }

  private static <T> VirtualTable.Builder<T> defineTable(
      String name, String catalogColumns, Function<DatabaseState, Stream<T>> lister) {
    return new VirtualTable.Builder<>("information_schema", name, lister)
        .addText(catalogColumns, _ -> DatabaseState.OWNER_NAME);
  }

  private static Stream<KeyColumn> listKeyColumns(DatabaseState state) {
    return state
        .listKeys()
        .flatMap(
            key ->
                IntStream.range(0, key.columnIndexes().size())
                    .mapToObj(keyIndex -> new KeyColumn(key, keyIndex)));
  }

  private static String getStandardName(DataType type) {
    return type.kind() == TypeKind.ARRAY ? "ARRAY" : type.kind().getSqlName();
  }

  private static @Nullable Integer getLength(DataType type) {
    boolean hasLength = type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.CHAR;
    return hasLength ? findModifier(type.precision()) : null;
  }

  /** Integers and floats report their precision in bits. */
  private static @Nullable Integer getPrecision(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> Byte.SIZE * TypeOids.getLength(type);
      case REAL -> Float.PRECISION;
      case DOUBLE -> Double.PRECISION;
      case NUMERIC -> findModifier(type.precision());
      default -> null;
    };
  }

  private static @Nullable Integer getScale(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> 0;
      case NUMERIC -> findModifier(type.scale());
      default -> null;
    };
  }

  private static @Nullable Integer findModifier(int modifier) {
    return modifier == DataType.UNSPECIFIED ? null : modifier;
  }
}

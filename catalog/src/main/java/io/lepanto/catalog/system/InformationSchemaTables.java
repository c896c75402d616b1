package io.lepanto.catalog.system;

import io.lepanto.catalog.system.ClassEntry.Kind;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.TypeOids;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.TableProperties;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The most used tables and columns of the SQL standard's information_schema. */
final class InformationSchemaTables {
  private static final int MAX_SECOND_DIGITS = 6;

  private record ColumnUse(ConstraintEntry constraint, Attribute column) {
    int getKeyIndex() {
      return constraint.columnIndexes().indexOf(column.columnIndex());
    }

    @Nullable Integer findReferencedPosition() {
      ForeignKey key = constraint.foreignKey();
      return key == null
          ? null
          : 1 + constraint.getIndex().keyColumns().indexOf(key.parentColumns().get(getKeyIndex()));
    }
  }

  private InformationSchemaTables() {}

  static List<VirtualTable.Builder<?>> defineTables() {
    return List.of(
        defineTable("schemata", "catalog_name", CatalogObjects::listNamespaces)
            .addText("schema_name", Namespace::name),
        defineRelationTable("tables", InformationSchemaTables::listTablesAndViews, entry -> entry)
            .addText(
                "table_type",
                entry ->
                    entry.getNamespace().isTemporary()
                        ? "LOCAL TEMPORARY"
                        : entry.kind() == Kind.VIEW ? "VIEW" : "BASE TABLE"),
        defineRelationTable("views", CatalogObjects::listRules, CatalogObjects.RuleEntry::entry)
            .addStateColumns(DataType.TEXT, "view_definition", RelationTables::formatView),
        defineColumns(),
        defineSequences(),
        addConstraintName(
                defineRelationTable(
                    "table_constraints", CatalogObjects::listConstraints, ConstraintEntry::table),
                key -> key)
            .addText("constraint_type", ConstraintEntry::getTypeName)
            .addText("is_deferrable initially_deferred", _ -> "NO"),
        defineConstraintTable("check_constraints", ConstraintEntry::isCheck)
            .addText("check_clause", check -> check.definition().substring("CHECK ".length())),
        defineConstraintTable("referential_constraints", key -> key.foreignKey() != null)
            .addText("unique_constraint_catalog", _ -> DatabaseState.DATABASE_NAME)
            .addText("unique_constraint_schema", key -> key.getIndex().table().getSchemaName())
            .addText("unique_constraint_name", key -> key.getIndex().entry().name())
            .addText("match_option", _ -> "NONE")
            .addText("update_rule", key -> key.getForeignKey().onUpdate().formatSql())
            .addText("delete_rule", key -> key.getForeignKey().onDelete().formatSql()),
        defineUsageTable(
                "key_column_usage", key -> key.isCheck() ? Stream.empty() : key.listColumns())
            .addInteger("ordinal_position", use -> use.getKeyIndex() + 1)
            .addInteger("position_in_unique_constraint", ColumnUse::findReferencedPosition),
        defineUsageTable("constraint_column_usage", ConstraintEntry::listReferencedColumns));
  }

  private static VirtualTable.Builder<?> defineColumns() {
    return defineRelationTable(
            "columns",
            objects ->
                listTablesAndViews(objects)
                    .flatMap(ClassEntry::listAttributes)
                    .filter(Attribute::isVisible),
            Attribute::owner)
        .addText("column_name", Attribute::getName)
        .addInteger("ordinal_position", Attribute::getNumber)
        .addStateColumns(DataType.TEXT, "column_default", RelationTables::findDefault)
        .addText("is_nullable", column -> formatFlag(column.getColumn().isNullable()))
        .addText("data_type", column -> getStandardName(column.getType()))
        .addInteger("character_maximum_length", column -> getLength(column.getType()))
        .addInteger("numeric_precision", column -> getPrecision(column.getType()))
        .addInteger("numeric_scale", column -> getScale(column.getType()))
        .addInteger("datetime_precision", column -> getSecondDigits(column.getType()))
        .addText("collation_name domain_schema domain_name generation_expression", _ -> null)
        .addText("udt_schema", _ -> Catalog.SYSTEM_SCHEMA)
        .addText("udt_name", column -> TypeOids.getCatalogName(column.getType()))
        .addText(
            "is_identity",
            column -> formatFlag(column.getIdentity() != TableProperties.Identity.NONE))
        .addText(
            "identity_generation",
            column ->
                column.getIdentity() == TableProperties.Identity.NONE
                    ? null
                    : column.getIdentity().name().replace('_', ' '))
        .addText("is_generated", _ -> "NEVER");
  }

  private static VirtualTable.Builder<?> defineSequences() {
    return defineTable(
            "sequences",
            "sequence_catalog",
            objects -> objects.listSequences().filter(sequence -> !sequence.isIdentity()))
        .addText("sequence_schema", sequence -> sequence.entry().getSchemaName())
        .addText("sequence_name", sequence -> sequence.entry().name())
        .addText("data_type", sequence -> getStandardName(sequence.parameters().type()))
        .addInteger("numeric_precision", sequence -> getPrecision(sequence.parameters().type()))
        .addInteger("numeric_scale", _ -> 0)
        .addText("start_value", sequence -> Long.toString(sequence.parameters().start()))
        .addText("minimum_value", sequence -> Long.toString(sequence.parameters().minValue()))
        .addText("maximum_value", sequence -> Long.toString(sequence.parameters().maxValue()))
        .addText("increment", sequence -> Long.toString(sequence.parameters().increment()))
        .addText("cycle_option", sequence -> formatFlag(sequence.parameters().cycles()));
  }

  private static VirtualTable.Builder<ColumnUse> defineUsageTable(
      String name, Function<ConstraintEntry, Stream<Attribute>> columnLister) {
    return addConstraintName(
            defineRelationTable(
                name,
                objects ->
                    objects
                        .listConstraints()
                        .flatMap(
                            key ->
                                columnLister.apply(key).map(column -> new ColumnUse(key, column))),
                use -> use.column().owner()),
            ColumnUse::constraint)
        .addText("column_name", use -> use.column().getName());
  }

  private static VirtualTable.Builder<ConstraintEntry> defineConstraintTable(
      String name, Predicate<ConstraintEntry> filter) {
    return addConstraintName(
        defineTable(name, "", objects -> objects.listConstraints().filter(filter)), key -> key);
  }

  private static <T> VirtualTable.Builder<T> addConstraintName(
      VirtualTable.Builder<T> table, Function<T, ConstraintEntry> constraint) {
    return table
        .addText("constraint_catalog", _ -> DatabaseState.DATABASE_NAME)
        .addText("constraint_schema", row -> constraint.apply(row).table().getSchemaName())
        .addText("constraint_name", row -> constraint.apply(row).name());
  }

  private static <T> VirtualTable.Builder<T> defineRelationTable(
      String name, Function<CatalogObjects, Stream<T>> lister, Function<T, ClassEntry> relation) {
    return defineTable(name, "table_catalog", lister)
        .addText("table_schema", row -> relation.apply(row).getSchemaName())
        .addText("table_name", row -> relation.apply(row).name());
  }

  private static <T> VirtualTable.Builder<T> defineTable(
      String name, String catalogColumn, Function<CatalogObjects, Stream<T>> lister) {
    return new VirtualTable.Builder<>(
            Namespace.INFORMATION.name(), name, state -> lister.apply(state.getObjects()))
        .addText(catalogColumn, _ -> DatabaseState.DATABASE_NAME);
  }

  private static Stream<ClassEntry> listTablesAndViews(CatalogObjects objects) {
    return objects
        .listClasses()
        .filter(entry -> entry.kind() == Kind.TABLE || entry.kind() == Kind.VIEW);
  }

  private static String formatFlag(boolean flag) {
    return flag ? "YES" : "NO";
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

  private static @Nullable Integer getSecondDigits(DataType type) {
    return switch (type.kind()) {
      case DATE -> 0;
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
          Objects.requireNonNullElse(findModifier(type.precision()), MAX_SECOND_DIGITS);
      default -> null;
    };
  }

  private static @Nullable Integer findModifier(int modifier) {
    return modifier == DataType.UNSPECIFIED ? null : modifier;
  }
}

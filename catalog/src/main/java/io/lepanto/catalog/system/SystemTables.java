package io.lepanto.catalog.system;

import io.lepanto.operator.RowSource;
import io.lepanto.sql.catalog.SystemTable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The read-only tables that describe the database as PostgreSQL's clients expect. */
public final class SystemTables {
  private static final Map<String, VirtualTable<?>> TABLES_BY_NAME =
      Stream.of(
              Stream.of(
                      RelationTables.defineTables(),
                      DatabaseTables.defineTables(),
                      BuiltInObjects.defineTables(),
                      RoleTables.defineTables(),
                      EmptyTables.defineTables(),
                      InformationSchemaTables.defineTables())
                  .flatMap(List::stream)
                  .<VirtualTable<?>>map(VirtualTable.Builder::build),
              MonitorTables.defineTables(),
              Stream.of(AuditTable.defineTable()))
          .<VirtualTable<?>>flatMap(tables -> tables)
          .collect(Collectors.toMap(table -> table.relation().getQualifiedName(), table -> table));

  private SystemTables() {}

  public static @Nullable SystemTable findTable(String schema, String name) {
    VirtualTable<?> table = TABLES_BY_NAME.get(schema + "." + name);
    return table == null ? null : table.relation();
  }

  static List<SystemTable> listTables() {
    return TABLES_BY_NAME.values().stream()
        .map(table -> table.relation())
        .filter(table -> !table.name().endsWith(SystemTable.FUNCTION_SUFFIX))
        .sorted(Comparator.comparing(SystemTable::getQualifiedName))
        .toList();
  }

  public static boolean hasTable(String qualifiedName) {
    return TABLES_BY_NAME.containsKey(qualifiedName);
  }

  /** Returns the rows of a system table. They can be produced any number of times. */
  public static RowSource createSource(String qualifiedName, SystemContext context) {
    return Objects.requireNonNull(TABLES_BY_NAME.get(qualifiedName))
        .createSource(context.getState());
  }
}

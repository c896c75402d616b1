package io.lepanto.catalog.system;

import io.lepanto.common.type.TypeOids;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.parser.Identifiers;
import java.util.HashMap;
import java.util.Map;

/**
 * What functions such as {@code pg_get_constraintdef} return for each object. Expressions run on
 * any node and cannot read a catalog, so these texts travel among the settings of a statement that
 * calls such a function, under the key {@code lepanto.KIND.OBJECT}.
 */
public final class ObjectDescriptions {
  private final Map<String, String> textsByKey = new HashMap<>();

  private ObjectDescriptions() {}

  public static Map<String, String> describeObjects(SystemContext context) {
    DatabaseState state = new DatabaseState(context);
    ObjectDescriptions descriptions = new ObjectDescriptions();
    state
        .listClasses()
        .forEach(
            entry -> descriptions.addName("regclass", entry.oid(), entry.schema(), entry.name()));
    DatabaseState.NAMESPACE_OIDS.forEach(
        (name, oid) -> descriptions.addName("regnamespace", oid, Catalog.SYSTEM_SCHEMA, name));
    DatabaseState.listTypes()
        .forEach(
            type -> {
              int oid = TypeOids.getOid(type);
              descriptions.addName(
                  "regtype", oid, Catalog.SYSTEM_SCHEMA, TypeOids.getCatalogName(type));
              descriptions.addText("regtype.name", oid, type.toString());
              descriptions.addText("regtype.id", type, Integer.toString(oid));
            });
    descriptions.addName(
        "regproc", PgCatalogTables.ARRAY_INPUT_OID, Catalog.SYSTEM_SCHEMA, "array_in");
    state
        .listViews()
        .forEach(view -> descriptions.addText("viewdef", view.version(), view.querySql()));
    state
        .policy()
        .listRoles()
        .forEach(role -> descriptions.addText("role", role.id(), role.name()));
    state
        .listConstraints()
        .forEach(
            constraint ->
                descriptions.addText(
                    "constraintdef", constraint.oid(), constraint.formatDefinition()));
    state.listIndexes().forEach(descriptions::addIndex);
    return descriptions.textsByKey;
  }

  private void addIndex(DatabaseState.IndexEntry index) {
    long oid = index.key().oid();
    addText("indexdef", oid + ".0", index.formatDefinition(true));
    addText("indexdef", oid + ".pretty", index.formatDefinition(false));
    int position = 1;
    for (var column : index.getColumns()) {
      addText("indexdef", oid + "." + position++, Identifiers.quoteIdentifier(column.name()));
    }
  }

  private void addName(String kind, long oid, String schema, String name) {
    boolean isVisible = schema.equals(Catalog.USER_SCHEMA) || schema.equals(Catalog.SYSTEM_SCHEMA);
    String prefix = isVisible ? "" : schema + ".";
    addText(kind + ".name", oid, prefix + Identifiers.quoteIdentifier(name));
    addText(kind + ".id", prefix + name, Long.toString(oid));
    addText(kind + ".id", schema + "." + name, Long.toString(oid));
  }

  private void addText(String kind, Object object, String text) {
    textsByKey.put("lepanto." + kind + "." + object, text);
  }
}

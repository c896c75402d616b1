package io.lepanto.catalog.system;

import static io.lepanto.sql.parser.Identifiers.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.lepanto.operator.function.CatalogProperty;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.security.AccessList;
import io.lepanto.sql.security.Principal;
import io.lepanto.sql.security.Privilege;
import io.lepanto.sql.security.RoleDescriptor;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Computes the texts of one {@link CatalogProperty} for all objects. */
public final class CatalogProperties {
  private final CatalogProperty property;
  private final DatabaseState state;
  private final Map<String, String> settings;

  private CatalogProperties(
      CatalogProperty property, DatabaseState state, Map<String, String> settings) {
    this.property = property;
    this.state = state;
    this.settings = settings;
  }

  public static void addToSettings(
      CatalogProperty property,
      List<Expression> readers,
      SystemContext context,
      Map<String, String> settings) {
    new CatalogProperties(property, context.getState(), settings)
        .addTexts(context.getState().getObjects(), readers);
  }

  private void addTexts(CatalogObjects objects, List<Expression> readers) {
    switch (property) {
      case CLASS_NAME -> objects.listClasses().forEach(this::addClassNames);
      case NAMESPACE_NAME ->
          objects
              .listNamespaces()
              .forEach(
                  schema -> addNames(schema.oid(), schema.name(), schema.name(), getAlias(schema)));
      case ROLE_NAME ->
          RoleTables.listRoles(state)
              .forEach(role -> addNames(role.id(), quoteIdentifier(role.name()), role.name()));
      case FUNCTION_NAME -> {
        addFunctionNames(BuiltInObjects.ARRAY_INPUT_OID, "array_in");
        BuiltInObjects.listFunctions()
            .forEach(function -> addFunctionNames(function.oid(), function.signature().name()));
      }
      case ROLE_GROUPS -> state.getPolicy().listRoles().forEach(this::addGroups);
      case GRANTS -> {
        objects.listClasses().forEach(this::addGrants);
        objects.listNamespaces().forEach(this::addGrants);
      }
      case COMMENT ->
          RelationTables.listComments(objects)
              .forEach(
                  comment ->
                      addText(
                          comment.address().oid() + "." + comment.address().columnNumber(),
                          requireNonNull(comment.text())));
      case IDENTITY -> addIdentities(objects);
      case INDEX_DEFINITION -> objects.listIndexes().forEach(this::addIndexDefinitions);
      case OWNED_SEQUENCE -> {
        objects
            .listAttributes()
            .filter(Attribute::isVisible)
            .forEach(column -> addOwnedSequence(column, ""));
        objects
            .listSequences()
            .filter(sequence -> sequence.owner() != null)
            .forEach(
                sequence ->
                    addOwnedSequence(
                        requireNonNull(sequence.owner()), sequence.entry().formatQualifiedName()));
      }
      case CONSTRAINT_DEFINITION ->
          objects.listConstraints().forEach(key -> addText(key.oid(), key.definition()));
      case VIEW_DEFINITION ->
          objects
              .listRules()
              .filter(
                  rule ->
                      readers.stream()
                          .anyMatch(reader -> mayReadObject(reader, rule.entry().oid())))
              .forEach(rule -> addText(rule.entry().oid(), RelationTables.formatView(state, rule)));
      case FUNCTION_ARGUMENTS ->
          BuiltInObjects.listFunctions()
              .forEach(function -> addText(function.oid(), function.formatArguments()));
      case FUNCTION_RESULT ->
          BuiltInObjects.listFunctions()
              .forEach(
                  function ->
                      addText(
                          function.oid(),
                          BuiltInObjects.FunctionEntry.formatType(
                              function.signature().resultType())));
      case SIZE -> addSizes(objects);
    }
  }

  /** Printing a view analyzes its query, and a dump asks for one view in each statement. */
  private static boolean mayReadObject(Expression reader, long oid) {
    return !(reader instanceof Expression.Call call
            && call.arguments().getFirst() instanceof Expression.Constant constant
            && constant.value() instanceof Long argument)
        || argument == oid;
  }

  private static String getAlias(Namespace schema) {
    return schema.isTemporary() ? TemporaryNames.SCHEMA_ALIAS : schema.name();
  }

  private void addClassNames(ClassEntry entry) {
    String qualifiedName = entry.getSchemaName() + "." + entry.name();
    addNames(
        entry.oid(),
        entry.formatName(),
        qualifiedName,
        getAlias(entry.getNamespace()) + "." + entry.name(),
        entry.isVisible() ? entry.name() : qualifiedName);
  }

  private void addFunctionNames(long oid, String name) {
    addNames(oid, name, name, Catalog.SYSTEM_SCHEMA + "." + name);
  }

  private void addNames(long oid, String displayName, String... acceptedNames) {
    addText(oid, displayName);
    for (String name : acceptedNames) {
      addText(quoteIdentifier(name), oid);
    }
  }

  private void addGroups(RoleDescriptor role) {
    addText(
        role.id(),
        role.isSuperuser()
            ? "*"
            : state.getPolicy().resolvePrincipal(role.id()).rolesById().keySet().stream()
                .map(Object::toString)
                .collect(Collectors.joining(" ")));
  }

  private void addGrants(ClassEntry entry) {
    addGrants(
        entry.oid(),
        entry.isUserDefined()
            ? state.getPolicy().listEffectiveGrants(entry.relation().name())
            : Stream.of(createPublicGrant(Privilege.SELECT)));
  }

  private void addGrants(Namespace schema) {
    addGrants(
        schema.oid(),
        Stream.concat(
            Stream.of(createPublicGrant(Privilege.USAGE)),
            schema.equals(Namespace.USER)
                ? state.getPolicy().listEffectiveGrants(AccessList.SCHEMA)
                : Stream.of(createPublicGrant(Privilege.CREATE))
                    .filter(_ -> schema.isTemporary())));
  }

  private void addGrants(long oid, Stream<AccessList.Grant> grants) {
    addText(
        oid,
        grants
            .map(grant -> grant.granteeId() + "=" + grant.privilege())
            .collect(Collectors.joining(" ")));
  }

  private static AccessList.Grant createPublicGrant(Privilege privilege) {
    return new AccessList.Grant(RoleDescriptor.PUBLIC_ID, privilege, AccessList.Grant.ALL_COLUMNS);
  }

  private void addIdentities(CatalogObjects objects) {
    objects
        .listNamespaces()
        .forEach(schema -> addIdentity(schema.oid(), "schema", "", schema.name(), schema.name()));
    objects
        .listClasses()
        .forEach(
            entry ->
                addIdentity(
                    entry.oid(),
                    entry.kind().name().toLowerCase(Locale.ROOT),
                    entry.getSchemaName(),
                    quoteIdentifier(entry.name()),
                    entry.formatQualifiedName()));
    objects
        .listConstraints()
        .forEach(
            key ->
                addIdentity(
                    key.oid(),
                    "table constraint",
                    key.table().getSchemaName(),
                    "",
                    quoteIdentifier(key.name()) + " on " + key.table().formatQualifiedName()));
    objects
        .listRules()
        .forEach(
            rule ->
                addIdentity(
                    rule.oid(),
                    "rule",
                    "",
                    "",
                    "\"_RETURN\" on " + rule.entry().formatQualifiedName()));
    objects
        .listDefaults()
        .forEach(
            entry ->
                addIdentity(
                    entry.oid(),
                    "default value",
                    "",
                    "",
                    "for %s.%s"
                        .formatted(
                            entry.attribute().owner().formatQualifiedName(),
                            quoteIdentifier(entry.attribute().getName()))));
  }

  /** Adds the text of a record of {@code fields}. */
  private void addIdentity(long oid, String... fields) {
    addText(
        oid + ".0",
        Stream.of(fields)
            .map(
                field ->
                    field.matches("[\\w.]*")
                        ? field
                        : '"' + field.replaceAll("[\"\\\\]", "$0$0") + '"')
            .collect(Collectors.joining(",", "(", ")")));
  }

  private void addIndexDefinitions(IndexEntry index) {
    long oid = index.entry().oid();
    addText(oid + ".0", index.formatDefinition(false));
    addText(oid + ".-1", index.formatDefinition(true));
    index
        .entry()
        .listAttributes()
        .forEach(
            column -> addText(oid + "." + column.getNumber(), quoteIdentifier(column.getName())));
  }

  private void addOwnedSequence(Attribute column, String sequenceName) {
    addText(column.owner().oid() + "." + column.getName(), sequenceName);
  }

  /** Omits what the role may not see, and everything unless all fragments answer. */
  private void addSizes(CatalogObjects objects) {
    Map<Long, Long> bytesByTableId = state.context().getMonitor().findStoredBytes();
    if (bytesByTableId == null) {
      return;
    }
    Principal principal = state.context().getPrincipal();
    if (principal.canMonitor()) {
      addText("database", bytesByTableId.values().stream().reduce(0L, Long::sum));
    }
    for (ClassEntry entry : objects.listClasses().toList()) {
      if (principal.canMonitor()
          || state.getPolicy().hasPrivilege(principal, entry.relation().name(), Privilege.SELECT)) {
        long rowBytes = bytesByTableId.getOrDefault(entry.oid(), 0L);
        long indexBytes =
            objects.listIndexes(entry).stream()
                .mapToLong(index -> bytesByTableId.getOrDefault(index.entry().oid(), 0L))
                .sum();
        addText(entry.oid() + ".rows", rowBytes);
        addText(entry.oid() + ".indexes", indexBytes);
        addText(entry.oid() + ".total", rowBytes + indexBytes);
      }
    }
  }

  private void addText(Object object, Object text) {
    settings.put(property.formatKey(object), text.toString());
  }
}

package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.query.FromClauseAnalyzer;
import io.lepanto.sql.analyzer.query.QueryAnalyzer;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.CatalogChange;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.Validation;
import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Output;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.typing.TypeRules;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.DefinitionStatement.AddColumn;
import io.lepanto.sql.ast.DefinitionStatement.AddConstraint;
import io.lepanto.sql.ast.DefinitionStatement.AlterDefault;
import io.lepanto.sql.ast.DefinitionStatement.AlterNullability;
import io.lepanto.sql.ast.DefinitionStatement.AlterTable;
import io.lepanto.sql.ast.DefinitionStatement.Alteration;
import io.lepanto.sql.ast.DefinitionStatement.CreateTable;
import io.lepanto.sql.ast.DefinitionStatement.CreateTableAs;
import io.lepanto.sql.ast.DefinitionStatement.CreateView;
import io.lepanto.sql.ast.DefinitionStatement.Drop;
import io.lepanto.sql.ast.DefinitionStatement.DropColumn;
import io.lepanto.sql.ast.DefinitionStatement.DropConstraint;
import io.lepanto.sql.ast.DefinitionStatement.KeyConstraint;
import io.lepanto.sql.ast.DefinitionStatement.Truncate;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.CheckConstraint;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.TableProperties;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.catalog.Validity;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor.Dependency;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.ReferenceCheck;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns one DDL statement into catalog changes. */
final class DefinitionAnalyzer {
  private final AnalysisContext context;
  private final LongSupplier idGenerator;
  private final Map<String, CatalogChange> changes = new LinkedHashMap<>();
  private final List<String> notices = new ArrayList<>();
  private final List<Validation> validations = new ArrayList<>();
  private final List<TableDescriptor> stagedTables = new ArrayList<>();
  private final UnaryOperator<Expression> defaultEvaluator;
  private final SequenceAnalyzer sequences;
  private final DependentObjects dependents;
  private @Nullable AnalyzedStatement load;
  private boolean allowsStaging = true;

  DefinitionAnalyzer(
      AnalysisContext context,
      LongSupplier idGenerator,
      UnaryOperator<Expression> defaultEvaluator) {
    this.defaultEvaluator = defaultEvaluator;
    this.context = context;
    this.idGenerator = idGenerator;
    sequences = new SequenceAnalyzer(context, idGenerator, this);
    dependents = new DependentObjects(context, this, sequences);
  }

  AnalyzedDefinition analyzeDefinition(DefinitionStatement statement) {
    IndexAnalyzer indexes = new IndexAnalyzer(context, idGenerator, this);
    TruncateAnalyzer truncations = new TruncateAnalyzer(context, idGenerator, this, sequences);
    String commandTag =
        switch (statement) {
          case CreateTable create -> createTable(create);
          case CreateTableAs create -> createTableAs(create);
          case CreateView create -> createView(create);
          case Drop drop -> dropRelations(drop);
          case Truncate truncate -> truncations.truncateTables(truncate);
          case AlterTable alter -> alterTable(alter, indexes);
          case DefinitionStatement.Rename rename ->
              new RenameAnalyzer(context, idGenerator, this, indexes, rename).renameObject();
          case DefinitionStatement.CreateIndex create -> indexes.createIndex(create);
          case DefinitionStatement.Reindex reindex -> indexes.rebuildIndexes(reindex);
          case DefinitionStatement.Comment comment ->
              CommentAnalyzer.resolveRelation(comment, context, indexes);
          case DefinitionStatement.DropIndex drop -> indexes.dropIndexes(drop);
          case DefinitionStatement.CreateSequence create -> sequences.createSequence(create);
          case DefinitionStatement.AlterSequence alter -> sequences.alterSequence(alter);
          case DefinitionStatement.DropSequences drop -> sequences.dropSequences(drop);
          case DefinitionStatement.DiscardTemporary(boolean isCommit) ->
              truncations.discardTemporary(isCommit);
        };
    if (!(statement instanceof DefinitionStatement.Rename
        || statement instanceof DefinitionStatement.AlterSequence)) {
      dependents.dropOwnedSequences();
      dependents.dropDependents(statement.isCascade());
    }
    if ((statement instanceof CreateTable
            || statement instanceof CreateView
            || statement instanceof AlterTable)
        && !changes.keySet().stream().allMatch(TemporaryNames::isTemporary)
        && context.getRelations().stream()
            .map(Relation::name)
            .anyMatch(TemporaryNames::isTemporary)) {
      throw DatabaseException.createUnsupported(
          "a view or a permanent table that uses a temporary relation");
    }
    return new AnalyzedDefinition(
        commandTag,
        List.copyOf(changes.values()),
        load,
        context.getRelations(),
        List.copyOf(notices),
        List.of(),
        List.copyOf(validations),
        allowsStaging && changes.keySet().stream().noneMatch(TemporaryNames::isTemporary)
            ? List.copyOf(stagedTables)
            : List.of());
  }

  /**
   * Makes the statement fail with 23503 if {@code violations} has a row, whose {@code key} the
   * error shows.
   */
  void addValidation(PlanNode violations, List<Column> key, ReferenceCheck.Description foreignKey) {
    validations.add(
        new Validation(
            selectFirstRow(violations, Expressions.createReferences(key)), null, foreignKey));
  }

  /** Keeps the statement's tables locked while it validates them. */
  void forbidStaging() {
    allowsStaging = false;
  }

  DependentObjects getDependents() {
    return dependents;
  }

  List<CatalogChange> listChanges() {
    return List.copyOf(changes.values());
  }

  /** Returns a relation as the changes so far leave it, or null. */
  @Nullable Relation findResult(String name) {
    CatalogChange change = changes.get(name);
    return change == null
        ? context.getCatalog().findRelation(Catalog.USER_SCHEMA, name)
        : change.after();
  }

  /** Returns all tables as the changes so far leave them. */
  List<TableDescriptor> listResultTables() {
    return Stream.concat(
            context.getCatalog().listUserRelations().stream()
                .filter(relation -> !changes.containsKey(relation.name())),
            changes.values().stream().map(CatalogChange::after))
        .filter(TableDescriptor.class::isInstance)
        .map(TableDescriptor.class::cast)
        .toList();
  }

  /** Does nothing if the tables are equal. */
  void replaceTable(TableDescriptor before, TableDescriptor after) {
    if (!after.equals(before)) {
      addChange(before.name(), before, after.withVersion(idGenerator.getAsLong()));
    }
  }

  void replaceProperties(TableDescriptor table, TableProperties properties) {
    replaceTable(table, table.withProperties(properties));
  }

  /** Returns null if the relation does not exist and {@code ifExists} allows that. */
  @Nullable Relation findOrSkip(RelationName name, String kindName, boolean ifExists) {
    Relation relation = context.findRelation(name);
    if (relation == null) {
      skipOrFail(
          ifExists, SqlState.UNDEFINED_TABLE, kindName + " \"" + name.name() + "\" does not exist");
    }
    return relation;
  }

  /** Returns the name under which the catalog stores a new relation. */
  String resolveNewName(RelationName name) {
    return (TemporaryNames.SCHEMA_ALIAS.equals(name.schema())
            ? context.getCatalog().getTemporaryQualifier()
            : "")
        + checkNewName(name.name());
  }

  /** Returns {@code name}, or fails with 42939 if it has the form of a temporary one. */
  static String checkNewName(String name) {
    if (TemporaryNames.isTemporary(name)) {
      throw createError(SqlState.RESERVED_NAME, "relation name \"" + name + "\" is reserved");
    }
    return name;
  }

  /** Makes the statement fail with {@code error} if {@code violations} has a row. */
  void addValidation(PlanNode violations, DatabaseException error) {
    validations.add(
        new Validation(
            selectFirstRow(violations, List.of(Expression.Constant.TRUE)),
            error.getReport(),
            null));
  }

  private AnalyzedStatement selectFirstRow(PlanNode rows, List<Expression> values) {
    return context.createStatement(
        AnalyzedStatement.Command.SELECT,
        new QueryResult(
            new PlanNode.Limit(rows, new Expression.Constant(DataType.BIGINT, 1L), null),
            values.stream()
                .map(value -> new Output("violation", value, AnalysisErrors.NO_POSITION))
                .toList()));
  }

  /** See {@link AnalyzedDefinition#stagedTables}. */
  void addStagedTable(TableDescriptor before, TableDescriptor staged) {
    stagedTables.add(staged.equals(before) ? before : staged.withVersion(idGenerator.getAsLong()));
  }

  /** Adapts the views that read {@code before} to the names and columns of {@code after}. */
  void rewriteDependentViews(Relation before, Relation after) {
    for (Relation relation : context.getCatalog().listUserRelations()) {
      if (relation instanceof ViewDescriptor view && !changes.containsKey(view.name())) {
        ViewDescriptor rewritten = new ViewRewriter(context, before, after).rewriteView(view);
        if (!rewritten.equals(view)) {
          addChange(view.name(), view, rewritten.withVersion(idGenerator.getAsLong()));
        }
      }
    }
  }

  void setLoad(AnalyzedStatement newLoad) {
    load = newLoad;
  }

  void addChange(String name, @Nullable Relation before, @Nullable Relation after) {
    changes.merge(
        name,
        new CatalogChange(name, before, after),
        (earlier, _) -> new CatalogChange(name, earlier.before(), after));
  }

  /** Returns the relation that already has the name of a new one, or null. */
  private @Nullable Relation findExistingRelation(RelationName name) {
    String schema = name.schema();
    if (TemporaryNames.SCHEMA_ALIAS.equals(schema)) {
      return context.findRelation(name);
    }
    if (schema == null && !context.getCatalog().searchesUserSchema()) {
      throw createError(
          SqlState.INVALID_SCHEMA_NAME,
          "no schema has been selected to create in",
          name.position());
    }
    if (schema != null && !schema.equals(Catalog.USER_SCHEMA)) {
      throw schema.equals(Catalog.SYSTEM_SCHEMA) || schema.equals("information_schema")
          ? createError(
              SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to create \"" + name + "\"")
          : createError(
              SqlState.INVALID_SCHEMA_NAME,
              "schema \"" + schema + "\" does not exist",
              name.position());
    }
    return context.findRelation(
        new RelationName(Catalog.USER_SCHEMA, name.name(), name.position()));
  }

  /** Returns whether {@code name} is free. If it is not, only IF NOT EXISTS prevents an error. */
  boolean checkNameIsFree(RelationName name, boolean ifNotExists) {
    if (findExistingRelation(name) == null
        && !IndexAnalyzer.isIndexName(context.getCatalog(), name.name())) {
      return true;
    }
    skipOrFail(
        ifNotExists, SqlState.DUPLICATE_TABLE, "relation \"" + name.name() + "\" already exists");
    return false;
  }

  boolean isNameTaken(String name) {
    return findResult(name) != null || IndexAnalyzer.isIndexName(context.getCatalog(), name);
  }

  void addNotice(String notice) {
    notices.add(notice);
  }

  void skipOrFail(boolean skips, SqlState sqlState, String message) {
    if (!skips) {
      throw createError(sqlState, message);
    }
    notices.add(message + ", skipping");
  }

  static void checkKind(Relation relation, boolean expectsView) {
    if (relation instanceof SystemTable) {
      throw createError(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: \"" + relation.name() + "\" is a system catalog");
    }
    if (!(expectsView ? relation instanceof ViewDescriptor : relation instanceof TableDescriptor)) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a %s".formatted(relation.name(), expectsView ? "view" : "table"));
    }
  }

  private String createTable(CreateTable create) {
    if (checkNameIsFree(create.name(), create.ifNotExists())) {
      TableBuilder builder =
          new TableBuilder(context, resolveNewName(create.name()), create.commitAction());
      create
          .columns()
          .forEach(column -> sequences.addColumn(builder, column, UnaryOperator.identity()));
      // The primary key comes first, so that a UNIQUE constraint on the same columns is redundant.
      create.constraints().stream()
          .filter(constraint -> !DistributionConstraint.isDeclaredBy(constraint))
          .sorted(
              Comparator.comparingInt(
                  constraint ->
                      constraint instanceof KeyConstraint key && key.isPrimary()
                          ? 0
                          : constraint instanceof DefinitionStatement.ForeignKeyConstraint ? 2 : 1))
          .forEach(builder::addConstraint);
      builder.setDistribution(DistributionConstraint.findDistribution(create), notices);
      TableDescriptor table = builder.buildTable(idGenerator);
      addChange(table.name(), null, table);
      invalidateParents(List.of(), table);
    }
    return "CREATE TABLE";
  }

  /**
   * Gives a new version to each other table to which {@code child} has a new foreign key, and
   * returns them.
   */
  private List<TableDescriptor> invalidateParents(
      List<ForeignKey> previousKeys, TableDescriptor child) {
    List<TableDescriptor> parents = new ArrayList<>();
    for (ForeignKey key : child.properties().foreignKeys()) {
      if (!key.isAmong(previousKeys)
          && !changes.containsKey(key.parentName())
          && findResult(key.parentName()) instanceof TableDescriptor parent) {
        addChange(parent.name(), parent, parent.withVersion(idGenerator.getAsLong()));
        parents.add(parent);
      }
    }
    return parents;
  }

  private String createTableAs(CreateTableAs create) {
    QueryResult result = analyzeQuery(create.query());
    PlanNode plan = result.createPlan(context);
    if (!checkNameIsFree(create.name(), create.ifNotExists())) {
      return "CREATE TABLE AS";
    }
    TableBuilder builder =
        new TableBuilder(context, resolveNewName(create.name()), create.commitAction());
    describeColumns(result, plan, create.columns())
        .forEach(column -> builder.addColumn(column, null));
    builder.setDistribution(create.distribution(), notices);
    TableDescriptor table = builder.buildTable(idGenerator);
    addChange(table.name(), null, table);
    if (!create.hasData()) {
      return "CREATE TABLE AS";
    }
    planLoad(table, plan, Map.of());
    return "SELECT";
  }

  private QueryResult analyzeQuery(Query query) {
    return new QueryAnalyzer(Scope.createRoot(context, null)).analyzeQuery(query);
  }

  private static List<ColumnDescriptor> describeColumns(
      QueryResult result, PlanNode plan, List<Identifier> aliases) {
    if (aliases.size() > result.outputs().size()) {
      throw createError(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    if (result.outputs().isEmpty()) {
      throw DatabaseException.createUnsupported("a relation without columns");
    }
    List<Column> outputs = plan.getOutputs();
    Map<String, ColumnDescriptor> columns = new LinkedHashMap<>();
    for (String name : FromClauseAnalyzer.renameColumns(result.getNames(), aliases, "query")) {
      DataType outputType = outputs.get(columns.size()).type();
      // No column definition can declare the padded type.
      DataType type = outputType.containsPadding() ? TypeRules.getBaseType(outputType) : outputType;
      if (columns.put(name, new ColumnDescriptor(name, type, true, null, false)) != null) {
        throw AnalysisErrors.createDuplicateColumn(name, AnalysisErrors.NO_POSITION);
      }
    }
    return List.copyOf(columns.values());
  }

  /**
   * Fills the leading columns of {@code table} from {@code source}, and the rest with {@code
   * initialValues} or defaults.
   */
  private void planLoad(
      TableDescriptor table, PlanNode source, Map<Integer, Expression> initialValues) {
    List<Column> sourceColumns = source.getOutputs();
    Map<Integer, Expression> values = new HashMap<>(initialValues);
    for (int index = 0; index < sourceColumns.size(); index++) {
      if (!table.columns().get(index).isHidden()) {
        Expression value = new ColumnReference(sourceColumns.get(index));
        values.put(
            index,
            value.type().containsPadding()
                ? new Expression.Cast(value, table.columns().get(index).type(), false)
                : value);
      }
    }
    load = new WritePlanner(context, table).createBulkInsert(source, values);
  }

  private String createView(CreateView create) {
    if (TemporaryNames.isTemporary(resolveNewName(create.name()))) {
      throw AnalysisErrors.createUnsupported("a temporary view", create.name().position());
    }
    QueryResult result = analyzeQuery(create.query());
    List<ColumnDescriptor> columns =
        describeColumns(result, result.createPlan(context), create.columns());
    String name = create.name().name();
    Relation existing = findExistingRelation(create.name());
    if (existing != null && create.orReplace()) {
      checkKind(existing, true);
      checkReplacementColumns(existing.columns(), columns);
    } else {
      checkNameIsFree(create.name(), false);
    }
    List<Dependency> dependencies = context.getDependencies().getDependencies();
    addChange(
        name,
        existing,
        new ViewDescriptor(
            name, idGenerator.getAsLong(), columns, create.queryText(), dependencies));
    return "CREATE VIEW";
  }

  private static void checkReplacementColumns(
      List<ColumnDescriptor> before, List<ColumnDescriptor> after) {
    if (after.size() < before.size()) {
      throw createError(SqlState.INVALID_TABLE_DEFINITION, "cannot drop columns from view");
    }
    for (int index = 0; index < before.size(); index++) {
      ColumnDescriptor old = before.get(index);
      if (!old.equals(after.get(index))) {
        throw createError(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot change view column \"%s\" %s to \"%s\" %s"
                .formatted(
                    old.name(), old.type(), after.get(index).name(), after.get(index).type()));
      }
    }
  }

  private String dropRelations(Drop drop) {
    String kind = drop.isView() ? "view" : "table";
    List<String> droppedNames = new ArrayList<>();
    for (RelationName name : drop.names()) {
      Relation relation = findOrSkip(name, kind, drop.ifExists());
      if (relation != null) {
        checkKind(relation, drop.isView());
        addChange(relation.name(), relation, null);
        droppedNames.add(relation.name());
      }
    }
    for (String name : droppedNames) {
      dependents.dropDependentViews(
          dependency -> dependency.relationName().equals(name),
          kind + " " + name,
          drop.isCascade());
    }
    return "DROP " + kind.toUpperCase(Locale.ROOT);
  }

  private String alterTable(AlterTable alter, IndexAnalyzer indexes) {
    Relation relation = context.findRelation(alter.name());
    if (relation == null) {
      skipOrFail(
          alter.ifExists(),
          SqlState.UNDEFINED_TABLE,
          "relation \"" + alter.name() + "\" does not exist");
      return "ALTER TABLE";
    }
    if (relation instanceof ViewDescriptor
        && alter.alterations().stream().allMatch(AlterDefault.class::isInstance)) {
      throw DatabaseException.createUnsupported("a default for a column of a view");
    }
    checkKind(relation, false);
    TableDescriptor before = (TableDescriptor) relation;
    TableBuilder builder = new TableBuilder(context, before);
    List<Alteration> pending = new ArrayList<>(alter.alterations());
    pending.sort(Comparator.comparingInt(DefinitionAnalyzer::getPassIndex));
    for (int index = 0; index < pending.size(); index++) {
      switch (pending.get(index)) {
        case AddColumn add -> {
          if (addColumn(builder, before, add)) {
            add.constraints()
                .forEach(constraint -> pending.add(new AddConstraint(constraint, false)));
            pending
                .subList(index + 1, pending.size())
                .sort(Comparator.comparingInt(DefinitionAnalyzer::getPassIndex));
          }
        }
        case DropColumn drop -> dropColumn(builder, before, drop);
        case AddConstraint add ->
            builder.addConstraint(
                add.constraint(), add.isNotValid() ? Validity.NOT_VALID : Validity.VALID);
        case DefinitionStatement.ValidateConstraint(String name) ->
            builder.validateConstraint(name);
        case DropConstraint drop -> dropConstraint(builder, before, drop);
        case DefinitionStatement.AddIdentity add ->
            sequences.addIdentity(
                builder, resolveColumn(builder, before, add.column()), add.clause());
        case DefinitionStatement.AlterIdentity change ->
            sequences.alterIdentity(
                builder, resolveColumn(builder, before, change.column()), change.clause());
        case DefinitionStatement.DropIdentity drop ->
            sequences.dropIdentity(
                builder, resolveColumn(builder, before, drop.column()), drop.ifExists());
        case AlterDefault change ->
            builder.setDefault(
                resolveColumn(builder, before, change.column()), change.defaultValue());
        case AlterNullability change ->
            builder.setNullable(
                resolveColumn(builder, before, change.column()), change.isNullable());
      }
    }
    TableDescriptor after = builder.buildTable(idGenerator);
    addChange(before.name(), before, after);
    List<TableDescriptor> parents = invalidateParents(before.properties().foreignKeys(), after);
    List<ForeignKey> pendingKeys =
        new ForeignKeyAnalyzer(context).planValidations(this, before, after);
    if (builder.needsNewStorage()) {
      List<CheckConstraint> validChecks =
          after.checks().stream().filter(check -> check.validity() == Validity.VALID).toList();
      planLoad(
          after.withChecks(validChecks).withForeignKeys(List.of()),
          context.createScan(before),
          builder.getInitialValues());
    } else {
      planAlterationInPlace(before, after, pendingKeys, indexes);
      if (!pendingKeys.isEmpty()) {
        parents.forEach(parent -> stagedTables.add(parent.withVersion(idGenerator.getAsLong())));
      }
    }
    if (pending.stream().anyMatch(DropColumn.class::isInstance)) {
      rewriteDependentViews(before, after);
    }
    return "ALTER TABLE";
  }

  /** Plans the validation of the new constraints of a table that keeps its storage. */
  private void planAlterationInPlace(
      TableDescriptor before,
      TableDescriptor after,
      List<ForeignKey> pendingKeys,
      IndexAnalyzer indexes) {
    TableDescriptor staged = before.withoutPendingParts(before);
    List<CheckConstraint> checks = new ArrayList<>(staged.checks());
    checks.addAll(new CheckPlanner(context, this, before, after).planValidations());
    staged =
        staged
            .withChecks(checks)
            .withForeignKeys(
                Stream.concat(staged.properties().foreignKeys().stream(), pendingKeys.stream())
                    .toList());
    List<IndexDescriptor> newIndexes =
        after.indexes().stream()
            .filter(index -> !before.indexes().contains(index))
            .filter(index -> Collections.max(index.columns()) < before.columns().size())
            .toList();
    if (!newIndexes.isEmpty()) {
      staged = indexes.planBuild(staged, newIndexes);
    }
    if (load != null || !validations.isEmpty()) {
      addStagedTable(before, staged);
    }
  }

  /** As in PostgreSQL, all removals come first, then the new columns, and then everything else. */
  private static int getPassIndex(Alteration alteration) {
    return switch (alteration) {
      case DropColumn _, DropConstraint _, DefinitionStatement.DropIdentity _ -> 0;
      case AlterDefault change when change.defaultValue() == null -> 0;
      case AlterNullability change when change.isNullable() -> 0;
      case AddColumn _ -> 1;
      case AddConstraint(DefinitionStatement.ForeignKeyConstraint _, _) -> 3;
      default -> 2;
    };
  }

  private static String describeColumn(Identifier column, Relation table) {
    return "column \"%s\" of relation \"%s\"".formatted(column.name(), table.name());
  }

  private static int resolveColumn(TableBuilder builder, Relation table, Identifier column) {
    int index = builder.findColumn(column.name());
    if (index < 0) {
      throw AnalysisErrors.createUndefinedColumn(column, table.name());
    }
    return index;
  }

  private void dropConstraint(TableBuilder builder, TableDescriptor table, DropConstraint drop) {
    if (table.primaryKeyName().equals(drop.name())) {
      dependents.dropViewsGroupedByKey(table, drop.isCascade());
    }
    if (!builder.dropConstraint(drop.name())) {
      skipOrFail(
          drop.ifExists(),
          SqlState.UNDEFINED_OBJECT,
          "constraint \"%s\" of relation \"%s\" does not exist"
              .formatted(drop.name(), table.name()));
    }
  }

  /** Returns false if IF NOT EXISTS skips the column. */
  private boolean addColumn(TableBuilder builder, Relation table, AddColumn add) {
    Identifier name = add.column().name();
    if (builder.findColumn(name.name()) >= 0) {
      skipOrFail(
          add.ifNotExists(),
          SqlState.DUPLICATE_COLUMN,
          describeColumn(name, table) + " already exists");
      return false;
    }
    sequences.addColumn(builder, add.column(), defaultEvaluator);
    return true;
  }

  private void dropColumn(TableBuilder builder, Relation table, DropColumn drop) {
    int index = builder.findColumn(drop.column().name());
    if (index < 0) {
      skipOrFail(
          drop.ifExists(),
          SqlState.UNDEFINED_COLUMN,
          describeColumn(drop.column(), table) + " does not exist");
      return;
    }
    dependents.dropDependentViews(
        dependency ->
            dependency.relationName().equals(table.name())
                && dependency.usedColumns().contains(index),
        "column " + drop.column().name() + " of table " + table.name(),
        drop.isCascade());
    builder.dropColumn(index);
  }
}

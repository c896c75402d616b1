package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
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
import io.lepanto.sql.catalog.IndexDescriptor;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.CheckConstraint;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.Validity;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor.Dependency;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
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
  private @Nullable AnalyzedStatement load;

  DefinitionAnalyzer(
      AnalysisContext context,
      LongSupplier idGenerator,
      UnaryOperator<Expression> defaultEvaluator) {
    this.defaultEvaluator = defaultEvaluator;
    this.context = context;
    this.idGenerator = idGenerator;
  }

  AnalyzedDefinition analyzeDefinition(DefinitionStatement statement) {
    IndexAnalyzer indexes = new IndexAnalyzer(context, idGenerator, this);
    String commandTag =
        switch (statement) {
          case CreateTable create -> createTable(create);
          case CreateTableAs create -> createTableAs(create);
          case CreateView create -> createView(create);
          case Drop drop -> dropRelations(drop);
          case Truncate truncate -> truncateTables(truncate);
          case AlterTable alter -> alterTable(alter, indexes);
          case DefinitionStatement.Rename rename ->
              new RenameAnalyzer(context, idGenerator, this, indexes, rename).renameObject();
          case DefinitionStatement.CreateIndex create -> indexes.createIndex(create);
          case DefinitionStatement.Reindex reindex -> indexes.rebuildIndexes(reindex);
          case DefinitionStatement.DropIndex drop -> indexes.dropIndexes(drop);
        };
    return new AnalyzedDefinition(
        commandTag,
        List.copyOf(changes.values()),
        load,
        context.getRelations(),
        List.copyOf(notices),
        List.of(),
        List.copyOf(validations),
        List.copyOf(stagedTables));
  }

  /** Makes the statement fail with {@code error} if {@code violations} has a row. */
  void addValidation(PlanNode violations, DatabaseException error) {
    Expression one = new Expression.Constant(DataType.BIGINT, 1L);
    QueryResult result =
        new QueryResult(
            new PlanNode.Limit(violations, one, null),
            List.of(new Output("violation", one, AnalysisErrors.NO_POSITION)));
    validations.add(
        new Validation(
            context.createStatement(AnalyzedStatement.Command.SELECT, result), error.getReport()));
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
    changes.put(name, new CatalogChange(name, before, after));
  }

  /** Returns the relation that already has the name of a new one, or null. */
  private @Nullable Relation findExistingRelation(RelationName name) {
    String schema = name.schema();
    if ("pg_temp".equals(schema)) {
      throw AnalysisErrors.createUnsupported("a temporary table or view", name.position());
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
  private boolean checkNameIsFree(RelationName name, boolean ifNotExists) {
    if (findExistingRelation(name) == null
        && !IndexAnalyzer.isIndexName(context.getCatalog(), name.name())) {
      return true;
    }
    skipOrFail(
        ifNotExists, SqlState.DUPLICATE_TABLE, "relation \"" + name.name() + "\" already exists");
    return false;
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
    if (relation instanceof ViewDescriptor != expectsView) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a %s".formatted(relation.name(), expectsView ? "view" : "table"));
    }
  }

  private String createTable(CreateTable create) {
    if (checkNameIsFree(create.name(), create.ifNotExists())) {
      TableBuilder builder = new TableBuilder(context, create.name().name());
      create.columns().forEach(builder::addColumn);
      // The primary key comes first, so that a UNIQUE constraint on the same columns is redundant.
      create.constraints().stream()
          .sorted(
              Comparator.comparing(
                  constraint -> !(constraint instanceof KeyConstraint key && key.isPrimary())))
          .forEach(builder::addConstraint);
      builder.setDistribution(create.distribution(), notices);
      addChange(create.name().name(), null, builder.buildTable(idGenerator));
    }
    return "CREATE TABLE";
  }

  private String createTableAs(CreateTableAs create) {
    QueryResult result = analyzeQuery(create.query());
    PlanNode plan = result.createPlan(context);
    if (!checkNameIsFree(create.name(), create.ifNotExists())) {
      return "CREATE TABLE AS";
    }
    TableBuilder builder = new TableBuilder(context, create.name().name());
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
      Relation relation = context.findRelation(name);
      if (relation == null) {
        skipOrFail(
            drop.ifExists(),
            SqlState.UNDEFINED_TABLE,
            kind + " \"" + name.name() + "\" does not exist");
      } else {
        checkKind(relation, drop.isView());
        addChange(relation.name(), relation, null);
        droppedNames.add(relation.name());
      }
    }
    for (String name : droppedNames) {
      dropDependentViews(
          dependency -> dependency.relationName().equals(name),
          kind + " " + name,
          drop.isCascade());
    }
    return "DROP " + kind.toUpperCase(Locale.ROOT);
  }

  private void dropDependentViews(
      Predicate<Dependency> isAffected, String subject, boolean isCascade) {
    for (Relation relation : context.getCatalog().listUserRelations()) {
      if (relation instanceof ViewDescriptor view
          && !changes.containsKey(view.name())
          && view.dependencies().stream().anyMatch(isAffected)) {
        if (!isCascade) {
          throw createError(
                  SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                  "cannot drop " + subject + " because other objects depend on it")
              .withField(ErrorField.DETAIL, "view " + view.name() + " depends on " + subject)
              .withField(
                  ErrorField.HINT, "Use DROP ... CASCADE to drop the dependent objects too.");
        }
        notices.add("drop cascades to view " + view.name());
        addChange(view.name(), view, null);
        dropDependentViews(
            dependency -> dependency.relationName().equals(view.name()), subject, true);
      }
    }
  }

  private String truncateTables(Truncate truncate) {
    for (RelationName name : truncate.names()) {
      Relation relation = context.getRelation(name);
      checkKind(relation, false);
      TableBuilder builder = new TableBuilder(context, (TableDescriptor) relation);
      builder.requestNewStorage();
      addChange(relation.name(), relation, builder.buildTable(idGenerator));
    }
    return "TRUNCATE TABLE";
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
          }
        }
        case DropColumn drop -> dropColumn(builder, before, drop);
        case AddConstraint add ->
            builder.addConstraint(
                add.constraint(), add.isNotValid() ? Validity.NOT_VALID : Validity.VALID);
        case DefinitionStatement.ValidateConstraint(String name) ->
            builder.validateConstraint(name);
        case DropConstraint drop -> dropConstraint(builder, before, drop);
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
    if (builder.needsNewStorage()) {
      List<CheckConstraint> validChecks =
          after.checks().stream().filter(check -> check.validity() == Validity.VALID).toList();
      planLoad(
          after.withChecks(validChecks), context.createScan(before), builder.getInitialValues());
    } else {
      planAlterationInPlace(before, after, indexes);
    }
    if (pending.stream().anyMatch(DropColumn.class::isInstance)) {
      rewriteDependentViews(before, after);
    }
    return "ALTER TABLE";
  }

  /** Plans the validation of the new constraints of a table that keeps its storage. */
  private void planAlterationInPlace(
      TableDescriptor before, TableDescriptor after, IndexAnalyzer indexes) {
    TableDescriptor staged = before.withoutPendingParts(before);
    List<CheckConstraint> checks = new ArrayList<>(staged.checks());
    checks.addAll(new CheckPlanner(context, this, before, after).planValidations());
    staged = staged.withChecks(checks);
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
      case DropColumn _, DropConstraint _ -> 0;
      case AlterDefault change when change.defaultValue() == null -> 0;
      case AlterNullability change when change.isNullable() -> 0;
      case AddColumn _ -> 1;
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

  private void dropConstraint(TableBuilder builder, Relation table, DropConstraint drop) {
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
    builder.addColumn(add.column(), defaultEvaluator);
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
    dropDependentViews(
        dependency ->
            dependency.relationName().equals(table.name())
                && dependency.usedColumns().contains(index),
        "column " + drop.column().name() + " of table " + table.name(),
        drop.isCascade());
    builder.dropColumn(index);
  }
}

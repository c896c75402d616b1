package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.CommonTable;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.RangeVariable;
import io.lepanto.sql.analyzer.scope.RangeVariable.Field;
import io.lepanto.sql.analyzer.scope.RowSource;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.ast.FromItem;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor.Dependency;
import io.lepanto.sql.parser.Parser;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Analyzes the items of a FROM clause into scans, expanded views and joins. */
public final class FromClauseAnalyzer {
  /** The scope of the query. Its variables are those that a LATERAL item may reference. */
  private final Scope scope;

  private final AnalysisContext context;

  public FromClauseAnalyzer(Scope scope) {
    this.scope = scope;
    context = scope.getContext();
  }

  public RowSource analyzeFromList(List<FromItem> items) {
    if (items.isEmpty()) {
      return new RowSource(RowSource.SINGLE_ROW, List.of());
    }
    RowSource source = analyzeItem(items.getFirst());
    for (FromItem item : items.subList(1, items.size())) {
      source = source.crossJoin(analyzeItemAfter(source, item));
    }
    return source;
  }

  private RowSource analyzeItemAfter(RowSource left, FromItem item) {
    context.countNodes(left.plan().getOutputs().size()); // Each join carries all earlier columns.
    List<RangeVariable> lateral =
        Stream.concat(scope.variables().stream(), left.variables().stream()).toList();
    return new FromClauseAnalyzer(scope.withVariables(lateral)).analyzeItem(item);
  }

  private RowSource analyzeItem(FromItem item) {
    return context.analyzeNested(
        () ->
            switch (item) {
              case FromItem.Table table -> applyAlias(analyzeTable(table.name()), table.alias());
              case FromItem.Subquery subquery ->
                  applyAlias(analyzeSubquery(subquery), subquery.alias());
              case FromItem.TableFunction function ->
                  context
                      .getWholeRows()
                      .addFunction(applyAlias(analyzeFunction(function), function.alias()));
              case FromItem.AliasedJoin aliased ->
                  applyAlias(analyzeItem(aliased.join()), aliased.alias());
              case FromItem.Join join -> analyzeJoin(join);
            });
  }

  private RowSource analyzeJoin(FromItem.Join join) {
    RowSource left = analyzeItem(join.left());
    boolean allowsLateral =
        join.kind() == FromItem.JoinKind.INNER || join.kind() == FromItem.JoinKind.LEFT;
    RowSource right =
        allowsLateral ? analyzeItemAfter(left, join.right()) : analyzeItem(join.right());
    return new JoinAnalyzer(scope, left, right).analyzeJoin(join);
  }

  private static RowSource createSource(
      @Nullable String name, PlanNode plan, List<String> columnNames) {
    List<Column> columns = plan.getOutputs();
    List<Field> fields =
        IntStream.range(0, columnNames.size())
            .mapToObj(index -> new Field(columnNames.get(index), columns.get(index)))
            .toList();
    return new RowSource(plan, List.of(new RangeVariable(name, fields, true)));
  }

  private RowSource applyAlias(RowSource source, FromItem.@Nullable Alias alias) {
    if (alias == null) {
      return source;
    }
    List<Field> fields = RangeVariable.listExposedFields(source.variables());
    List<String> names =
        renameColumns(
            fields.stream().map(Field::name).toList(),
            alias.columns(),
            "table \"" + alias.name() + "\"");
    List<Field> renamed =
        IntStream.range(0, fields.size())
            .mapToObj(index -> new Field(names.get(index), fields.get(index).column()))
            .toList();
    context.getPrivileges().trackAliases(fields, renamed);
    return new RowSource(source.plan(), List.of(new RangeVariable(alias.name(), renamed, true)));
  }

  /** Returns {@code names} with the leading ones replaced by {@code aliases}. */
  public static List<String> renameColumns(
      List<String> names, List<Identifier> aliases, String subject) {
    if (aliases.size() > names.size()) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "%s has %d columns available but %d columns specified"
              .formatted(subject, names.size(), aliases.size()));
    }
    return Stream.concat(
            aliases.stream().map(Identifier::name), names.stream().skip(aliases.size()))
        .toList();
  }

  private RowSource analyzeTable(RelationName name) {
    CommonTable commonTable = name.schema() == null ? scope.commonTables().get(name.name()) : null;
    if (commonTable != null) {
      return createSource(name.name(), commonTable.createScan(), commonTable.getColumnNames());
    }
    Relation relation = context.getRelation(name);
    PlanNode plan =
        switch (relation) {
          case TableDescriptor table -> {
            PlanNode.Scan scan = context.createScan(table);
            scope.level().getScans().add(scan);
            yield scan;
          }
          case SystemTable table ->
              new PlanNode.GatewayInput(table.getQualifiedName(), context.createColumns(table));
          case ViewDescriptor view ->
              context.analyzeStoredText(
                  view,
                  () ->
                      new QueryAnalyzer(Scope.createRoot(context, view))
                          .analyzeQuery(Parser.parseQuery(view.querySql()))
                          .createPlan(context));
          case SequenceDescriptor sequence -> new SequenceCalls(scope).createScan(sequence);
        };
    List<Column> columns = plan.getOutputs().subList(0, countVisibleColumns(relation));
    context.getOrigins().addRelation(relation, columns);
    if (scope.view() != null) {
      context.getDependencies().addViewRead(scope.view(), relation, name.position());
    } else if (!(relation instanceof SystemTable)) {
      context.getDependencies().addRead(relation, columns);
    }
    RangeVariable variable = RangeVariable.createForRelation(name.name(), relation, columns);
    return new RowSource(
        plan, List.of(context.getPrivileges().trackScan(variable, relation, scope.view())));
  }

  /** A view sees only the columns that {@code relation} had when the view was created. */
  private int countVisibleColumns(Relation relation) {
    List<Dependency> dependencies = scope.view() == null ? List.of() : scope.view().dependencies();
    return dependencies.stream()
        .filter(dependency -> dependency.relationName().equals(relation.name()))
        .mapToInt(Dependency::columnCount)
        .reduce(relation.columns().size(), Math::min);
  }

  private RowSource analyzeSubquery(FromItem.Subquery subquery) {
    Scope outerScope = subquery.isLateral() ? scope : scope.withVariables(List.of());
    QueryResult result = new QueryAnalyzer(outerScope).analyzeQuery(subquery.query());
    return createSource(null, result.createPlan(context), result.getNames());
  }

  private RowSource analyzeFunction(FromItem.TableFunction function) {
    QueryResult result = new TableFunctionAnalyzer(scope).analyzeFunction(function);
    return createSource(function.call().name(), result.createPlan(context), result.getNames());
  }
}

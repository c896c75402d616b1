package io.lepanto.sql.analyzer;

import static io.lepanto.sql.parser.Identifiers.quoteIdentifier;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.sql.analyzer.query.QueryAnalyzer;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.DependencyTracker;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.ast.FromItem;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor.Dependency;
import io.lepanto.sql.parser.Identifiers;
import io.lepanto.sql.parser.Parser;
import io.lepanto.sql.parser.SourceEditor;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Edits the stored text of a view or a default so that it has its original meaning if it is
 * analyzed now, under the session's search path. A dump depends on that.
 */
public final class StoredSqlPrinter {
  private final AnalysisContext context;
  private final Function<Relation, String> nameFormatter;

  private record ViewAnalysis(PlanNode plan, List<String> columnNames, DependencyTracker uses) {}

  StoredSqlPrinter(AnalysisContext context, Function<Relation, String> nameFormatter) {
    this.context = context;
    this.nameFormatter = nameFormatter;
  }

  /** Returns text that may follow DEFAULT in a column definition. */
  public String formatDefault(String sql) {
    String text = formatSequenceNames(sql);
    return Parser.isRestrictedExpression(text) ? text : "(" + text + ")";
  }

  /** Returns a query that has the columns of {@code view}, under their names. */
  public String formatView(ViewDescriptor view) {
    ViewAnalysis analysis = analyzeView(view);
    boolean hidesNewColumns = isAffectedByNewColumns(view, analysis);
    Map<String, Integer> columnCounts = new TreeMap<>();
    view.dependencies()
        .forEach(read -> columnCounts.merge(read.relationName(), read.columnCount(), Math::min));
    String sql = formatSequenceNames(view.querySql());
    for (Map.Entry<String, Integer> read : columnCounts.entrySet()) {
      Relation relation = context.getStoredRelation(read.getKey());
      int columnCount = hidesNewColumns ? read.getValue() : relation.columns().size();
      if (columnCount < relation.columns().size()
          || !nameFormatter.apply(relation).equals(quoteIdentifier(relation.name()))) {
        Set<Integer> positions =
            analyzeView(copyView(view, sql, view.dependencies()))
                .uses()
                .listPositions(view, relation);
        sql =
            SourceEditor.replaceTables(
                sql, relation.name(), positions, item -> formatItem(item, relation, columnCount));
      }
    }
    List<String> columnNames = view.columns().stream().map(ColumnDescriptor::name).toList();
    return analysis.columnNames().equals(columnNames)
        ? sql
        : "SELECT * FROM (%s) %s (%s)"
            .formatted(sql, quoteIdentifier(view.name()), formatNames(columnNames.stream()));
  }

  /** Returns the indexes of the columns that a CHECK condition of {@code table} references. */
  public List<Integer> listCheckColumns(TableDescriptor table, String sql) {
    return new TableBuilder(context, table).listCheckColumns(Parser.parseExpression(sql));
  }

  /** Returns the names of the sequences that an expression names by constants. */
  public List<String> listSequences(String sql) {
    List<String> names = new ArrayList<>();
    replaceSequences(
        sql,
        sequence -> {
          names.add(sequence.name());
          return null;
        });
    return names;
  }

  /** Returns the names of the tables on whose primary keys a GROUP BY of {@code view} relies. */
  public Set<String> listTablesGroupedByKey(ViewDescriptor view) {
    return view.querySql().toLowerCase(Locale.ROOT).contains("group")
        ? analyzeView(view).uses().getTablesGroupedByKey()
        : Set.of();
  }

  private String formatSequenceNames(String sql) {
    return replaceSequences(
        sql, sequence -> "'" + nameFormatter.apply(sequence).replace("'", "''") + "'");
  }

  private String replaceSequences(String sql, Function<Relation, @Nullable String> replacer) {
    return SourceEditor.replaceSequences(
        sql,
        name ->
            context
                        .getCatalog()
                        .findRelation(
                            Objects.requireNonNullElse(name.schema(), Catalog.USER_SCHEMA),
                            name.name())
                    instanceof SequenceDescriptor sequence
                ? replacer.apply(sequence)
                : null);
  }

  /** Returns whether columns that were added after the view would change what its text means. */
  private boolean isAffectedByNewColumns(ViewDescriptor view, ViewAnalysis analysis) {
    try {
      return !analyzeView(copyView(view, view.querySql(), List.of()))
          .plan()
          .equals(analysis.plan());
    } catch (DatabaseException _) {
      return true;
    }
  }

  private String formatItem(FromItem.Table item, Relation relation, int columnCount) {
    FromItem.Alias alias = item.alias();
    String source = nameFormatter.apply(relation);
    if (relation.columns().stream().skip(columnCount).anyMatch(column -> !column.isHidden())) {
      source =
          "(SELECT %s FROM %s)"
              .formatted(
                  formatNames(
                      relation.columns().stream()
                          .limit(columnCount)
                          .filter(column -> !column.isHidden())
                          .map(ColumnDescriptor::name)),
                  source);
    } else if (alias == null) {
      return source;
    }
    return source
        + " "
        + quoteIdentifier(WritePlanner.getVariableName(item))
        + (alias == null || alias.columns().isEmpty()
            ? ""
            : " (" + formatNames(alias.columns().stream().map(Identifier::name)) + ")");
  }

  private ViewAnalysis analyzeView(ViewDescriptor view) {
    AnalysisContext viewContext = context.createSibling();
    QueryResult result =
        viewContext.analyzeStoredText(
            view,
            () ->
                new QueryAnalyzer(Scope.createRoot(viewContext, view))
                    .analyzeQuery(Parser.parseQuery(view.querySql())));
    return new ViewAnalysis(
        result.createPlan(viewContext), result.getNames(), viewContext.getDependencies());
  }

  private static ViewDescriptor copyView(
      ViewDescriptor view, String sql, List<Dependency> dependencies) {
    return new ViewDescriptor(view.name(), view.version(), view.columns(), sql, dependencies);
  }

  private static String formatNames(Stream<String> names) {
    return names.map(Identifiers::quoteIdentifier).collect(Collectors.joining(", "));
  }
}

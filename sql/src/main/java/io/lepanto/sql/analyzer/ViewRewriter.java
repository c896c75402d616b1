package io.lepanto.sql.analyzer;

import static io.lepanto.sql.parser.Identifiers.quoteIdentifier;

import io.lepanto.sql.analyzer.query.QueryAnalyzer;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.ast.FromItem;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.catalog.ViewDescriptor.Dependency;
import io.lepanto.sql.parser.Parser;
import io.lepanto.sql.parser.SourceEditor;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;

/**
 * Keeps the meaning of a view's text when a relation that it reads changes from {@code before} to
 * {@code after}. Each FROM item gets aliases under which the relation and its remaining columns
 * have their earlier names, so no other name in the query can resolve differently.
 */
record ViewRewriter(AnalysisContext context, Relation before, Relation after) {
  ViewDescriptor rewriteView(ViewDescriptor view) {
    OptionalInt columnCount =
        view.dependencies().stream()
            .filter(this::isAffected)
            .mapToInt(Dependency::columnCount)
            .min();
    if (columnCount.isEmpty()) {
      return view;
    }
    AnalysisContext viewContext = context.createSibling();
    viewContext.analyzeStoredText(
        view,
        () ->
            new QueryAnalyzer(Scope.createRoot(viewContext, view))
                .analyzeQuery(Parser.parseQuery(view.querySql())));
    return new ViewDescriptor(
        view.name(),
        view.version(),
        view.columns(),
        SourceEditor.replaceTables(
            view.querySql(),
            before.name(),
            viewContext.getDependencies().listPositions(view, before),
            item -> formatItem(item, columnCount.getAsInt())),
        view.dependencies().stream()
            .map(
                read ->
                    isAffected(read)
                        ? new Dependency(after.name(), read.columnCount(), read.usedColumns())
                        : read)
            .toList());
  }

  private boolean isAffected(Dependency dependency) {
    return dependency.relationName().equals(before.name());
  }

  /** The view sees only the first {@code columnCount} columns. */
  private String formatItem(FromItem.Table item, int columnCount) {
    // A schema keeps a WITH query or a system table from capturing the new name.
    boolean needsSchema = item.name().schema() != null || !after.name().equals(before.name());
    String alias = WritePlanner.getVariableName(item);
    List<String> columnAliases =
        listColumnAliases(item.alias() == null ? List.of() : item.alias().columns(), columnCount);
    return (needsSchema ? Catalog.USER_SCHEMA + "." : "")
        + quoteIdentifier(after.name())
        + (alias.equals(after.name()) && columnAliases.isEmpty()
            ? ""
            : " " + quoteIdentifier(alias))
        + (columnAliases.isEmpty() ? "" : " (" + String.join(", ", columnAliases) + ")");
  }

  /** Returns the shortest list that gives each column the name that it had in the query. */
  private List<String> listColumnAliases(List<Identifier> declaredAliases, int columnCount) {
    Iterator<Identifier> declared = declaredAliases.iterator();
    List<String> aliases = new ArrayList<>();
    int requiredCount = 0;
    for (int index = 0; index < columnCount; index++) {
      ColumnDescriptor oldColumn = before.columns().get(index);
      ColumnDescriptor newColumn = after.columns().get(index);
      String name =
          !oldColumn.isHidden() && declared.hasNext() ? declared.next().name() : oldColumn.name();
      if (!newColumn.isHidden()) {
        aliases.add(quoteIdentifier(name));
        requiredCount = name.equals(newColumn.name()) ? requiredCount : aliases.size();
      }
    }
    return aliases.subList(0, requiredCount);
  }
}

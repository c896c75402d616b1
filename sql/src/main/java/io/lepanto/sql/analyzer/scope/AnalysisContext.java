package io.lepanto.sql.analyzer.scope;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.analyzer.result.AnalyzedStatement.Command;
import io.lepanto.sql.analyzer.result.ReferentialAction;
import io.lepanto.sql.analyzer.typing.Coercer;
import io.lepanto.sql.analyzer.typing.OverloadResolver;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.parser.CatalogSql;
import io.lepanto.sql.parser.Identifiers;
import io.lepanto.sql.parser.SyntaxLimits;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.PlanNode;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that all parts of the analysis of one statement share. */
public final class AnalysisContext {
  /**
   * Bounds the work for one statement. Views and predicates such as BETWEEN repeat their operands,
   * so a short text can otherwise expand exponentially.
   */
  private static final int MAX_NODE_COUNT = 1_000_000;

  private static final List<String> SEARCH_PATH =
      List.of(TemporaryNames.SCHEMA_ALIAS, Catalog.SYSTEM_SCHEMA, Catalog.USER_SCHEMA);

  private final Catalog catalog;
  private final OverloadResolver overloads;
  private final WholeRowTracker wholeRows = new WholeRowTracker();
  private final Coercer coercer;
  private final Set<Relation> relations = new LinkedHashSet<>();
  private final DependencyTracker dependencies = new DependencyTracker();
  private final OriginTracker origins = new OriginTracker();
  private final PrivilegeTracker privileges = new PrivilegeTracker();
  private final Map<String, Relation> createdRelations = new HashMap<>();
  private List<String> searchPath;
  private int nextId;
  private int nodeCount;
  private int depth;
  private boolean locksRows;
  private List<ReferentialAction> actions = List.of();

  public AnalysisContext(Catalog catalog, OverloadResolver overloads, Coercer coercer) {
    this.catalog = catalog;
    searchPath =
        catalog.searchesUserSchema() ? SEARCH_PATH : SEARCH_PATH.subList(0, SEARCH_PATH.size() - 1);
    this.overloads = overloads;
    this.coercer = coercer;
  }

  /** Returns a context for stored text, whose analysis leaves no trace in this one. */
  public AnalysisContext createSibling() {
    return new AnalysisContext(catalog, overloads, coercer);
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public OverloadResolver getOverloads() {
    return overloads;
  }

  public Coercer getCoercer() {
    return coercer;
  }

  public DependencyTracker getDependencies() {
    return dependencies;
  }

  public OriginTracker getOrigins() {
    return origins;
  }

  public PrivilegeTracker getPrivileges() {
    return privileges;
  }

  int allocateId() {
    countNodes(1);
    return nextId++;
  }

  public Column createColumn(String name, DataType type) {
    AllocationMeter.reserveBytes(this, Column.PLAN_BYTES);
    return new Column(allocateId(), name, type);
  }

  /** Returns a new plan column for each column of {@code relation}, including hidden ones. */
  public List<Column> createColumns(Relation relation) {
    return relation.columns().stream()
        .map(column -> createColumn(column.name(), column.type()))
        .toList();
  }

  /** Returns new columns that have the names and types of {@code columns}. */
  public List<Column> copyColumns(List<Column> columns) {
    return columns.stream().map(column -> createColumn(column.name(), column.type())).toList();
  }

  public PlanNode.Scan createScan(TableDescriptor table) {
    List<Column> columns = createColumns(table);
    origins.addRelation(table, columns);
    wholeRows.addScan(table, columns);
    return new PlanNode.Scan(table, columns, columns, null);
  }

  public void countNodes(int count) {
    WorkMeter.addWork(WorkMeter.TREE_NODE_UNITS * count);
    nodeCount += count;
    if (nodeCount > MAX_NODE_COUNT) {
      throw createError(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement expands to too many expressions and columns: maxNodeCount=" + MAX_NODE_COUNT);
    }
  }

  /** Runs one recursive step. Unlike the parser's limit, this one also counts expanded views. */
  public <T> T analyzeNested(Supplier<T> analysis) {
    countNodes(1);
    if (++depth > SyntaxLimits.MAX_DEPTH) {
      throw SyntaxLimits.createDepthError();
    }
    T result = analysis.get();
    depth--;
    return result;
  }

  /** Searches the temporary, the system and the user schema, unless {@code name} is qualified. */
  public @Nullable Relation findRelation(RelationName name) {
    String declaredSchema = name.schema();
    for (String schema : declaredSchema == null ? searchPath : List.of(declaredSchema)) {
      Relation created =
          createdRelations.get(schema + "." + Identifiers.quoteIdentifier(name.name()));
      if (created != null) {
        return created;
      }
      Relation relation = catalog.findRelation(schema, name.name());
      if (relation != null) {
        relations.add(relation);
        return relation;
      }
    }
    return null;
  }

  /** Returns the relation to which a descriptor refers by {@code name}. */
  public Relation getStoredRelation(String name) {
    return getRelation(
        new RelationName(
            TemporaryNames.getSchema(name),
            TemporaryNames.removeSchema(name),
            AnalysisErrors.NO_POSITION));
  }

  /** Lets the rest of a DDL statement find a relation that it defines. */
  public void addCreatedRelation(Relation relation) {
    createdRelations.put(CatalogSql.formatQualifiedName(relation.name()), relation);
  }

  /**
   * Analyzes the stored text of {@code owner}, in which no temporary relation shadows a permanent
   * one's names.
   */
  public <T> T analyzeStoredText(Relation owner, Supplier<T> analysis) {
    List<String> previous = searchPath;
    searchPath =
        SEARCH_PATH.subList(TemporaryNames.isTemporary(owner.name()) ? 0 : 1, SEARCH_PATH.size());
    T result = analysis.get();
    searchPath = previous;
    return result;
  }

  public Relation getRelation(RelationName name) {
    Relation relation = findRelation(name);
    if (relation == null) {
      throw AnalysisErrors.createUndefinedRelation(name);
    }
    return relation;
  }

  /** Returns the table that a write names. */
  public TableDescriptor getWritableTable(RelationName name) {
    return switch (getRelation(name)) {
      case TableDescriptor table -> table;
      case ViewDescriptor _ ->
          throw AnalysisErrors.createUnsupported("writing to a view", name.position());
      case SequenceDescriptor _ ->
          throw createError(
              SqlState.WRONG_OBJECT_TYPE, "cannot change sequence \"" + name.name() + "\"");
      case SystemTable _ ->
          throw createError(
              SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table " + name.name());
    };
  }

  public List<Relation> getRelations() {
    return List.copyOf(relations);
  }

  public void setActions(List<ReferentialAction> newActions) {
    actions = newActions;
  }

  public void requestRowLocks() {
    locksRows = true;
  }

  /** Completes the analysis of a statement that returns {@code result}. */
  public AnalyzedStatement createStatement(Command command, QueryResult result) {
    PlanNode root = result.createPlan(this);
    Trees.checkHeight(root);
    return new AnalyzedStatement(
        command,
        root,
        actions.isEmpty()
            ? result.getNames()
            : result.getNames().subList(0, actions.getFirst().oldOutputs().getFirst()),
        origins.traceOutputs(root),
        coercer.getParameterTypes(),
        getRelations(),
        privileges.listRequirements(locksRows),
        locksRows,
        actions,
        nextId);
  }

  public WholeRowTracker getWholeRows() {
    return wholeRows;
  }
}

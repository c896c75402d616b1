package io.lepanto.sql.analyzer.scope;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.RangeVariable.Field;
import io.lepanto.sql.ast.ValueExpression.ColumnName;
import io.lepanto.sql.ast.ValueExpression.Wildcard;
import io.lepanto.sql.catalog.ViewDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression.ColumnReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names that an expression can see: those of its own query, and through {@code parent} those of
 * the enclosing queries.
 *
 * @param level the query that owns {@code variables} and collects the aggregates over them
 * @param clause where in that query the expression is
 * @param view the view whose stored query is being expanded, if any
 */
public record Scope(
    @Nullable Scope parent,
    QueryLevel level,
    Clause clause,
    List<RangeVariable> variables,
    Map<String, CommonTable> commonTables,
    @Nullable ViewDescriptor view) {

  private static final Set<String> SYSTEM_COLUMNS =
      Set.of("ctid", "xmin", "xmax", "cmin", "cmax", "tableoid");

  /** Returns a scope that sees no names. */
  public static Scope createRoot(AnalysisContext context, @Nullable ViewDescriptor view) {
    return new Scope(null, new QueryLevel(context), Clause.FROM, List.of(), Map.of(), view);
  }

  public AnalysisContext getContext() {
    return level.getContext();
  }

  /** Returns the scope of a new query level that is nested in this one. */
  public Scope createChild() {
    return new Scope(
        this, new QueryLevel(getContext()), Clause.FROM, List.of(), commonTables, view);
  }

  public Scope withClause(Clause newClause) {
    return new Scope(parent, level, newClause, variables, commonTables, view);
  }

  public Scope withVariables(List<RangeVariable> newVariables) {
    return new Scope(parent, level, clause, newVariables, commonTables, view);
  }

  public Scope withCommonTable(String name, CommonTable table) {
    Map<String, CommonTable> tables = new HashMap<>(commonTables);
    tables.put(name, table);
    return new Scope(parent, level, clause, variables, tables, view);
  }

  /** Returns whether this query level, ignoring enclosing ones, has a column of this name. */
  public boolean hasLocalColumn(String name) {
    return RangeVariable.listExposedFields(variables).stream()
        .anyMatch(field -> field.name().equals(name));
  }

  public ColumnReference resolveColumn(ColumnName name) {
    if (!name.qualifier().isEmpty()) {
      Scope owner = resolveQualifier(name.qualifier(), name.position());
      Field field = findField(owner.listFields(name.qualifier().getLast()), name);
      if (field == null) {
        rejectSystemColumn(name);
        throw createError(
            SqlState.UNDEFINED_COLUMN,
            "column %s.%s does not exist".formatted(name.qualifier().getLast(), name.name()),
            name.position());
      }
      return owner.createReference(field, name.position());
    }
    for (Scope scope = this; scope != null; scope = scope.parent) {
      Field field = findField(RangeVariable.listExposedFields(scope.variables), name);
      if (field != null) {
        return scope.createReference(field, name.position());
      }
    }
    if (!variables.isEmpty()) {
      rejectSystemColumn(name);
    }
    if (isRowReference(name)) {
      throw AnalysisErrors.createUnsupported("a whole-row reference", name.position());
    } else if (findVariableOwner(name.name()) != null) {
      return (ColumnReference)
          expandWildcard(new Wildcard(List.of(name.name()), name.position()))
              .getFirst()
              .expression();
    }
    throw createError(
        SqlState.UNDEFINED_COLUMN,
        "column \"" + name.name() + "\" does not exist",
        name.position());
  }

  /** Returns whether {@code name} means a whole row of a FROM item, and not a column. */
  public boolean isRowReference(ColumnName name) {
    for (Scope scope = this; scope != null; scope = scope.parent) {
      if (scope.hasLocalColumn(name.name())) {
        return false;
      }
    }
    Scope owner = name.qualifier().isEmpty() ? findVariableOwner(name.name()) : null;
    return owner != null && !getContext().getWholeRows().isScalar(owner.listFields(name.name()));
  }

  public WholeRowTracker.NullRowMeaning getNullRowMeaning(Wildcard row) {
    Scope owner = resolveQualifier(row.qualifier(), row.position());
    return getContext().getWholeRows().getMeaning(owner.listFields(row.qualifier().getLast()));
  }

  private static void rejectSystemColumn(ColumnName name) {
    if (SYSTEM_COLUMNS.contains(name.name())) {
      throw AnalysisErrors.createUnsupported("the system column " + name.name(), name.position());
    }
  }

  public List<Output> expandWildcard(Wildcard wildcard) {
    int position = wildcard.position();
    boolean isQualified = !wildcard.qualifier().isEmpty();
    if (!isQualified && variables.isEmpty()) {
      throw createError(
          SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid", position);
    }
    Scope owner = isQualified ? resolveQualifier(wildcard.qualifier(), position) : this;
    List<Field> fields =
        isQualified
            ? owner.listFields(wildcard.qualifier().getLast())
            : RangeVariable.listExposedFields(variables);
    return fields.stream()
        .map(field -> new Output(field.name(), owner.createReference(field, position), position))
        .toList();
  }

  private Scope resolveQualifier(List<String> qualifier, int position) {
    Scope owner = findVariableOwner(qualifier.getLast());
    boolean hasValidSchema =
        qualifier.size() == 1
            || getContext().getCatalog().findRelation(qualifier.getFirst(), qualifier.getLast())
                != null;
    if (owner == null
        && clause == Clause.RETURNING
        && List.of("old", "new").contains(qualifier.getLast())) {
      throw AnalysisErrors.createUnsupported("OLD or NEW in RETURNING", position);
    }
    if (owner == null || !hasValidSchema) {
      throw createError(
          SqlState.UNDEFINED_TABLE,
          "missing FROM-clause entry for table \"" + qualifier.getLast() + "\"",
          position);
    }
    return owner;
  }

  private @Nullable Scope findVariableOwner(String variableName) {
    if (variables.stream().anyMatch(variable -> variableName.equals(variable.name()))) {
      return this;
    }
    return parent == null ? null : parent.findVariableOwner(variableName);
  }

  private List<Field> listFields(String variableName) {
    return variables.stream()
        .filter(variable -> variableName.equals(variable.name()))
        .flatMap(variable -> variable.fields().stream())
        .toList();
  }

  private static @Nullable Field findField(List<Field> fields, ColumnName name) {
    List<Field> matches =
        fields.stream().filter(field -> field.name().equals(name.name())).toList();
    if (matches.size() > 1) {
      throw createError(
          SqlState.AMBIGUOUS_COLUMN,
          "column reference \"" + name.name() + "\" is ambiguous",
          name.position());
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  private ColumnReference createReference(Field field, int position) {
    getContext().getDependencies().addReference(field.column());
    getContext().getPrivileges().addReference(field);
    if (clause == Clause.CHECK) {
      getContext().getDependencies().addCheckReference(field.column(), position);
    }
    return level.createInputReference(field.column(), position);
  }

  /**
   * Returns the name of a column of this level as errors print it, with its table if it has one.
   */
  public String describeColumn(Column column) {
    for (RangeVariable variable : variables) {
      for (Field field : variable.fields()) {
        if (variable.name() != null && field.column().equals(column)) {
          return variable.name() + "." + field.name();
        }
      }
    }
    return column.name();
  }
}

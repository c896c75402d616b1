package io.lepanto.sql.analyzer.scope;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.query.WindowUse;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.ast.WindowSpecification;
import io.lepanto.sql.function.FunctionSignature;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the expressions of one SELECT require from its plan. Aggregates, window functions and
 * set-returning functions stand in expressions as references to the columns that are assigned here.
 */
public final class QueryLevel {
  /** A call of an aggregate function. */
  public record AggregateUse(
      FunctionSignature function,
      List<Expression> arguments,
      boolean isDistinct,
      @Nullable Expression filter,
      List<Ordering> orderBy) {}

  /**
   * The distinct values of {@code key} in each group, which only a {@link PercentileUse} may read.
   */
  public record DistinctValueUse(Ordering key) {}

  /** A percentile of the column {@code value}, with its {@code fraction} in ascending order. */
  public record FractionUse(Column value, Expression fraction) {}

  /** A property of each of the distinct values in the column {@code value}. */
  public record ValueStatisticUse(Column value, ValueStatistic statistic) {}

  /** What is known about a distinct value within its group. No count includes NULLs. */
  public enum ValueStatistic {
    /** The rows that have the value. */
    FREQUENCY,
    /** The rows that have the value or an earlier one. */
    LAST_RANK,
    /** The rows of the group. */
    TOTAL,
    /** The most frequent value of the group; of several, the first. */
    MODE
  }

  /** The {@code result} for any of a group's distinct values that passes {@code filter}. */
  public record PercentileUse(Expression result, @Nullable Expression filter) {}

  /** The kinds of column that an expression of this level can refer to. */
  public enum Origin {
    INPUT,
    AGGREGATE,
    WINDOW,
    SET_RETURNING
  }

  private final AnalysisContext context;
  private final Map<Column, Origin> origins = new HashMap<>();
  private final IdentityHashMap<Expression, Integer> positions = new IdentityHashMap<>();
  private final Map<Object, Column> columnsByUse = new HashMap<>();
  private final Map<Column, Object> usesByColumn = new LinkedHashMap<>();
  private final Map<String, WindowSpecification> namedWindows = new HashMap<>();
  private final List<PlanNode.Scan> scans = new ArrayList<>();
  private final Map<Column, Expression> mergedColumns = new HashMap<>();

  /** A call of GROUPING. */
  public record GroupingUse(List<Expression> arguments) {}

  QueryLevel(AnalysisContext context) {
    this.context = context;
  }

  AnalysisContext getContext() {
    return context;
  }

  ColumnReference createInputReference(Column column, int position) {
    return createReference(column, Origin.INPUT, position);
  }

  private ColumnReference createReference(Column column, Origin origin, int position) {
    ColumnReference reference = new ColumnReference(column);
    origins.put(column, origin);
    positions.put(reference, position);
    return reference;
  }

  /**
   * Registers a call and returns a reference to its result.
   *
   * @param use one of the records of this class, a {@link WindowUse}, or a set-returning {@link
   *     Call}
   * @param isVolatile whether the call must not share its result with an equal call
   */
  public ColumnReference addUse(
      Object use, Origin origin, Column output, boolean isVolatile, int position) {
    Column column = isVolatile ? output : columnsByUse.computeIfAbsent(use, _ -> output);
    usesByColumn.put(column, use);
    return createReference(column, origin, position);
  }

  /** Returns the registered calls of one kind by their result columns, in order of appearance. */
  public <T> Map<Column, T> getUses(Class<T> useClass) {
    Map<Column, T> uses = new LinkedHashMap<>();
    usesByColumn.forEach(
        (column, use) -> {
          if (useClass.isInstance(use)) {
            uses.put(column, useClass.cast(use));
          }
        });
    return uses;
  }

  public void treatAsInput(Column column) {
    origins.put(column, Origin.INPUT);
  }

  /** Records that USING computes {@code column} from the columns of the joined tables. */
  public void addMergedColumn(Column column, Expression definition) {
    mergedColumns.put(column, definition);
    Expressions.listColumns(List.of(definition)).forEach(this::treatAsInput);
  }

  public @Nullable Expression findMergedDefinition(Column column) {
    return mergedColumns.get(column);
  }

  public boolean hasColumns(Origin origin) {
    return origins.containsValue(origin);
  }

  /** Returns the origin of a referenced column of this level, and null for any other column. */
  public @Nullable Origin getOrigin(Column column) {
    return origins.get(column);
  }

  public int getPosition(Expression reference) {
    return positions.getOrDefault(reference, AnalysisErrors.NO_POSITION);
  }

  /** Fails with the given error if one of {@code expressions} uses a column of {@code origin}. */
  public void rejectOrigin(
      List<Expression> expressions, Origin origin, SqlState sqlState, String message) {
    for (ColumnReference reference : Trees.listReferences(expressions)) {
      if (origins.get(reference.column()) == origin) {
        throw createError(sqlState, message, getPosition(reference));
      }
    }
  }

  public Map<String, WindowSpecification> getNamedWindows() {
    return namedWindows;
  }

  /** Returns the tables in FROM, whose primary keys determine their other columns. */
  public List<PlanNode.Scan> getScans() {
    return scans;
  }
}

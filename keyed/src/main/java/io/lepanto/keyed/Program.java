package io.lepanto.keyed;

import io.lepanto.catalog.RelationVersion;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanTrees;
import io.lepanto.sql.plan.ReferenceCheck;
import io.lepanto.sql.plan.SortKey;
import io.lepanto.transaction.LockMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a keyed statement that runs at a fragment.
 *
 * <p>Its rows all have the columns of {@code layout}, which its steps fill in. The root starts with
 * the rows that the gateway sends, and an init pipeline with one empty row.
 *
 * @param parameterCount the number of bind parameters; the results of init pipelines follow them
 * @param sentParameters the indexes of the bind parameters that the steps read
 * @param sentColumns the columns of the rows that the gateway sends
 * @param readsSettings whether the steps need {@link StatementContext#settings}
 * @param hasVolatileInitPipeline whether two fragments could compute different init results
 * @param isSubquery whether it computes a parameter, so that an error only declines the statement
 */
record Program(
    List<RelationVersion> relations,
    List<Column> layout,
    int parameterCount,
    List<Integer> sentParameters,
    List<Column> sentColumns,
    boolean readsSettings,
    boolean hasVolatileInitPipeline,
    boolean isSubquery,
    List<Pipeline> initPipelines,
    Pipeline root) {

  /** The first column of every layout: the index of the gateway's row from which a row stems. */
  static final Column ORDINAL = new Column(-1, "ordinal", DataType.BIGINT);

  /** The most rows that one statement receives, and the most that it reads by key ranges. */
  static final int MAX_ROW_COUNT = 1024;

  /** The input of a plan node that a step holds. */
  static final PlanNode PLACEHOLDER = new PlanNode.Values(List.of(), List.of());

  static PlanNode.Limit detachLimit(PlanNode.Limit limit) {
    return new PlanNode.Limit(PLACEHOLDER, limit.count(), limit.offset());
  }

  /** Returns what {@code step} evaluates, with a reference for each other column that it reads. */
  static List<Expression> listExpressions(Step step) {
    List<Expression> expressions = new ArrayList<>();
    List<Column> columns =
        new ArrayList<>(step instanceof AllRowsStep all ? all.partitionColumns() : List.of());
    switch (step) {
      case Compute compute -> expressions.add(compute.expression());
      case ComputeByOrdinal compute -> expressions.addAll(compute.expressions());
      case Filter filter -> expressions.add(filter.condition());
      case Verify verify -> expressions.add(verify.condition());
      case Lookup lookup -> expressions.addAll(lookup.access().listExpressions());
      case Generate generate -> expressions.addAll(generate.function().arguments());
      case Limit limit -> expressions.addAll(PlanTrees.getExpressions(limit.limit()));
      case Write(PlanNode.Write write) -> {
        expressions.addAll(PlanTrees.getExpressions(write));
        columns.addAll(write.oldKey());
        columns.addAll(write.newRow());
      }
      case CheckReference check -> columns.addAll(check.columns());
      case Sort sort -> sort.keys().forEach(key -> columns.add(key.column()));
      case RowNumber number -> number.order().forEach(key -> columns.add(key.column()));
      case Aggregate aggregate ->
          aggregate.calls().forEach(call -> columns.addAll(call.listInputs()));
      case EndJoin join -> columns.add(join.rowId());
      case BeginJoin _ -> {}
    }
    expressions.addAll(Expressions.createReferences(columns));
    return expressions;
  }

  static List<Column> listSetColumns(Step step) {
    return switch (step) {
      case Compute compute -> List.of(compute.column());
      case ComputeByOrdinal compute -> List.of(compute.column());
      case Lookup lookup ->
          Stream.concat(lookup.columns().stream(), Stream.ofNullable(lookup.mark())).toList();
      case Generate generate -> generate.function().columns();
      case Aggregate aggregate -> aggregate.calls().stream().map(AggregateCall::output).toList();
      case RowNumber number -> List.of(number.column());
      case BeginJoin join -> List.of(join.rowId());
      case EndJoin join -> Stream.ofNullable(join.mark()).toList();
      default -> List.of();
    };
  }

  /** Returns whether {@code step} can have any number of rows for each of its input rows. */
  static boolean multipliesRows(Step step) {
    return step instanceof Generate
        || (step instanceof Lookup lookup && lookup.getExtent() != AccessPath.Extent.ROW);
  }

  /** Returns whether {@code step} has a row even without input. */
  static boolean isGlobalAggregate(Step step) {
    return step instanceof Aggregate aggregate && aggregate.partitionColumns().isEmpty();
  }

  /** Returns whether some of {@code steps} combines rows that stem from different input rows. */
  static boolean combinesInputRows(List<Step> steps) {
    Set<Column> rowIds = new HashSet<>();
    for (Step step : steps) {
      if (step instanceof BeginJoin join) {
        rowIds.add(join.rowId());
      } else if (step instanceof AllRowsStep all
          && Collections.disjoint(all.partitionColumns(), rowIds)) {
        return true;
      }
    }
    return false;
  }

  /** Returns a hash that programs share if they differ only in their constants. */
  int computeShapeHash() {
    return Objects.hash(
        listSteps(Lookup.class).stream()
            .map(step -> List.of(step.schema().tableId(), (long) step.access().prefix().size()))
            .toList(),
        root.outputs().stream().map(Column::name).toList());
  }

  /** Returns the steps of all pipelines that are of {@code type}. */
  <T extends Step> List<T> listSteps(Class<T> type) {
    return Stream.concat(initPipelines.stream(), Stream.of(root))
        .flatMap(pipeline -> pipeline.steps().stream())
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  /** Returns whether the result is the union of the results for each of the gateway's rows. */
  boolean isSplittable() {
    return !hasVolatileInitPipeline && !combinesInputRows(root.steps());
  }

  boolean writesReplicatedTable() {
    return listSteps(Write.class).stream()
        .anyMatch(step -> step.write().table().schema().isReplicated());
  }

  /** Returns this program with another root, whose rows arrive with {@code newSentColumns}. */
  Program withRoot(List<Column> newSentColumns, List<Step> steps, List<Column> outputs) {
    return new Program(
        relations,
        layout,
        parameterCount,
        sentParameters,
        newSentColumns,
        readsSettings,
        hasVolatileInitPipeline,
        isSubquery,
        initPipelines,
        new Pipeline(steps, outputs));
  }

  /** Steps, each of which transforms all rows before the next one starts. */
  record Pipeline(List<Step> steps, List<Column> outputs) {}

  /** One operation on the rows of a pipeline. */
  sealed interface Step {}

  /** A step whose output for one row depends on the others that equal it in some columns. */
  sealed interface AllRowsStep extends Step {
    default List<Column> partitionColumns() {
      return List.of();
    }
  }

  /** Sets {@code column} in every row. */
  record Compute(Column column, Expression expression) implements Step {}

  /** Sets {@code column} in each row to the expression at the row's ordinal. */
  record ComputeByOrdinal(Column column, List<Expression> expressions) implements Step {}

  /** Keeps the rows for which {@code condition} is true. */
  record Filter(Expression condition) implements Step {}

  /** Declines the statement unless {@code condition}, that a row has its index entry, is true. */
  record Verify(Expression condition) implements Step {}

  /**
   * Joins each row with the rows of a table that it finds by key.
   *
   * @param type a join type that does not track the matches of the table's rows
   * @param columns one for each column of the table
   * @param topRows not null if only the first matches of each row are needed
   * @param indexName not null if the table is that of an index
   */
  record Lookup(
      JoinType type,
      TableSchema schema,
      List<Column> columns,
      KeyAccess access,
      @Nullable TopRows topRows,
      @Nullable Column mark,
      LockMode lockMode,
      @Nullable String indexName)
      implements Step {
    AccessPath.Extent getExtent() {
      return access.getExtent(schema, topRows != null);
    }
  }

  /** Repeats each row for each value of a set-returning function. */
  record Generate(PlanNode.TableFunction function) implements Step {}

  /**
   * Gives each row a distinct {@code rowId}, before the steps of a join's inner input. Unless the
   * join is an inner one, it keeps the rows for its {@link EndJoin}.
   */
  record BeginJoin(JoinType type, Column rowId) implements Step {}

  /** Computes a join from the rows that its {@link BeginJoin} has kept, and their matches. */
  record EndJoin(JoinType type, Column rowId, @Nullable Column mark) implements Step {}

  /** Numbers the rows of each partition, and keeps the order of all rows. */
  record RowNumber(List<Column> partitionColumns, List<SortKey> order, Column column)
      implements AllRowsStep {}

  /** Applies a write, whose own input is a placeholder. */
  record Write(PlanNode.Write write) implements Step {}

  /** Locks the parent row of each row, or fails. See {@link ReferenceCheck}. */
  record CheckReference(
      ReferenceCheck.Description description, TableSchema parent, List<Column> columns)
      implements Step {}

  /** Makes one row of each group, and exactly one row if there are no {@code partitionColumns}. */
  record Aggregate(List<Column> partitionColumns, List<AggregateCall> calls)
      implements AllRowsStep {}

  /** Orders the rows. */
  record Sort(List<SortKey> keys) implements AllRowsStep {}

  /** Applies a limit, whose own input is a placeholder. */
  record Limit(PlanNode.Limit limit) implements AllRowsStep {}
}

package io.lepanto.keyed;

import io.lepanto.catalog.RelationVersion;
import io.lepanto.common.table.TableSchema;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.SortKey;
import io.lepanto.transaction.LockMode;
import java.util.List;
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
 */
record Program(
    List<RelationVersion> relations,
    List<Column> layout,
    int parameterCount,
    List<Integer> sentParameters,
    List<Column> sentColumns,
    boolean readsSettings,
    boolean hasVolatileInitPipeline,
    List<Pipeline> initPipelines,
    Pipeline root) {

  /** The first column of every layout: the index of the gateway's row from which a row stems. */
  static final Column ORDINAL = new Column(-1, "ordinal", DataType.BIGINT);

  /** The most rows that one statement receives, and the most that it reads by key ranges. */
  static final int MAX_ROW_COUNT = 1024;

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
    return !hasVolatileInitPipeline
        && root.steps().stream().noneMatch(AllRowsStep.class::isInstance);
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
        initPipelines,
        new Pipeline(steps, outputs));
  }

  /** Steps, each of which transforms all rows before the next one starts. */
  record Pipeline(List<Step> steps, List<Column> outputs) {}

  /** One operation on the rows of a pipeline. */
  sealed interface Step {}

  /** A step whose output for one row depends on the others, so that all need one fragment. */
  sealed interface AllRowsStep extends Step {}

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
   * @param indexName not null if the table is that of an index
   */
  record Lookup(
      JoinType type,
      TableSchema schema,
      List<Column> columns,
      KeyAccess access,
      @Nullable Column mark,
      LockMode lockMode,
      @Nullable String indexName)
      implements Step {}

  /** Applies a write, whose own input is a placeholder. */
  record Write(PlanNode.Write write) implements Step {}

  /** Makes one row of each group, and exactly one row if there are no {@code groupColumns}. */
  record Aggregate(List<Column> groupColumns, List<AggregateCall> calls) implements AllRowsStep {}

  /** Orders the rows. */
  record Sort(List<SortKey> keys) implements AllRowsStep {}

  /** Applies a limit, whose own input is a placeholder. */
  record Limit(PlanNode.Limit limit) implements AllRowsStep {}
}

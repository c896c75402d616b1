package io.lepanto.sql.plan;

import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.function.FunctionSignature;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relational operator. Plans do not say where rows are: the executor tracks that and adds the
 * exchanges. Row order survives only from a {@link Sort} through {@link Filter}, {@link Project},
 * {@link Limit} and a LATERAL join.
 */
public sealed interface PlanNode {
  /** Returns the output columns, in the order in which batches hold them. */
  List<Column> getOutputs();

  /** Returns the child nodes, excluding subqueries inside expressions. */
  List<PlanNode> getInputs();

  /** A node without children. */
  sealed interface Leaf extends PlanNode {
    List<Column> columns();

    @Override
    default List<Column> getOutputs() {
      return columns();
    }

    @Override
    default List<PlanNode> getInputs() {
      return List.of();
    }
  }

  /** A node with one child, whose columns it emits unless it overrides {@link #getOutputs}. */
  sealed interface Unary extends PlanNode {
    PlanNode input();

    @Override
    default List<Column> getOutputs() {
      return input().getOutputs();
    }

    @Override
    default List<PlanNode> getInputs() {
      return List.of(input());
    }
  }

  /**
   * The rows of a table for which {@code filter} is true.
   *
   * @param columns the output columns
   * @param tableColumns one column for each column of the table, read or not; {@code columns} and
   *     {@code filter} refer to these
   */
  record Scan(
      TableDescriptor table,
      List<Column> tableColumns,
      List<Column> columns,
      @Nullable Expression filter)
      implements Leaf {}

  /** Literal rows. One row without columns is the input of a SELECT without FROM. */
  record Values(List<Column> columns, List<List<Expression>> rows) implements Leaf {}

  /** A set-returning function, such as generate_series. */
  record TableFunction(FunctionSignature function, List<Expression> arguments, List<Column> columns)
      implements Leaf {}

  /**
   * Rows that the session supplies on the gateway under {@code name}: COPY data or a system table.
   * The optimizer does not prune its columns.
   */
  record GatewayInput(String name, List<Column> columns) implements Leaf {}

  /** The rows of the enclosing {@link With} that has this id, with columns by position. */
  record CteScan(int cteId, List<Column> columns) implements Leaf {}

  /** Evaluates {@code definition} once, however often {@code body} reads it. */
  record With(int cteId, PlanNode definition, PlanNode body) implements PlanNode {
    @Override
    public List<Column> getOutputs() {
      return body.getOutputs();
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(definition, body);
    }
  }

  /** The rows for which {@code condition} is true. */
  record Filter(PlanNode input, Expression condition) implements Unary {}

  /**
   * Computes {@code columns[i]} as {@code expressions[i]}. A column that passes through keeps its
   * id, with a reference to itself as its expression.
   */
  record Project(PlanNode input, List<Column> columns, List<Expression> expressions)
      implements Unary {
    /** Returns this projection with those of {@code inputColumns} appended that it lacks. */
    public Project passThroughColumns(List<Column> inputColumns) {
      List<Column> missing =
          inputColumns.stream().distinct().filter(column -> !columns.contains(column)).toList();
      return new Project(
          input,
          Stream.concat(columns.stream(), missing.stream()).toList(),
          Stream.concat(expressions.stream(), Expressions.createReferences(missing).stream())
              .toList());
    }

    @Override
    public List<Column> getOutputs() {
      return columns;
    }
  }

  /** An equality between a column of each input of a join. */
  record JoinKey(Column left, Column right, boolean nullsAreEqual) {}

  /**
   * Two rows match if all {@code keys} are equal and {@code condition} is true. The analyzer leaves
   * {@code keys} empty for the optimizer to extract.
   *
   * @param mark the column that a MARK join adds
   */
  record Join(
      JoinType type,
      PlanNode left,
      PlanNode right,
      List<JoinKey> keys,
      @Nullable Expression condition,
      @Nullable Column mark)
      implements PlanNode {
    @Override
    public List<Column> getOutputs() {
      List<Column> outputs = new ArrayList<>();
      appendOutputs(this, outputs);
      return List.copyOf(outputs);
    }

    /** A list for each level of a tree of joins would take quadratic time. */
    private static void appendOutputs(PlanNode node, List<Column> outputs) {
      if (!(node instanceof Join join)) {
        outputs.addAll(node.getOutputs());
        return;
      }
      if (join.type.emitsLeftColumns()) {
        appendOutputs(join.left, outputs);
      }
      if (join.type.emitsRightColumns()) {
        appendOutputs(join.right, outputs);
      }
      if (join.mark != null) {
        outputs.add(join.mark);
      }
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(left, right);
    }
  }

  /**
   * One row for each group, or exactly one row if there are no {@code groupColumns}. Without
   * aggregates this is DISTINCT.
   */
  record Aggregate(PlanNode input, List<Column> groupColumns, List<AggregateCall> aggregates)
      implements Unary {
    @Override
    public List<Column> getOutputs() {
      return Stream.concat(groupColumns.stream(), aggregates.stream().map(AggregateCall::output))
          .toList();
    }
  }

  /** Emits each input row once for each projection, as grouping sets need. */
  record Expand(PlanNode input, List<Column> columns, List<List<Expression>> projections)
      implements Unary {
    @Override
    public List<Column> getOutputs() {
      return columns;
    }
  }

  /**
   * Appends one column for each call.
   *
   * @param maxRank if positive, the only call is a rank, and rows whose rank is larger may be
   *     omitted
   */
  record Window(
      PlanNode input,
      List<Column> partitionBy,
      List<SortKey> orderBy,
      List<WindowCall> calls,
      long maxRank)
      implements Unary {
    public Window(
        PlanNode input, List<Column> partitionBy, List<SortKey> orderBy, List<WindowCall> calls) {
      this(input, partitionBy, orderBy, calls, 0);
    }

    @Override
    public List<Column> getOutputs() {
      return Stream.concat(input.getOutputs().stream(), calls.stream().map(WindowCall::output))
          .toList();
    }
  }

  /** The rows of all inputs, whose outputs correspond to {@code columns} by position. */
  record UnionAll(List<PlanNode> inputs, List<Column> columns) implements PlanNode {
    @Override
    public List<Column> getOutputs() {
      return columns;
    }

    @Override
    public List<PlanNode> getInputs() {
      return inputs;
    }
  }

  /**
   * The rows of {@code initial}, and then those of {@code step} until it yields none. A {@link
   * CteScan} of {@code cteId} in {@code step} reads the rows of the previous iteration.
   *
   * @param distinctKeys for UNION, expressions over {@code columns} by which a row that repeats an
   *     earlier one is dropped; empty for UNION ALL
   */
  record RecursiveUnion(
      int cteId,
      PlanNode initial,
      PlanNode step,
      List<Column> columns,
      List<Expression> distinctKeys)
      implements PlanNode {
    @Override
    public List<Column> getOutputs() {
      return columns;
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(initial, step);
    }
  }

  /** The operators of a {@link SetOperation}. */
  enum SetOperator {
    INTERSECT,
    EXCEPT
  }

  /** INTERSECT or EXCEPT, with columns by position. The optimizer turns it into joins. */
  record SetOperation(
      SetOperator operator, boolean isAll, PlanNode left, PlanNode right, List<Column> columns)
      implements PlanNode {
    @Override
    public List<Column> getOutputs() {
      return columns;
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(left, right);
    }
  }

  /** Orders the rows. */
  record Sort(PlanNode input, List<SortKey> keys) implements Unary {}

  /** LIMIT and OFFSET, as bigint expressions without column references. */
  record Limit(PlanNode input, @Nullable Expression count, @Nullable Expression offset)
      implements Unary {}

  /** A CHECK constraint over the new columns of a {@link Write}. False violates it. */
  record Check(String name, Expression condition) {}

  /** The target table of a COPY, and the bigint column with the line of each row of its data. */
  record SourceLine(String tableName, Column column) {}

  /**
   * INSERT, UPDATE or DELETE. For each input row it removes the old row and adds the new one, after
   * checking NOT NULL, {@code checks} and the primary key, and emits the input row for RETURNING.
   * No old row occurs twice in the input.
   *
   * <p>An old key that contains a NULL removes nothing, which lets ON CONFLICT mix inserts with
   * updates. If {@code table} is an index, a new row whose key contains a NULL adds nothing. The
   * input of a write to an index is the write to its table.
   *
   * @param oldKey the primary key of the row to remove, in key order; empty for INSERT
   * @param newRow one column for each column of the table; empty for DELETE
   * @param sourceLine for COPY, what the error for a duplicate key names
   */
  record Write(
      PlanNode input,
      TableDescriptor table,
      List<Column> oldKey,
      List<Column> newRow,
      List<Check> checks,
      @Nullable SourceLine sourceLine,
      List<ReferenceCheck> referenceChecks)
      implements Unary {
    public Write(
        PlanNode input,
        TableDescriptor table,
        List<Column> oldKey,
        List<Column> newRow,
        List<Check> checks,
        @Nullable SourceLine sourceLine) {
      this(input, table, oldKey, newRow, checks, sourceLine, List.of());
    }

    public Write withReferenceChecks(List<ReferenceCheck> newChecks) {
      return new Write(input, table, oldKey, newRow, checks, sourceLine, newChecks);
    }

    /** Returns the columns that travel with a new row: its own, and then its line, if any. */
    public List<Column> listInsertedColumns() {
      return sourceLine == null
          ? newRow
          : Stream.concat(newRow.stream(), Stream.of(sourceLine.column())).toList();
    }
  }
}

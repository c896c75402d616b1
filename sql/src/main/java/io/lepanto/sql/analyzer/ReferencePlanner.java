package io.lepanto.sql.analyzer;

import static java.util.Objects.requireNonNull;

import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.result.ReferentialAction;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Output;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.ReferenceCheck;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans the enforcement of foreign keys for a write that replaces {@code oldRow} by {@code newRow}.
 *
 * @param assignedColumns the columns in which the two can differ, if both exist
 */
record ReferencePlanner(
    AnalysisContext context,
    TableDescriptor table,
    List<Column> oldRow,
    List<Column> newRow,
    Set<Integer> assignedColumns) {
  static ReferenceCheck.Description describeKey(ForeignKey key, TableDescriptor child) {
    return describeKey(key, child, key.parentColumns());
  }

  private static ReferenceCheck.Description describeKey(
      ForeignKey key, TableDescriptor child, List<Integer> parentOrder) {
    return new ReferenceCheck.Description(
        key.name(),
        child.name(),
        key.parentName(),
        WritePlanner.selectByIndex(child.columns(), key.columns()),
        key.parentColumns().stream().map(parentOrder::indexOf).toList());
  }

  /** Returns each distinct {@code key} of the rows that have no NULL in {@code requiredColumns}. */
  static PlanNode selectDistinctKeys(
      PlanNode rows, List<Column> requiredColumns, List<Column> key) {
    List<Expression> conditions =
        Expressions.createReferences(requiredColumns).stream()
            .<Expression>map(value -> new Expression.Not(new Expression.IsNull(value)))
            .toList();
    return new PlanNode.Aggregate(
        new PlanNode.Filter(rows, Expressions.combineOperands(true, conditions)),
        key.stream().distinct().toList(),
        List.of());
  }

  static List<Expression> compareValues(
      ComparisonOperator operator, List<Expression> left, List<Expression> right) {
    return IntStream.range(0, left.size())
        .<Expression>mapToObj(
            index -> new Expression.Comparison(operator, left.get(index), right.get(index)))
        .toList();
  }

  /**
   * Returns the checks of the table's own keys, and adds the columns that they need to {@code
   * input}.
   */
  List<ReferenceCheck> planChecks(ProjectionBuilder input) {
    return table.properties().foreignKeys().stream()
        .filter(
            key ->
                !newRow.isEmpty()
                    && !WritePlanner.selectKey(newRow, key.columns())
                        .equals(WritePlanner.selectKey(oldRow, key.columns())))
        .map(key -> planCheck(key, input))
        .toList();
  }

  /**
   * Returns the actions of the keys that refer to the table, and appends their values to {@code
   * outputs}.
   */
  List<ReferentialAction> planActions(List<Output> outputs) {
    List<ReferentialAction> actions = new ArrayList<>();
    for (Relation relation :
        oldRow.isEmpty() ? List.<Relation>of() : context.getCatalog().listUserRelations()) {
      if (relation instanceof TableDescriptor child) {
        for (ForeignKey key : child.properties().foreignKeys()) {
          if (key.parentName().equals(table.name())
              && (newRow.isEmpty()
                  || !Collections.disjoint(key.parentColumns(), assignedColumns))) {
            context.getStoredRelation(child.name()); // The plan must not outlive the key.
            actions.add(
                new ReferentialAction(
                    child,
                    key,
                    table,
                    addOutputs(oldRow, key, outputs),
                    addOutputs(newRow, key, outputs)));
          }
        }
      }
    }
    return actions;
  }

  private static List<Integer> addOutputs(List<Column> row, ForeignKey key, List<Output> outputs) {
    int firstIndex = outputs.size();
    for (Column column : WritePlanner.selectKey(row, key.parentColumns())) {
      outputs.add(
          new Output(
              column.name(), new Expression.ColumnReference(column), AnalysisErrors.NO_POSITION));
    }
    return IntStream.range(firstIndex, outputs.size()).boxed().toList();
  }

  private ReferenceCheck planCheck(ForeignKey key, ProjectionBuilder input) {
    ForeignKey.UniqueKey parent =
        requireNonNull(
            key.findUniqueKey((TableDescriptor) context.getStoredRelation(key.parentName())));
    List<Integer> keyIndexes =
        parent.columns().stream()
            .map(column -> key.columns().get(key.parentColumns().indexOf(column)))
            .toList();
    List<Column> columns = new ArrayList<>(WritePlanner.selectByIndex(newRow, keyIndexes));
    if (!oldRow.isEmpty()) {
      Expression isChanged =
          Expressions.combineOperands(
              false,
              compareValues(
                  ComparisonOperator.DISTINCT,
                  Expressions.selectReferences(oldRow, keyIndexes),
                  Expressions.createReferences(columns)));
      columns.add(
          input.addColumn(
              Expressions.createOptional(isChanged, Expression.Constant.TRUE), "is_changed"));
    }
    List<Column> providedKey =
        key.parentName().equals(table.name())
            ? WritePlanner.selectByIndex(newRow, parent.columns())
            : List.of();
    List<Column> written =
        context.copyColumns(Stream.concat(columns.stream(), providedKey.stream()).toList());
    return new ReferenceCheck(
        describeKey(key, table, parent.columns()),
        parent.table().schema(),
        List.copyOf(columns),
        providedKey,
        written,
        planViolations(parent.table(), written, columns.size()));
  }

  /** The distinct keys are the build side, since valid ones never outnumber the parent's rows. */
  private PlanNode planViolations(
      TableDescriptor parent, List<Column> written, int providedKeyStart) {
    List<Column> key = written.subList(0, parent.schema().keyColumns().size());
    PlanNode keys =
        selectDistinctKeys(
            new PlanNode.CteScan(ReferenceCheck.INPUT_ID, written),
            written.subList(0, providedKeyStart),
            key);
    if (providedKeyStart < written.size()) {
      // The scan of the parent does not see the rows of its own statement.
      List<Column> provided = context.copyColumns(written);
      keys =
          removeKeys(
              keys,
              new PlanNode.CteScan(ReferenceCheck.INPUT_ID, provided),
              provided.subList(providedKeyStart, written.size()));
    }
    List<Column> parentRow = context.createColumns(parent);
    List<Column> parentKey = WritePlanner.selectByIndex(parentRow, parent.schema().keyColumns());
    return removeKeys(keys, new PlanNode.Scan(parent, parentRow, parentKey, null), parentKey);
  }

  private static PlanNode removeKeys(PlanNode keys, PlanNode rows, List<Column> rowKey) {
    List<PlanNode.JoinKey> equalities =
        IntStream.range(0, rowKey.size())
            .mapToObj(
                index ->
                    new PlanNode.JoinKey(rowKey.get(index), keys.getOutputs().get(index), false))
            .toList();
    return new PlanNode.Join(JoinType.RIGHT_ANTI, rows, keys, equalities, null, null);
  }
}

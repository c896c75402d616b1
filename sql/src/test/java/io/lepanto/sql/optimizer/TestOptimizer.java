package io.lepanto.sql.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.sql.TestDatabase;
import io.lepanto.sql.analyzer.result.AnalyzedStatement;
import io.lepanto.sql.optimizer.StatisticsProvider.ColumnEstimate;
import io.lepanto.sql.optimizer.StatisticsProvider.TableEstimate;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.Plan;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Scan;
import io.lepanto.sql.plan.PlanNode.SetOperation;
import io.lepanto.sql.plan.PlanNode.Sort;
import io.lepanto.sql.plan.PlanNode.TableFunction;
import io.lepanto.sql.plan.PlanNode.Window;
import io.lepanto.sql.plan.PlanNode.Write;
import io.lepanto.sql.plan.PlanTrees;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Optimizes statements over a fixed schema, and checks the invariants of every resulting plan. */
final class TestOptimizer {
  private static final Map<String, Double> ROW_COUNTS =
      Map.of("orders", 1e7, "lines", 4e7, "customers", 1e5, "regions", 20.0);
  private static final List<ColumnEstimate> ORDER_COLUMNS =
      List.of(new ColumnEstimate(1e7, 0, null, null), new ColumnEstimate(1e5, 0, null, null));

  private final TestDatabase database =
      new TestDatabase(
          """
          CREATE TABLE regions (id int PRIMARY KEY, name text) DISTRIBUTED REPLICATED;
          CREATE TABLE customers (id int PRIMARY KEY, region int NOT NULL, name text UNIQUE);
          CREATE TABLE orders (id bigint PRIMARY KEY, customer int, day date NOT NULL, total int);
          CREATE TABLE lines (id bigint, number int, price int NOT NULL, PRIMARY KEY (id, number))""");
  private final Optimizer optimizer =
      new Optimizer(
          TestDatabase.SIGNATURES,
          _ -> {
            throw DatabaseException.createUnsupported("evaluation without the executor");
          },
          table ->
              new TableEstimate(
                  ROW_COUNTS.getOrDefault(table.name(), 1.0),
                  table.name().equals("orders") ? ORDER_COLUMNS : List.of()));

  TestDatabase getDatabase() {
    return database;
  }

  Plan optimizeStatement(AnalyzedStatement statement) {
    Plan plan = optimizer.optimizeStatement(statement);
    assertThat(plan.root().getOutputs()).isEqualTo(statement.root().getOutputs());
    Plans.concatenate(plan.initPlans(), List.of(plan.root())).stream()
        .flatMap(root -> Plans.listNodes(root).stream())
        .forEach(TestOptimizer::checkNode);
    return plan;
  }

  private static void checkNode(PlanNode node) {
    assertThat(node).isNotInstanceOf(SetOperation.class);
    assertThat(node.getOutputs()).doesNotHaveDuplicates();
    Set<Column> available =
        new HashSet<>(node instanceof Scan scan ? scan.tableColumns() : List.of());
    node.getInputs().forEach(input -> available.addAll(input.getOutputs()));
    List<Column> used = new ArrayList<>(Expressions.listColumns(PlanTrees.getExpressions(node)));
    switch (node) {
      case TableFunction _ -> used.clear(); // Its join supplies the arguments.
      case Join join when join.type() == JoinType.LATERAL ->
          used.addAll(Expressions.listColumns(((TableFunction) join.right()).arguments()));
      case Join join -> join.keys().forEach(key -> used.addAll(List.of(key.left(), key.right())));
      case Sort sort -> sort.keys().forEach(key -> used.add(key.column()));
      case Window window -> used.addAll(window.partitionBy());
      case Write write -> used.addAll(Plans.concatenate(write.oldKey(), write.newRow()));
      case Aggregate aggregate -> {
        used.addAll(aggregate.groupColumns());
        aggregate.aggregates().forEach(call -> used.addAll(call.listInputs()));
      }
      default -> {}
    }
    used.removeAll(available);
    assertThat(used).as("columns that the inputs of %s lack", node.getClass()).isEmpty();
  }
}

package io.lepanto.sql.plan;

import static io.lepanto.sql.plan.ExpressionTrees.mapList;

import io.lepanto.common.io.WorkMeter;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.Check;
import io.lepanto.sql.plan.PlanNode.CteScan;
import io.lepanto.sql.plan.PlanNode.Expand;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.GatewayInput;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Leaf;
import io.lepanto.sql.plan.PlanNode.Limit;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.RecursiveUnion;
import io.lepanto.sql.plan.PlanNode.Scan;
import io.lepanto.sql.plan.PlanNode.SetOperation;
import io.lepanto.sql.plan.PlanNode.Sort;
import io.lepanto.sql.plan.PlanNode.TableFunction;
import io.lepanto.sql.plan.PlanNode.Unary;
import io.lepanto.sql.plan.PlanNode.UnionAll;
import io.lepanto.sql.plan.PlanNode.Values;
import io.lepanto.sql.plan.PlanNode.Window;
import io.lepanto.sql.plan.PlanNode.With;
import io.lepanto.sql.plan.PlanNode.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Traverses and rebuilds {@link PlanNode}s without regard to their kind. */
public final class PlanTrees {
  private PlanTrees() {}

  /** Returns {@code node} with {@code mapper} applied to each direct input, in order. */
  public static PlanNode mapInputs(PlanNode node, UnaryOperator<PlanNode> mapper) {
    WorkMeter.addWork(ExpressionTrees.VISIT_WORK_UNITS);
    return switch (node) {
      case Leaf _ -> node;
      case Unary unary -> replaceInput(unary, mapper.apply(unary.input()));
      case With with ->
          new With(with.cteId(), mapper.apply(with.definition()), mapper.apply(with.body()));
      case Join join ->
          new Join(
              join.type(),
              mapper.apply(join.left()),
              mapper.apply(join.right()),
              join.keys(),
              join.condition(),
              join.mark());
      case RecursiveUnion union ->
          new RecursiveUnion(
              union.cteId(),
              mapper.apply(union.initial()),
              mapper.apply(union.step()),
              union.columns(),
              union.distinctKeys());
      case UnionAll union -> new UnionAll(mapList(union.inputs(), mapper), union.columns());
      case SetOperation operation ->
          new SetOperation(
              operation.operator(),
              operation.isAll(),
              mapper.apply(operation.left()),
              mapper.apply(operation.right()),
              operation.columns());
    };
  }

  /** Returns a copy of {@code node} that reads {@code input}. */
  public static PlanNode replaceInput(Unary node, PlanNode input) {
    return switch (node) {
      case Filter filter -> new Filter(input, filter.condition());
      case Project project -> new Project(input, project.columns(), project.expressions());
      case Aggregate aggregate ->
          new Aggregate(input, aggregate.groupColumns(), aggregate.aggregates());
      case Expand expand -> new Expand(input, expand.columns(), expand.projections());
      case Window window ->
          new Window(
              input, window.partitionBy(), window.orderBy(), window.calls(), window.maxRank());
      case Sort sort -> new Sort(input, sort.keys());
      case Limit limit -> new Limit(input, limit.count(), limit.offset());
      case Write write ->
          new Write(
              input,
              write.table(),
              write.oldKey(),
              write.newRow(),
              write.checks(),
              write.sourceLine(),
              write.referenceChecks());
    };
  }

  /** Returns the expressions of {@code node} itself, without those of its inputs. */
  public static List<Expression> getExpressions(PlanNode node) {
    List<Expression> expressions = new ArrayList<>();
    mapExpressions(
        node,
        expression -> {
          expressions.add(expression);
          return expression;
        });
    return expressions;
  }

  /** Returns {@code node} with {@code mapper} applied to each of its own expressions. */
  public static PlanNode mapExpressions(PlanNode node, UnaryOperator<Expression> mapper) {
    return switch (node) {
      case GatewayInput _,
          CteScan _,
          With _,
          Aggregate _,
          Window _,
          UnionAll _,
          RecursiveUnion _,
          SetOperation _,
          Sort _ ->
          node;
      case Scan scan ->
          new Scan(
              scan.table(),
              scan.tableColumns(),
              scan.columns(),
              mapOptional(scan.filter(), mapper));
      case Values values ->
          new Values(values.columns(), mapList(values.rows(), row -> mapList(row, mapper)));
      case TableFunction call ->
          new TableFunction(call.function(), mapList(call.arguments(), mapper), call.columns());
      case Filter filter -> new Filter(filter.input(), mapper.apply(filter.condition()));
      case Project project ->
          new Project(project.input(), project.columns(), mapList(project.expressions(), mapper));
      case Join join ->
          new Join(
              join.type(),
              join.left(),
              join.right(),
              join.keys(),
              mapOptional(join.condition(), mapper),
              join.mark());
      case Expand expand ->
          new Expand(
              expand.input(),
              expand.columns(),
              mapList(expand.projections(), row -> mapList(row, mapper)));
      case Limit limit ->
          new Limit(
              limit.input(),
              mapOptional(limit.count(), mapper),
              mapOptional(limit.offset(), mapper));
      case Write write ->
          new Write(
              write.input(),
              write.table(),
              write.oldKey(),
              write.newRow(),
              mapList(
                  write.checks(),
                  check -> new Check(check.name(), mapper.apply(check.condition()))),
              write.sourceLine(),
              write.referenceChecks());
    };
  }

  private static @Nullable Expression mapOptional(
      @Nullable Expression expression, UnaryOperator<Expression> mapper) {
    return expression == null ? null : mapper.apply(expression);
  }
}

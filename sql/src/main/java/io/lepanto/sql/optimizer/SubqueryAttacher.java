package io.lepanto.sql.optimizer;

import io.lepanto.common.type.DataType;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.And;
import io.lepanto.sql.plan.Expression.AnySubquery;
import io.lepanto.sql.plan.Expression.Case;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.ExistsSubquery;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.Not;
import io.lepanto.sql.plan.Expression.Or;
import io.lepanto.sql.plan.Expression.ScalarSubquery;
import io.lepanto.sql.plan.Expression.When;
import io.lepanto.sql.plan.ExpressionTrees;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import io.lepanto.sql.plan.PlanNode;
import io.lepanto.sql.plan.PlanNode.Aggregate;
import io.lepanto.sql.plan.PlanNode.CteScan;
import io.lepanto.sql.plan.PlanNode.Expand;
import io.lepanto.sql.plan.PlanNode.Filter;
import io.lepanto.sql.plan.PlanNode.Join;
import io.lepanto.sql.plan.PlanNode.Limit;
import io.lepanto.sql.plan.PlanNode.Project;
import io.lepanto.sql.plan.PlanNode.Sort;
import io.lepanto.sql.plan.PlanNode.UnionAll;
import io.lepanto.sql.plan.PlanNode.Values;
import io.lepanto.sql.plan.PlanNode.With;
import io.lepanto.sql.plan.RowErrors;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Replaces subqueries in expressions over one input by columns of joins that it adds to that input.
 * The plans of the subqueries must be free of subqueries themselves.
 */
final class SubqueryAttacher {
  private final PlanningContext context;
  private PlanNode plan;

  /** The rows that reach the expression that is being replaced. */
  private Guard guard = Guard.ALL_ROWS;

  SubqueryAttacher(PlanningContext context, PlanNode input) {
    this.context = context;
    plan = input;
  }

  PlanNode getPlan() {
    return plan;
  }

  /** Keeps the rows for which {@code conjunct} is true. */
  void applyConjunct(Expression conjunct) {
    switch (conjunct) {
      case ExistsSubquery exists -> joinExists(exists, JoinType.SEMI);
      case Not(ExistsSubquery exists) -> joinExists(exists, JoinType.ANTI);
      case AnySubquery any -> joinAny(any, JoinType.SEMI, null);
      case Not(AnySubquery any) when isTwoValued(any) -> joinAny(any, JoinType.ANTI, null);
      default -> {
        Expression condition = replaceInCondition(conjunct);
        plan = new Filter(plan, condition);
      }
    }
  }

  /** Replaces the subqueries of a condition whose consumer treats NULL like false. */
  private Expression replaceInCondition(Expression condition) {
    return switch (condition) {
      case And _, Or _ -> replaceInOperands(condition, this::replaceInCondition);
      case AnySubquery any -> markMatches(any);
      default -> replaceSubqueries(condition);
    };
  }

  Expression replaceSubqueries(Expression expression) {
    return switch (expression) {
      case ScalarSubquery scalar -> {
        attachScalar(scalar.query());
        yield new ColumnReference(scalar.query().getOutputs().getFirst());
      }
      case ExistsSubquery exists -> {
        Column mark = context.createColumn("exists", DataType.BOOLEAN);
        plan =
            prepareJoin(stripForExistence(exists.query()))
                .createJoin(JoinType.MARK, List.of(), mark);
        yield new ColumnReference(mark);
      }
      case AnySubquery any -> isTwoValued(any) ? markMatches(any) : markThreeValued(any);
      case Expression.Let let when Expressions.hasSubquery(let.body()) -> {
        Expression value = computeOnce(guard.protectValue(replaceSubqueries(let.value())));
        yield replaceSubqueries(substituteVariable(let.body(), let.variable(), value));
      }
      default -> replaceInOperands(expression, this::replaceSubqueries);
    };
  }

  private static Expression substituteVariable(
      Expression expression, Expression variable, Expression value) {
    if (expression instanceof Expression.Let let && let.variable().equals(variable)) {
      return new Expression.Let(
          let.variable(), substituteVariable(let.value(), variable, value), let.body());
    }
    return expression.equals(variable)
        ? value
        : ExpressionTrees.mapOperands(
            expression, operand -> substituteVariable(operand, variable, value));
  }

  /** Applies {@code replacer} to each operand, under the guard of the rows that reach it. */
  private Expression replaceInOperands(Expression parent, UnaryOperator<Expression> replacer) {
    if (!Guard.isShortCircuit(parent) || !hasFailingSubquery(parent)) {
      return ExpressionTrees.mapOperands(parent, replacer);
    }
    Guard parentGuard = guard;
    List<Expression> operands = new ArrayList<>();
    return ExpressionTrees.mapOperands(
        parent,
        operand -> {
          boolean isVolatile = Expressions.isVolatile(operand);
          guard =
              isVolatile || hasFailingSubquery(operand)
                  ? parentGuard.narrowToOperand(parent, operands)
                  : Guard.ALL_ROWS;
          Expression replaced = replacer.apply(operand);
          // The guards of later operands repeat this one.
          operands.add(isVolatile ? computeOnce(guard.protectValue(replaced)) : replaced);
          guard = parentGuard;
          return operands.getLast();
        });
  }

  private static boolean hasFailingSubquery(Expression expression) {
    PlanNode query = ExpressionTrees.getSubquery(expression);
    if (query == null) {
      return ExpressionTrees.getOperands(expression).stream()
          .anyMatch(SubqueryAttacher::hasFailingSubquery);
    }
    return (expression instanceof ScalarSubquery && !hasExactlyOneRow(query))
        || (expression instanceof AnySubquery any && RowErrors.canFail(any.condition()))
        || Plans.listNodes(query).stream().anyMatch(RowErrors::canFail);
  }

  /** Adds {@code value} to the plan as a column, unless it needs no computation. */
  private Expression computeOnce(Expression value) {
    if (value instanceof Constant || value instanceof ColumnReference) {
      return value;
    }
    context.countSubqueryJoin(); // It deepens the plan as much as one.

    Column column = context.createColumn("operand", value.type());
    plan = Plans.appendColumns(plan, Map.of(column, value));
    return new ColumnReference(column);
  }

  private CorrelatedJoin prepareJoin(PlanNode subquery) {
    return new CorrelatedJoin(context, plan, subquery, guard).decorrelatePlan();
  }

  private void joinExists(ExistsSubquery exists, JoinType type) {
    plan =
        new CorrelatedJoin(context, plan, stripForExistence(exists.query()), guard)
            .decorrelateSemiJoin()
            .createJoin(type, List.of(), null);
  }

  private Expression prepareCondition(AnySubquery any) {
    List<Expression> conjuncts = Expressions.splitConjuncts(replaceSubqueries(any.condition()));
    return Expressions.combineOperands(
        true,
        conjuncts.stream()
            .map(conjunct -> guard.protectConjunct(conjunct, plan.getOutputs()))
            .toList());
  }

  /** Removes the operators atop {@code query} that do not affect whether it has a row. */
  static PlanNode stripForExistence(PlanNode query) {
    return switch (query) {
      case Project _, Sort _ -> stripForExistence(query.getInputs().getFirst());
      case Limit(PlanNode input, Constant(_, Long count), Expression offset)
          when count > 0 && offset == null ->
          stripForExistence(input);
      default -> query;
    };
  }

  private void joinAny(AnySubquery any, JoinType type, @Nullable Column mark) {
    Expression condition = prepareCondition(any);
    plan = prepareJoin(any.query()).createJoin(type, List.of(condition), mark);
  }

  private Expression markMatches(AnySubquery any) {
    Column mark = context.createColumn("has_match", DataType.BOOLEAN);
    joinAny(any, JoinType.MARK, mark);
    return new ColumnReference(mark);
  }

  private boolean isTwoValued(AnySubquery any) {
    return PlanProperties.isNeverNull(
        any.condition(),
        column ->
            PlanProperties.isNeverNull(column, plan)
                || PlanProperties.isNeverNull(column, any.query()));
  }

  /** Reads the subquery twice: for a true condition, and for one that is NULL. */
  private Expression markThreeValued(AnySubquery any) {
    Expression condition = prepareCondition(any);
    CorrelatedJoin join = prepareJoin(any.query());
    int cteId = context.allocateId();
    Column hasMatch = context.createColumn("has_match", DataType.BOOLEAN);
    PlanNode marked = markSharedRows(join, join.getLeft(), cteId, condition, hasMatch);
    List<Column> columns = join.getRight().getOutputs();
    Equality equality = Equality.matchConjunct(condition, columns);
    Expression hasUnknown;
    if (equality != null && join.getConjuncts().isEmpty()) {
      // Two counts replace a nested loop: x = y is NULL if x is NULL or y is.
      CteScan scan = new CteScan(cteId, context.copyColumns(columns));
      Column value = context.createColumn("value", equality.right().type());
      Expression definition =
          Expressions.substituteColumns(
              equality.right(), Plans.createRenaming(columns, scan.columns()));
      List<AggregateCall> counts =
          List.of(
              context.createAggregate("count", List.of(), null),
              context.createAggregate("count", List.of(value), null));
      PlanNode totals =
          new Aggregate(Plans.appendColumns(scan, Map.of(value, definition)), List.of(), counts);
      marked = Plans.createJoin(JoinType.INNER, marked, totals, List.of());
      List<Expression> countValues = Expressions.createReferences(totals.getOutputs());
      Expression hasRows = new Not(Expressions.createBigintEquality(counts.getFirst().output(), 0));
      hasUnknown =
          new Or(
              List.of(
                  new Comparison(
                      ComparisonOperator.GREATER, countValues.getFirst(), countValues.getLast()),
                  new And(List.of(hasRows, new IsNull(equality.left())))));
    } else {
      Column mark = context.createColumn("has_unknown", DataType.BOOLEAN);
      marked = markSharedRows(join, marked, cteId, new IsNull(condition), mark);
      hasUnknown = new ColumnReference(mark);
    }
    plan = join.completePlan(new With(cteId, join.getRight(), marked));
    List<When> branches =
        List.of(
            new When(new ColumnReference(hasMatch), Constant.TRUE),
            new When(hasUnknown, new Constant(DataType.BOOLEAN, null)));
    return new Case(branches, Constant.FALSE, DataType.BOOLEAN);
  }

  private PlanNode markSharedRows(
      CorrelatedJoin join, PlanNode left, int cteId, Expression condition, Column mark) {
    List<Column> columns = join.getRight().getOutputs();
    CteScan scan = new CteScan(cteId, context.copyColumns(columns));
    List<Expression> conjuncts =
        Plans.substituteAll(
            Plans.concatenate(join.getConjuncts(), List.of(condition)),
            Plans.createRenaming(columns, scan.columns()));
    return new Join(
        JoinType.MARK, left, scan, List.of(), Expressions.combineConjuncts(conjuncts), mark);
  }

  /** Adds the columns of the subquery's only row, or NULLs if it has none. */
  private void attachScalar(PlanNode query) {
    Correlation correlation = new Correlation(context, plan.getOutputs());
    PlanNode source = query;
    while (source instanceof Project project && isCorrelated(project)) {
      source = project.input();
    }
    if (isCorrelated(query) && correlation.isVolatile(source)) {
      plan = prepareJoin(query).createJoin(JoinType.SINGLE, guard.listConjuncts(), null);
    } else if (hasExactlyOneRow(query)) {
      attachRows(query);
    } else {
      attachOptionalRow(query, context.createColumn("has_row", DataType.BOOLEAN));
    }
  }

  private boolean isCorrelated(PlanNode query) {
    return Plans.usesAny(query, plan.getOutputs());
  }

  /** Evaluates the subquery's projections after the join, so that unmatched rows cannot fail. */
  private void attachOptionalRow(PlanNode query, Column hasRow) {
    if (!(query instanceof Project project) || (Plans.isVolatile(query) && !isCorrelated(query))) {
      plan =
          prepareJoin(Plans.appendColumns(query, Map.of(hasRow, Constant.TRUE)))
              .createJoin(JoinType.SINGLE, guard.listConjuncts(), null);
      return;
    }
    attachOptionalRow(project.input(), hasRow);
    Map<Column, Expression> definitions = getNewDefinitions(project);
    definitions.replaceAll(
        (_, value) -> Expressions.createOptional(new ColumnReference(hasRow), value));
    plan = Plans.appendColumns(plan, definitions);
  }

  private static Map<Column, Expression> getNewDefinitions(Project project) {
    Map<Column, Expression> definitions = Plans.getDefinitions(project);
    project.input().getOutputs().forEach(definitions::remove);
    return definitions;
  }

  static boolean hasExactlyOneRow(PlanNode query) {
    return switch (query) {
      case Project project -> hasExactlyOneRow(project.input());
      case Aggregate aggregate -> aggregate.groupColumns().isEmpty();
      case Values values -> values.rows().size() == 1;
      default -> false;
    };
  }

  /** Returns whether {@code query} is one row, to which table functions may be applied. */
  static boolean isRowGenerator(PlanNode query) {
    return switch (query) {
      case Project project -> isRowGenerator(project.input());
      case Join join -> join.type() == JoinType.LATERAL && isRowGenerator(join.left());
      case UnionAll union -> union.inputs().stream().allMatch(input -> findRow(input) != null);
      default -> hasExactlyOneRow(query);
    };
  }

  /**
   * Joins each row with the rows of a subquery that {@linkplain #isRowGenerator generates} them.
   */
  void attachRows(PlanNode query) {
    Map<Column, Expression> definitions = new LinkedHashMap<>();
    CorrelatedJoin join = new CorrelatedJoin(context, plan, query, guard);
    boolean isGuardedProjection =
        guard.isConditional() && query instanceof Project && !Plans.isVolatile(query);
    if (query instanceof Values values) {
      definitions.putAll(Plans.zipColumns(values.columns(), values.rows().getFirst()));
    } else if (!join.isCorrelated() && !isGuardedProjection) {
      plan = join.createJoin(JoinType.INNER, List.of(), null);
    } else if (query instanceof Project project) {
      attachRows(project.input());
      definitions.putAll(getNewDefinitions(project));
    } else if (query instanceof UnionAll union) {
      attachValues(union);
    } else if (query instanceof Join lateral) {
      attachRows(lateral.left());
      plan = Plans.rebuildJoin(lateral, plan, lateral.right(), List.of());
    } else {
      plan = join.decorrelateGroups(definitions).createJoin(JoinType.LEFT, List.of(), null);
    }
    definitions.replaceAll((_, value) -> guard.protectValue(value));
    plan = Plans.appendColumns(plan, definitions);
  }

  /** Returns the outputs of {@code query} if it is one row of expressions, and otherwise null. */
  private static @Nullable List<Expression> findRow(PlanNode query) {
    return switch (query) {
      case Values values when values.rows().size() == 1 -> values.rows().getFirst();
      case Project project
          when project.input() instanceof Values values
              && values.columns().isEmpty()
              && values.rows().size() == 1 ->
          project.expressions();
      default -> null;
    };
  }

  /** Repeats each row for each row of a VALUES list, which is how SQL turns columns into rows. */
  private void attachValues(UnionAll union) {
    List<Column> outerColumns = plan.getOutputs();
    List<Column> copies = Plans.concatenate(context.copyColumns(outerColumns), union.columns());
    List<List<Expression>> projections = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      projections.add(
          Plans.concatenate(
              Expressions.createReferences(outerColumns), Objects.requireNonNull(findRow(input))));
    }
    plan =
        new Project(
            new Expand(plan, copies, List.copyOf(projections)),
            Plans.concatenate(outerColumns, union.columns()),
            Expressions.createReferences(copies));
  }
}

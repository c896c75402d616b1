package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.analyzer.scope.RangeVariable;
import io.lepanto.sql.analyzer.scope.RangeVariable.Field;
import io.lepanto.sql.analyzer.scope.RowSource;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.typing.Coercer;
import io.lepanto.sql.analyzer.typing.Operand;
import io.lepanto.sql.ast.FromItem;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Cast;
import io.lepanto.sql.plan.Expression.Coalesce;
import io.lepanto.sql.plan.Expression.ColumnReference;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.JoinType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Analyzes the condition of one join, and merges the columns that USING or NATURAL equates. */
final class JoinAnalyzer {
  private final AnalysisContext context;
  private final RowSource left;
  private final RowSource right;
  private final Scope scope;
  private final List<Field> leftFields;
  private final List<Field> rightFields;

  JoinAnalyzer(Scope queryScope, RowSource left, RowSource right) {
    this.left = left;
    this.right = right;
    context = queryScope.getContext();
    scope =
        queryScope
            .withVariables(RangeVariable.concatenate(left.variables(), right.variables()))
            .withClause(Clause.JOIN_CONDITION);
    leftFields = RangeVariable.listExposedFields(left.variables());
    rightFields = RangeVariable.listExposedFields(right.variables());
  }

  RowSource analyzeJoin(FromItem.Join join) {
    JoinType type = JoinType.valueOf(join.kind().name());
    if (type == JoinType.LEFT || type == JoinType.FULL) {
      context.getWholeRows().addNullableInput(right);
    }
    if (type == JoinType.RIGHT || type == JoinType.FULL) {
      context.getWholeRows().addNullableInput(left);
    }
    List<String> mergedNames =
        join.isNatural() ? listCommonNames() : join.using().stream().map(Identifier::name).toList();
    if (!mergedNames.isEmpty()) {
      return joinUsing(type, mergedNames);
    }
    Expression condition =
        join.condition() == null
            ? null
            : new ExpressionAnalyzer(scope).analyzeCondition(join.condition(), "JOIN/ON");
    return new RowSource(
        RowSource.createJoin(type, left.plan(), right.plan(), condition), scope.variables());
  }

  private List<String> listCommonNames() {
    Set<String> rightNames = rightFields.stream().map(Field::name).collect(Collectors.toSet());
    return leftFields.stream().map(Field::name).filter(rightNames::contains).distinct().toList();
  }

  private RowSource joinUsing(JoinType type, List<String> names) {
    ComparisonAnalyzer comparisons = new ComparisonAnalyzer(scope, new ExpressionAnalyzer(scope));
    List<Expression> equalities = new ArrayList<>();
    Map<String, Expression> mergedValues = new LinkedHashMap<>();
    for (String name : names) {
      Operand leftValue = findValue(leftFields, name, "left");
      Operand rightValue = findValue(rightFields, name, "right");
      if (mergedValues.put(name, mergeValues(type, leftValue, rightValue)) != null) {
        throw createError(
            SqlState.DUPLICATE_COLUMN,
            "column name \"" + name + "\" appears more than once in USING clause");
      }
      equalities.add(
          comparisons.compareOperands("=", leftValue, rightValue, AnalysisErrors.NO_POSITION));
    }
    Expression condition = Expressions.combineOperands(true, equalities);
    ProjectionBuilder projection =
        new ProjectionBuilder(
            context, RowSource.createJoin(type, left.plan(), right.plan(), condition));
    List<Field> fields = new ArrayList<>();
    mergedValues.forEach(
        (name, value) -> {
          Column column = projection.addColumn(value, name);
          fields.add(new Field(name, column));
          if (!(value instanceof ColumnReference)) {
            scope.level().addMergedColumn(column, value);
          }
        });
    Stream.concat(leftFields.stream(), rightFields.stream())
        .filter(field -> !mergedValues.containsKey(field.name()))
        .forEach(fields::add);
    List<RangeVariable> variables =
        Stream.concat(
                scope.variables().stream().map(RangeVariable::hideFields),
                Stream.of(new RangeVariable(null, fields, true)))
            .toList();
    return new RowSource(projection.buildPlan(), variables);
  }

  private Operand findValue(List<Field> fields, String name, String side) {
    List<Field> matches = fields.stream().filter(field -> field.name().equals(name)).toList();
    if (matches.isEmpty()) {
      throw createError(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" specified in USING clause does not exist in %s table"
              .formatted(name, side));
    }
    if (matches.size() > 1) {
      throw createError(
          SqlState.AMBIGUOUS_COLUMN,
          "common column name \"%s\" appears more than once in %s table".formatted(name, side));
    }
    Column column = matches.getFirst().column();
    context.getDependencies().addReference(column);
    context.getPrivileges().addReference(matches.getFirst());
    return new Operand(new ColumnReference(column), AnalysisErrors.NO_POSITION);
  }

  private Expression mergeValues(JoinType joinType, Operand leftValue, Operand rightValue) {
    List<Operand> operands = List.of(leftValue, rightValue);
    DataType type = Coercer.chooseCommonType(operands, "JOIN/USING");
    List<Expression> values = context.getCoercer().coerceAll(operands, type);
    return switch (joinType) {
      case FULL -> new Coalesce(values, type);
      case RIGHT -> values.getLast();
      case INNER -> values.getFirst() instanceof Cast ? values.getLast() : values.getFirst();
      default -> values.getFirst();
    };
  }
}

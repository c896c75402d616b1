package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.RowSource;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.typing.Operand;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.parser.CatalogSql;
import io.lepanto.sql.parser.Identifiers;
import io.lepanto.sql.plan.Column;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Analyzes the uses of sequences. A function receives the name of its sequence as text. A literal
 * name is resolved here, so that the plan depends on the sequence, and any other when the call
 * runs.
 */
public record SequenceCalls(Scope scope) {
  /** The functions that use the state of a sequence. */
  public static final Set<String> NAMES =
      Set.of("nextval", "currval", "lastval", "setval", "pg_sequence_last_value");

  /** Returns {@code relation}, or fails with 42809 unless it is a sequence. */
  public static SequenceDescriptor requireSequence(Relation relation) {
    if (relation instanceof SequenceDescriptor sequence) {
      return sequence;
    }
    throw createError(SqlState.WRONG_OBJECT_TYPE, "\"" + relation.name() + "\" is not a sequence");
  }

  /** Returns the default of an identity column, which needs no privilege on its sequence. */
  public Expression createIdentityValue(String sequenceName) {
    return createCall(
        "nextval",
        createName(scope.getContext().getStoredRelation(sequenceName)),
        Expression.Constant.TRUE);
  }

  Expression analyzeCall(ValueExpression.FunctionCall call) {
    if (scope.clause() == Clause.CHECK) {
      throw AnalysisErrors.createUnsupported(
          "a sequence function in a check constraint", call.position());
    } else if (call.name().equals("nextval") && call.arguments().size() != 1) {
      throw createError(
          SqlState.UNDEFINED_FUNCTION,
          "function nextval with %d arguments does not exist".formatted(call.arguments().size()),
          call.position());
    }
    ExpressionAnalyzer expressions = new ExpressionAnalyzer(scope);
    List<Operand> operands = new ArrayList<>();
    for (ValueExpression argument : call.arguments()) {
      operands.add(
          operands.isEmpty()
              ? new Operand(analyzeName(argument), argument.position())
              : expressions.analyzeOperand(argument));
    }
    return new FunctionAnalyzer(scope, expressions)
        .resolveCall(call.name(), operands, call.position());
  }

  /** Returns the only row of {@code sequence}. */
  PlanNode createScan(SequenceDescriptor sequence) {
    Column state = scope.getContext().createColumn("state", DataType.BIGINT);
    Expression value = new Expression.ColumnReference(state);
    Expression initialValue = new Expression.Constant(DataType.BIGINT, sequence.origin().value());
    return new PlanNode.Project(
        new PlanNode.Project(
            RowSource.SINGLE_ROW,
            List.of(state),
            List.of(createCall("pg_sequence_last_value", createName(sequence)))),
        scope.getContext().createColumns(sequence),
        List.of(
            new Expression.Coalesce(List.of(value, initialValue), DataType.BIGINT),
            new Expression.Constant(DataType.BIGINT, 0L),
            new Expression.Not(new Expression.IsNull(value))));
  }

  private Expression analyzeName(ValueExpression argument) {
    AnalysisContext context = scope.getContext();
    ValueExpression name =
        argument instanceof ValueExpression.TypeCast cast && cast.type().name().equals("regclass")
            ? cast.operand()
            : argument;
    if (!(name instanceof ValueExpression.StringLiteral(String text, int position))
        || text.matches("\\d+")) {
      return context
          .getCoercer()
          .castExplicitly(
              new ExpressionAnalyzer(scope).analyzeOperand(name), DataType.TEXT, name.position());
    }
    Relation sequence =
        requireSequence(context.getRelation(Identifiers.parseRelationName(text, position)));
    if (scope.view() == null) {
      context.getDependencies().addRead(sequence, context.createColumns(sequence));
    }
    return createName(sequence);
  }

  private static Expression createName(Relation sequence) {
    return new Expression.Constant(
        DataType.TEXT, ByteString.encodeUtf8(CatalogSql.formatQualifiedName(sequence.name())));
  }

  private Expression createCall(String name, Expression... arguments) {
    return new FunctionAnalyzer(scope, new ExpressionAnalyzer(scope))
        .createCall(name, List.of(arguments), AnalysisErrors.NO_POSITION);
  }
}

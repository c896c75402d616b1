package io.lepanto.sql.analyzer.query;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.ByteString;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.analyzer.scope.Clause;
import io.lepanto.sql.analyzer.scope.ColumnLimits;
import io.lepanto.sql.analyzer.scope.Output;
import io.lepanto.sql.analyzer.scope.ProjectionBuilder;
import io.lepanto.sql.analyzer.scope.QueryResult;
import io.lepanto.sql.analyzer.scope.Scope;
import io.lepanto.sql.analyzer.typing.Coercer;
import io.lepanto.sql.analyzer.typing.Literals;
import io.lepanto.sql.analyzer.typing.Operand;
import io.lepanto.sql.analyzer.typing.TypeResolver;
import io.lepanto.sql.analyzer.typing.TypeRules;
import io.lepanto.sql.ast.Query;
import io.lepanto.sql.ast.SelectItem;
import io.lepanto.sql.ast.TypeName;
import io.lepanto.sql.ast.ValueExpression;
import io.lepanto.sql.ast.ValueExpression.ArrayConstructor;
import io.lepanto.sql.ast.ValueExpression.ArraySubquery;
import io.lepanto.sql.ast.ValueExpression.BooleanLiteral;
import io.lepanto.sql.ast.ValueExpression.BooleanTest;
import io.lepanto.sql.ast.ValueExpression.CaseExpression;
import io.lepanto.sql.ast.ValueExpression.Collate;
import io.lepanto.sql.ast.ValueExpression.ColumnName;
import io.lepanto.sql.ast.ValueExpression.DefaultValue;
import io.lepanto.sql.ast.ValueExpression.DistinctTest;
import io.lepanto.sql.ast.ValueExpression.Exists;
import io.lepanto.sql.ast.ValueExpression.FieldSelection;
import io.lepanto.sql.ast.ValueExpression.FunctionCall;
import io.lepanto.sql.ast.ValueExpression.Logical;
import io.lepanto.sql.ast.ValueExpression.NullLiteral;
import io.lepanto.sql.ast.ValueExpression.NullTest;
import io.lepanto.sql.ast.ValueExpression.NumberLiteral;
import io.lepanto.sql.ast.ValueExpression.OperatorCall;
import io.lepanto.sql.ast.ValueExpression.ParameterMarker;
import io.lepanto.sql.ast.ValueExpression.QuantifiedArray;
import io.lepanto.sql.ast.ValueExpression.QuantifiedSubquery;
import io.lepanto.sql.ast.ValueExpression.RowConstructor;
import io.lepanto.sql.ast.ValueExpression.StringLiteral;
import io.lepanto.sql.ast.ValueExpression.Subscript;
import io.lepanto.sql.ast.ValueExpression.TypeCast;
import io.lepanto.sql.ast.ValueExpression.WhenClause;
import io.lepanto.sql.ast.ValueExpression.Wildcard;
import io.lepanto.sql.plan.AggregateCall;
import io.lepanto.sql.plan.Expression;
import io.lepanto.sql.plan.Expression.Call;
import io.lepanto.sql.plan.Expression.Case;
import io.lepanto.sql.plan.Expression.Coalesce;
import io.lepanto.sql.plan.Expression.Comparison;
import io.lepanto.sql.plan.Expression.ComparisonOperator;
import io.lepanto.sql.plan.Expression.Constant;
import io.lepanto.sql.plan.Expression.ExistsSubquery;
import io.lepanto.sql.plan.Expression.IsNull;
import io.lepanto.sql.plan.Expression.ScalarSubquery;
import io.lepanto.sql.plan.Expression.When;
import io.lepanto.sql.plan.Expressions;
import io.lepanto.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Resolves the names and types of scalar expressions within one scope.
 *
 * <p>A construct that needs an operand twice analyzes it twice, so that the columns of a subquery
 * in it remain unique within the plan.
 */
public final class ExpressionAnalyzer {
  private static final Set<String> BYTE_ORDER_COLLATIONS =
      Set.of("C", "POSIX", "default", "ucs_basic");

  private final Scope scope;
  private final Coercer coercer;
  private final ComparisonAnalyzer comparisons;
  private final FunctionAnalyzer functions;
  private final SharedOperands sharedOperands = new SharedOperands();

  public ExpressionAnalyzer(Scope scope) {
    this.scope = scope;
    coercer = scope.getContext().getCoercer();
    comparisons = new ComparisonAnalyzer(scope, this);
    functions = new FunctionAnalyzer(scope, this);
  }

  /** Analyzes an expression. A literal or parameter may still have the type unknown. */
  public Operand analyzeOperand(ValueExpression expression) {
    return new Operand(
        sharedOperands.resolveOperand(
            expression, () -> scope.getContext().analyzeNested(() -> analyzeNode(expression))),
        AnalysisErrors.getStartPosition(expression));
  }

  SharedOperands getSharedOperands() {
    return sharedOperands;
  }

  List<Operand> analyzeOperands(List<ValueExpression> expressions) {
    List<Operand> operands = new ArrayList<>();
    for (ValueExpression expression : expressions) {
      operands.add(analyzeOperand(expression));
    }
    return operands;
  }

  /** Analyzes an expression whose context implies no type. */
  Expression analyzeValue(ValueExpression expression) {
    return coercer.resolveUnknown(analyzeOperand(expression));
  }

  /** Analyzes the boolean argument of {@code construct}, such as "WHERE". */
  public Expression analyzeCondition(ValueExpression condition, String construct) {
    return coercer.coerceArgument(analyzeOperand(condition), DataType.BOOLEAN, construct);
  }

  /** Analyzes a select list or a RETURNING list. */
  public List<Output> analyzeSelectItems(List<SelectItem> items) {
    List<Output> outputs = new ArrayList<>();
    for (SelectItem item : items) {
      if (item.expression() instanceof Wildcard wildcard) {
        outputs.addAll(scope.expandWildcard(wildcard));
      } else {
        Operand operand = analyzeOperand(item.expression());
        outputs.add(
            new Output(OutputNames.chooseName(item), operand.expression(), operand.position()));
      }
      ColumnLimits.checkOutputCount(outputs.size());
    }
    return outputs;
  }

  QueryResult analyzeSubquery(Query query, int position) {
    if (!scope.clause().allowsSubqueries()) {
      throw AnalysisErrors.createUnsupported(
          "a subquery in " + scope.clause().getDescription(), position);
    }
    return new QueryAnalyzer(scope).analyzeQuery(query);
  }

  private Expression analyzeNode(ValueExpression expression) {
    int position = expression.position();
    return switch (expression) {
      case NumberLiteral literal -> Literals.parseNumber(literal);
      case StringLiteral literal ->
          new Constant(DataType.UNKNOWN, ByteString.encodeUtf8(literal.value()));
      case BooleanLiteral literal -> literal.value() ? Constant.TRUE : Constant.FALSE;
      case NullLiteral _ -> new Constant(DataType.UNKNOWN, null);
      case ParameterMarker marker -> coercer.createParameter(marker);
      case ColumnName name -> analyzeColumnName(name);
      case OperatorCall call -> comparisons.analyzeOperator(call);
      case Logical logical -> analyzeLogical(logical);
      case ValueExpression.Not not -> new Expression.Not(analyzeCondition(not.operand(), "NOT"));
      case NullTest test -> analyzeNullTest(test);
      case BooleanTest test -> analyzeBooleanTest(test);
      case DistinctTest test -> comparisons.analyzeDistinctTest(test);
      case ValueExpression.InList in -> comparisons.analyzeInList(in);
      case QuantifiedSubquery comparison -> comparisons.analyzeQuantifiedSubquery(comparison);
      case QuantifiedArray comparison -> comparisons.analyzeQuantifiedArray(comparison);
      case Exists exists ->
          new ExistsSubquery(
              analyzeSubquery(exists.query(), position).createPlan(scope.getContext()));
      case ValueExpression.ScalarSubquery subquery ->
          createScalarSubquery(
              analyzeColumnQuery(subquery.query(), position).createPlan(scope.getContext()));
      case ArraySubquery subquery -> analyzeArraySubquery(subquery);
      case ArrayConstructor array -> analyzeArray(array);
      case Subscript subscript -> analyzeSubscript(subscript);
      case CaseExpression caseExpression ->
          sharedOperands.shareOperands(
              caseExpression.operand() == null ? List.of() : caseExpression.operand().getFields(),
              () -> analyzeCase(caseExpression));
      case TypeCast cast -> analyzeCast(cast);
      case Collate collate -> analyzeCollate(collate);
      case FunctionCall call -> functions.analyzeCall(call);
      case DefaultValue _ ->
          throw createError(
              SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context", position);
      case FieldSelection selection -> analyzeFieldSelection(selection);
      case Wildcard _, RowConstructor _ ->
          throw AnalysisErrors.createUnsupported("a composite value", position);
    };
  }

  private Expression analyzeColumnName(ColumnName name) {
    if (scope.clause() == Clause.DEFAULT) {
      throw createError(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot use column reference in DEFAULT expression",
          name.position());
    }
    return scope.resolveColumn(name);
  }

  private Expression analyzeLogical(Logical logical) {
    List<Expression> operands = new ArrayList<>();
    for (ValueExpression operand : logical.operands()) {
      operands.add(analyzeCondition(operand, logical.isAnd() ? "AND" : "OR"));
    }
    return Expressions.combineOperands(logical.isAnd(), operands);
  }

  private Expression analyzeNullTest(NullTest test) {
    List<Expression> tests = new ArrayList<>();
    for (Operand field : analyzeOperands(test.operand().getFields())) {
      Expression isNull = new IsNull(coercer.resolveAnyType(field));
      tests.add(test.isNegated() ? new Expression.Not(isNull) : isNull);
    }
    return Expressions.combineOperands(true, tests);
  }

  private Expression analyzeBooleanTest(BooleanTest test) {
    Boolean expected = test.expected();
    if (expected == null) {
      return new IsNull(analyzeCondition(test.operand(), "IS UNKNOWN"));
    }
    return new Comparison(
        ComparisonOperator.NOT_DISTINCT,
        analyzeCondition(test.operand(), expected ? "IS TRUE" : "IS FALSE"),
        expected ? Constant.TRUE : Constant.FALSE);
  }

  private QueryResult analyzeColumnQuery(Query query, int position) {
    QueryResult result = analyzeSubquery(query, position);
    if (result.outputs().size() != 1) {
      throw createError(SqlState.SYNTAX_ERROR, "subquery must return only one column", position);
    }
    return result;
  }

  private static Expression createScalarSubquery(PlanNode plan) {
    return new ScalarSubquery(plan, plan.getOutputs().getFirst().type());
  }

  private Expression analyzeArraySubquery(ArraySubquery subquery) {
    AnalysisContext context = scope.getContext();
    QueryResult result = analyzeColumnQuery(subquery.query(), subquery.position());
    Call call =
        functions.resolveCall(
            "array_agg", List.of(result.outputs().getFirst().toOperand()), subquery.position());
    ProjectionBuilder projection = new ProjectionBuilder(context, result.input());
    AggregateCall aggregate =
        new AggregateCall(
            context.createColumn("array", call.type()),
            call.function(),
            projection.addColumns(call.arguments(), "element"),
            false,
            null,
            result.ordering());
    PlanNode plan = new PlanNode.Aggregate(projection.buildPlan(), List.of(), List.of(aggregate));
    return new Coalesce(
        List.of(createScalarSubquery(plan), Literals.createEmptyArray(call.type())), call.type());
  }

  private Expression analyzeArray(ArrayConstructor array) {
    if (array.elements().isEmpty()) {
      throw createError(
          SqlState.INDETERMINATE_DATATYPE,
          "cannot determine type of empty array",
          array.position());
    }
    List<Operand> elements = analyzeOperands(array.elements());
    if (Coercer.chooseCommonType(elements, "ARRAY").kind() == TypeKind.ARRAY) {
      throw AnalysisErrors.createUnsupported("a multidimensional array", array.position());
    }
    return functions.resolveCall("array_constructor", elements, array.position());
  }

  private Expression analyzeSubscript(Subscript subscript) {
    Operand array = analyzeOperand(subscript.array());
    if (array.getType().kind() == TypeKind.JSONB && subscript.lastIndex() == null) {
      return new JsonAnalyzer(scope, this, functions)
          .analyzeSubscript(array, analyzeOperand(subscript.index()));
    }
    if (subscript.lastIndex() == null
        && (array.getType().isVector() || array.getType().kind() == TypeKind.NAME)) {
      return functions.resolveCall(
          "lepanto_zero_based_subscript",
          List.of(array, analyzeIndex(subscript.index())),
          array.position());
    } else if (array.getType().isVector()) {
      throw AnalysisErrors.createUnsupported(
          "a slice of type " + array.getType(), array.position());
    }
    if (array.getType().kind() != TypeKind.ARRAY) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type %s because it does not support subscripting"
              .formatted(TypeRules.getBaseType(array.getType())),
          array.position());
    }
    Operand index = analyzeIndex(subscript.index());
    return subscript.lastIndex() == null
        ? functions.resolveCall("array_subscript", List.of(array, index), array.position())
        : functions.resolveCall(
            "lepanto_array_slice",
            List.of(array, index, analyzeIndex(subscript.lastIndex())),
            array.position());
  }

  private Operand analyzeIndex(ValueExpression expression) {
    Operand index = analyzeOperand(expression);
    return new Operand(
        coercer.coerceArgument(index, DataType.INTEGER, "array subscript"), index.position());
  }

  private Expression analyzeFieldSelection(FieldSelection selection) {
    Expression pair = analyzeValue(selection.operand());
    long subscript = ArrayExpansion.PAIR_FIELDS.indexOf(selection.field()) + 1L;
    if (subscript == 0 || pair.type().kind() != TypeKind.ARRAY) {
      throw AnalysisErrors.createUnsupported("a composite value", selection.position());
    }
    return new ArrayExpansion(functions, pair, selection.position())
        .createElement(new Constant(DataType.INTEGER, subscript));
  }

  private Expression analyzeCase(CaseExpression expression) {
    ValueExpression operand = expression.operand();
    List<Expression> conditions = new ArrayList<>();
    List<Operand> results = new ArrayList<>();
    for (WhenClause clause : expression.whenClauses()) {
      ValueExpression condition = clause.condition();
      if (operand != null) {
        condition = new OperatorCall("=", List.of(operand, condition), condition.position());
      }
      conditions.add(analyzeCondition(condition, "CASE/WHEN"));
      results.add(analyzeOperand(clause.result()));
    }
    // As in PostgreSQL, the ELSE result comes first in the choice of the type.
    results.addFirst(
        analyzeOperand(
            Objects.requireNonNullElse(
                expression.elseResult(), new NullLiteral(expression.position()))));
    DataType type = Coercer.chooseCommonType(results, "CASE");
    List<Expression> values = coercer.coerceAll(results, type);
    List<When> branches =
        IntStream.range(0, conditions.size())
            .mapToObj(index -> new When(conditions.get(index), values.get(index + 1)))
            .toList();
    return functions.rejectSetReturningOperands(
        new Case(branches, values.getFirst(), type), "CASE");
  }

  private Expression analyzeCast(TypeCast cast) {
    DataType type = TypeResolver.resolveType(cast.type());
    ValueExpression operand = cast.operand();
    if (operand instanceof ArrayConstructor array && cast.type().isArray()) {
      if (array.elements().isEmpty()) {
        return Literals.createEmptyArray(type);
      }
      TypeName name = cast.type();
      TypeName elementName = new TypeName(name.name(), name.modifiers(), false, name.position());
      operand =
          new ArrayConstructor(
              array.elements().stream()
                  .<ValueExpression>map(
                      element -> new TypeCast(element, elementName, element.position()))
                  .toList(),
              array.position());
    }
    Operand value =
        BitStringAnalyzer.isBitString(operand)
            ? new Operand(
                new BitStringAnalyzer(this, functions).prepareCast(operand, type),
                operand.position())
            : analyzeOperand(operand);
    return coercer.castExplicitly(value, type, cast.position());
  }

  private Expression analyzeCollate(Collate collate) {
    if (!BYTE_ORDER_COLLATIONS.contains(collate.collation())) {
      throw AnalysisErrors.createUnsupported(
          "collation \"" + collate.collation() + "\"", collate.position());
    }
    Expression operand = analyzeValue(collate.operand());
    if (TypeRules.getCategory(operand.type().getScalarType()) != TypeRules.Category.STRING) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "collations are not supported by type " + TypeRules.getBaseType(operand.type()),
          collate.position());
    }
    return operand;
  }
}
